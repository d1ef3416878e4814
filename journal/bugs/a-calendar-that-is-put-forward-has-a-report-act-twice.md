# A calendar that is put forward has a report act twice

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A `kept` count steps on one report. The gateway restarts with its calendar 3 s ahead, and the same report steps it again. That breaks Q39 and Q22, and the build before `6d6d0756` counted it once.

**Cause.** A [memo](../memos.md) dates a jump by the calendar whenever that is trusted, even where the board's own clock would be exact.

**Fix.** Within one boot of the board, its own clock dates the jump. Otherwise a calendar is allowed 10 s of error.

**Cost.** After a reboot or a move, a report from within 10 s of the last jump does not act. A calendar that is wrong by more can still let one act twice.

**Test.** The story [`a_calendar_that_is_put_forward_has_a_report_act_twice`](../../testbed/checks/bugs/tests/equipment/a_calendar_that_is_put_forward_has_a_report_act_twice.py).
