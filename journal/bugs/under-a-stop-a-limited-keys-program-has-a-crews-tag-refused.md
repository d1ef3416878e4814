# Under a stop, a limited key's program had a crew's tag refused

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** A limited key's program had an output of its own, whose fail-safe was shared by the untagged inverters. Under a stop, a crew's tag was refused, with the advice to lift the stop first. At the lift its inverter went to 10 kW.

**Cause,** by reading. `stopping::check` (`crates/control/keeper/src/job/stopping.rs`) refuses a put that would widen any program's bounds. That error blames no program, so none is halted.

**Fix.** The refusal points at the output's fail-safe, which then [overlooks the change](../overlooking-a-change.md) until the lift.

**Test.** The story `under_a_stop_a_limited_keys_program_has_a_crews_tag_refused`, in `testbed/checks/bugs`. The Rust test is `a_program_whose_stop_a_fact_would_widen_is_halted_until_the_lift`.
