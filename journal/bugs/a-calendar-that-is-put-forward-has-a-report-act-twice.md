# A calendar that is put forward has a report act twice

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A `kept` count steps on one report. The gateway restarts with its calendar 3 s ahead, and the same report steps it again. That breaks Q39 and Q22, and the build before `6d6d0756` counted it once.

**Cause.** A [memo](../memos.md) dates a jump by the calendar whenever that is trusted, even where the board's own clock would be exact.

**Fix.** None yet.

**Test.** The story [`a_calendar_that_is_put_forward_has_a_report_act_twice`](../../testbed/checks/bugs/tests/equipment/a_calendar_that_is_put_forward_has_a_report_act_twice.py).
