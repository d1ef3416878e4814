# A large gateway's history was never recorded while anyone watched it

**How it showed.** One gateway had 500 inverters, and one `poletop watch` ran. The historian recorded nothing of that gateway, and raised no alarm.

**Found by** a tester.

**Cause.** A gateway drops questions while it rests after a long reply. Its host kept viewers' questions to those rests, and not the historian's, whose five tries
all fell within one. A gateway that sent no page was no error to the historian.

**Fix.** All questions to a gateway take turns, and the one that has waited longest goes first. A try that is not answered counts for all of them. A question may now wait for two rests, so a keeper waits 1.5 s longer for the
host of a gateway with over 50 inputs and outputs. The historian raises an alarm when five rounds have brought nothing from a gateway that answers its looks.

**Cost.** A view of a large gateway can pause for 1.5 s more in each minute. The first look after the death of its host takes 4 s, where it took 2.5 s.

At first a page also waited out the rest that viewers give a gateway. Now it waits only while the gateway would not hear (`a_backlog_of_history_is_not_slowed_by_those_who_watch_and_does_not_stop_them`).
That rest was blamed when `history_and_alarms_come_through_failures` lacked a quarter of its energy in 2 of 7 runs, at a load of 200 on 32 cores. It was not the cause: with the
questions as they were before this fix, with the rest, and without it, each further page takes 0.5 to 0.85 s, and the historian catches up in the run's last seconds. [What sets that pace](n-historian-slow-to-catch-up.md) was found later.

**Test.** `a_gateway_that_is_watched_without_pause_is_asked_for_its_past_too`, `a_silent_gateway_is_given_up_as_soon_when_both_its_past_and_its_present_are_wanted` and `a_gateway_that_answers_and_is_never_collected_is_found`.
