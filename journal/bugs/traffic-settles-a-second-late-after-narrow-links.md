# Traffic can settle a second late after narrow links have healed

**Open. Found by** `traffic_is_back_to_usual_two_seconds_after_narrow_links_have_healed`, when other changes to the packets drew it anew.

**How it shows.** In its second draw, the third and fourth seconds after the healing have 1.8 times the usual packets. The seventh has just over 1.5, which is what the test allows. No device is in fail-safe by then.

**The cause,** as far as counts of messages show it. Outputs return to service 1 to 2 s after the healing, once they have caught up. In the next second there are 80 to 90 urgent notes and nearly twice the usual mirrors, in a draw that passes too.
In this draw that lasts for a second more, with 34 notes of news and 41 urgent ones. Why those were sent was not traced. It is the same with [resting](../resting-and-letting-sites-in.md) switched off.

**No fix was tried.** The other six draws are held to 1.5 as before. **The test** is `known_issue_traffic_is_always_back_to_usual_two_seconds_after_narrow_links_have_healed`.
