# A halt and a resume repeated a command to a breaker

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** One over-voltage had opened a breaker that cannot be read back. A tag on another feeder halted its program, and the tag's delete resumed it. The breaker was sent the command again, marked `new`. Release 0.6.0 refuses the tag.

**Cause,** by reading. `halt` (`crates/compile/language/src/halting.rs`) adds `0 < 0` to each `hold` rule. The gateway sees rules that surely give no value, and trusts that gap as it would a real change of voltage.

**Fix.** A halted program's `hold` outputs go on as ever. If the fault is behind one, the put is refused.

**Test.** The story `a_halt_and_a_resume_repeat_a_command_to_a_switch`, in `testbed/checks/bugs`.
