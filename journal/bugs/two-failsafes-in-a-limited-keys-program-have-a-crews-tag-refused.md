# Two fail-safes in a limited key's program had a crew's tag refused

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** A limited key's program had an output of its own with no `take`, one fail-safe for enrolled inverters and another for tagged ones. A crew's tag of an enrolled inverter was refused, and it stayed at 10 kW.

**Cause,** by reading. Halting (`crates/compile/language/src/halting.rs`) only drops bindings that fault. Several fail-safe values are still an error, so `halt_for` gives up.

**Fix.** The rule that is blamed [overlooks the change](../overlooking-a-change.md), so any fault that a change of facts brings can be halted.

**Test.** The story `two_failsafes_in_a_limited_keys_program_have_a_crews_tag_refused`, in `testbed/checks/bugs`. The Rust test is `whatever_a_tag_breaks_it_is_saved_and_holds_its_inverter_even_in_the_program_that_it_halts`.
