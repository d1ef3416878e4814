# One absent successor kept every other seat from moving

**How it showed.** One replacement was saved while its successor was away. A dead keeper was then replaced by a running
controller, which never got the seat, and one more restart stopped saves.

**Found by** a tester.

**Cause.** The seats moved only when every named keeper had answered.

**Fix.** Each seat moves by itself.

**Cost.** None.

**Test.** `a_successor_that_is_away_holds_up_no_other_seat`. The first case now passes.
