# A restarted gateway is given up while it talks, and its cut lifts

**How it showed.** The gateway of a bus with an `optional` 1.08 pu and a slow meter was restarted. The others had full power for up to 0.6 s. Before `285fc692` they mostly failed safe.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. The host drops the notes that show it to be alive. It could be given up and marked as living, so that only the commands which lack its reading are held back.

**Fix.** Any note with no frame is now [a sign of life](../known-to-be-alive.md). A gateway that starts sends one to each host as soon as it has a session, and makes no frame until its meters have had time to speak.

**Test.** The story `a_restarted_gateway_is_given_up_while_it_talks_and_its_cut_lifts`, in `testbed/checks/bugs`, and `a_restarted_gateway_with_no_frame_is_given_up_in_time_but_as_one_that_lives` and `a_gateway_that_starts_says_at_once_that_it_lives_and_never_that_its_slow_meter_is_silent`.

**Cost.** An output that would change for want of that gateway fails safe if its lease ends first. A gateway whose meter has died meanwhile sends its first frame 1.5 s after its start.
