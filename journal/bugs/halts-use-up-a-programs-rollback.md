# Halts used up a program's rollback

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 2.

**How it showed.** After 17 tags had each halted and resumed a program, `rollback --program` was refused: the keepers had no earlier deploy of it.

**Cause,** by reading. The keepers' own editions count toward `EDITIONS_KEPT` in `trim` (`crates/control/keeper/src/ledger/catalogue.rs`).

**Fix.** A halted text does not count among a program's 32, and a halt is forgotten with its resume once both are older than every deploy that is kept.

**Test.** The story `halts_use_up_a_programs_rollback`, in `testbed/checks/bugs`.
