# A restored stop is shown as on, and every gateway ignores it

**How it showed.** A backup was made during a stop. That and 18 more overrides were lifted, and the keepers were lost and restored. `status` and SCADA showed the stop, and all inverters had 8 kW. The fix in `159b411a` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. A gateway knows that the piece has ended, so does not take it, but cannot prove the lift. Nobody tells the keepers.

**Fix.** Not yet fixed.

**Test.** The story `restored_stop_is_shown_as_on_and_ignored`, in `testbed/checks/bugs`.
