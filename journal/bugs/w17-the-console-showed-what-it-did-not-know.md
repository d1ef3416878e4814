# Notes that were dropped, and figures that were not known

**A second note was dropped.** The book acknowledged only alarms that nobody had, and answered the second operator with success. Refusing the second would
have been honest, but loses what they wrote. Now any note is logged, once for each operator and text, so a retry is still harmless. Two siblings showed at once. If the alarm had
cleared, the first acknowledgement took it off the list, so the second found no alarm: its condition now comes from the log. And the log was replayed by an alarm's key, so a late note would have
acknowledged a newer alarm with that key: it now needs the same id. The stored form is as it was.

**The log stopped at 200 events.** So did `alarms --log` at 10,000, and the console's history at 1,000, all without a word. The book kept its last 10,000 events in memory. It now keeps where
each line ends, 8 bytes an event, and reads pages from the file (`alarms/log.rs`). Pages go by line number and not by time, since many events share a millisecond.

**An open "why" mixed two moments.** Its readings stood still, while its first sentence took the ceiling from the live facts. Freezing the console's ceiling when the answer
came was my first idea, but the console learns of a change up to 2 s late. It now asks for the facts beside the account, and names a limit only if both are of one revision.

**150 inverters in fail-safe, when none was.** There were two causes.

1. A keeper showed that it was current *before* it asked the grid. If it was cut off just then, it waited seconds for sites that could not answer, and gave their silence as a current
   answer. It now shows that again after any answer that took over half a second. That also protects the historian's alarms and the outstation. It costs such an answer up to one round trip between keepers.
2. The console added `presumed` setpoints to the fail-safes, and used their values in its sums. They are now unknown, as are those that the driver could not write. A figure with nothing known behind it is a dash, and not 0.

I did not catch the 150 in a browser. With the village on real processes and its leader cut off twice, the old build and the new both showed 0 throughout, since the cut must
fall within half a second of a question. The first cause shows every time in the test below, which cuts the leader off just after it has answered. In the same runs, of two
acknowledgements that were sent together the old build logged one note, and the new one both.

Until the facts had come, the console also drew every feeder against 1.05. It now waits for them.

**Smaller faults of the console,** fixed at the same time: a lifetime can be typed; the page loads with no keeper; a login leads to the address that was wanted; a broken address
says so; a draft outlasts its tab; deploys have a time and an author; no column is cut off at 1,280 pixels; Enter submits; and search minds no letter case.

**Tests.** `every_operators_note_is_logged_once_even_if_the_alarm_has_left_the_list`, `the_whole_log_can_be_read_in_pages_though_a_line_is_damaged`,
`an_answer_is_not_current_if_its_keeper_was_cut_off_while_it_asked_the_grid`, and the console's own in Chromium.
