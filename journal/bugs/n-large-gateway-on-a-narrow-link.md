# A large gateway on a narrow link was never recorded, and was reported dead

**How it showed.** With 100 inverters on 128 kbit/s, or 200 on 256, control was sound and the historian recorded nothing. With a few more, alarms said that the gateway did not answer.
And with 300 on any link, `why` often said that a healthy device was presumed to be at its fail-safe.

**Found by** a tester.

**Cause.** A reply was sent as a frame is: all its pieces at once, and forgotten after 400 ms. One that was longer than the link's queue lost its end every time. The host used up its five tries while the pieces were still coming.
`why` waited less long for a large gateway than a survey does, and then threw away what the survey had just been told.

**Fix.** A reply still goes all at once, but is kept for 5 s, and what it lacks is asked for a window at a time. The host asks nothing and counts no try while its pieces are coming.
Long pages of history are [deflated](n-historian-slow-to-catch-up.md). Every question to a large gateway gets the same time, and `why` falls back on the survey for what is in force.

A page that took longer than a keeper waits was still never fetched. The host replied a second after the keeper had given up, so it was taken for silent too. Now it replies within 3.5 s,
says that the page is under way, and keeps the page for 90 s when it comes. The historian asks again in the same round. A report of the present of over 15 kB is deflated too.
In three runs of 160 s with 1,200 inverters on 128 kbit/s, debug builds recorded 117 s of its history, where they had recorded 57 to 77.

**Cost.** A lost piece of a reply is asked for after 150 ms at the soonest. A host keeps one slow page for each gateway, and a slow gateway lengthens the historian's round for all.

**Open.** A report of the present that takes over 3.5 s even when it is deflated is not waited for, so that gateway is shown as not heard (`known_issue_a_report_that_takes_many_seconds_on_its_link_is_heard`).
It is not kept for the next look as a page is, since its readings would by then be several times as old as control allows. A longer wait would hold up every look at that site. Left to try: asking for some of its devices at a time.
That has not been tried. The link would carry no more, so each look would have only some of the devices, and every view and alarm would need to show the others as not yet asked.

**Why no fix can show all of it.** A report is as old on arrival as its time on the link. So once that is over 3.5 s, no order of questions has every device's values both present and under 3.5 s old, and a setpoint lasts for 2.
A look can then only mark the devices as not known, which it does: its host says that the gateway is alive, so its readings count as unknown and not as missing. Control and the history do not depend on looks. What could still be mended is the alarm's wording, "does not answer".

**Test.** `a_long_report_gets_through_a_narrow_link_that_drops_the_end_of_every_burst` and `a_gateway_is_not_given_up_while_its_report_is_coming`.
Then `a_page_that_takes_many_seconds_on_its_link_is_fetched_and_each_reply_is_in_time` and `a_page_that_is_under_way_is_asked_for_again_in_the_same_round`.
