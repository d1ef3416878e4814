# A keeper whose clock had stood still said that no stop was in force

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A follower was paused with its clock just after it had answered `/v1/overrides`. A stop was saved and obeyed. Five seconds later the follower woke, and answered a waiting request with no overrides and no `not_current`.

**Cause.** `Currency::doubt` in `crates/control/operator/src/service/currency.rs` reuses a leader's word for 500 ms of the monotonic clock, and `doubt_of_overrides` in `keeper/src/overrides/assurance.rs` repeats that word. So the request was served by a confirmation from before it was sent.

**Fix.** It is in [the entry on a paused keeper](paused-keeper-said-that-no-stop-was-in-force.md).

**Test.** The story [`a_keeper_whose_clock_has_stood_still_says_that_no_stop_is_in_force`](../../testbed/checks/bugs/tests/clocks/a_keeper_whose_clock_has_stood_still_says_that_no_stop_is_in_force.py).
