# A large gateway on a narrow link was never recorded, and was reported dead

**How it showed.** With 100 inverters on 128 kbit/s, or 200 on 256, control was sound and the historian recorded nothing. With a few more, alarms said that the gateway did not answer.
And with 300 on any link, `why` often said that a healthy device was presumed to be at its fail-safe.

**Found by** a tester.

**Cause.** A reply was sent as a frame is: all its pieces at once, and forgotten after 400 ms. One that was longer than the link's queue lost its end every time. The host used up its five tries while the pieces were still coming.
`why` waited less long for a large gateway than a survey does, and then threw away what the survey had just been told.

**Fix.** A reply still goes all at once, but is kept for 5 s, and what it lacks is asked for a window at a time. The host asks nothing and counts no try while its pieces are coming.
Long pages of history are [deflated](n-historian-slow-to-catch-up.md). Every question to a large gateway gets the same time, and `why` falls back on the survey for what is in force.

**Cost.** A lost piece of a reply is asked for after 150 ms at the soonest.

**Open.** A keeper waits only 4 s, and a host 5 s, so a gateway whose report takes longer than about 2 s on its link is still seen badly (`known_issue_a_report_that_takes_many_seconds_on_its_link_is_heard`).
Left to try: deflating reports of the present too, and asking such a gateway for some of its devices at a time.

**Test.** `a_long_report_gets_through_a_narrow_link_that_drops_the_end_of_every_burst` and `a_gateway_is_not_given_up_while_its_report_is_coming`.
