# The historian was slow to catch up, and stored nothing until it had

**How it showed.** `history_and_alarms_come_through_failures` lacked a quarter of its energy in 2 of 7 runs on a very busy machine.

**Found by** a tester.

**Cause.** A log of each question showed three things. The village has a gateway with dozens of inverters. A page held one of its periods, and as much again in names, and a gateway's replies are paced at 10 kB/s.
So each period of 2 s took about 0.9 s to fetch, with the viewers' turns. The historian then rested, saved the whole round, and waited for the next period to end, all one after the other.
And it saved nothing until every gateway's backlog had come, so when the run ended in the middle of a round of 5 s, all the periods of that round were missing.

**Fix.** Each minute is saved as soon as every gateway is past it, in the time for which the gateways must rest anyway. A rest counts from the question, and a period that has ended during a round is fetched at once.
A page that is longer than a datagram goes to the host deflated, and the gateway rests only for what it has sent.

**Cost.** A gateway deflates such a page, with about 300 kB of memory for that moment. The form of a report has changed. The bytes a second for each pole and each gateway are the same.

**Test.** `a_backlog_is_stored_as_it_comes_and_is_not_lost_when_the_keepers_go` and `a_long_page_goes_deflated_and_one_that_inflates_to_far_too_much_is_not_decoded`. The test that showed it is unchanged.

**Open.** A large gateway's pages still take turns with its viewers' questions, so that neither stops the other (`known_issue_a_large_gateways_backlog_of_history_is_not_slowed_by_those_who_watch`).
With periods of a minute that still fetches an hour in a few minutes, oldest first.
Two pages between looks were tried, by making viewers rest after the first. The test then passed, but its looks came 4.8 s apart, and a host waits only 3.5 s and a keeper 4 s. So the gateway would be shown as not heard
for as long as it was catching up, which is worse. While a gateway rests 1.5 s after each reply, no order of questions can give both. Left to try: pages that name their inputs only once, which would shorten the rests.

**Why watching must slow it.** Pages and looks share one allowance on the link that renews the leases, and a gateway with a backlog already uses all of it. So each byte of a look is taken from the pages, whatever their form, unless looks are starved or leases put at risk.
Turns bound the loss at a half. At worst a page comes every 3 s with one minute in it, twenty times as fast as minutes are made, and the oldest comes first. So a backlog always shrinks, and nothing of it is lost.
