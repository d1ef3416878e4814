# A standby put off the answer that a gateway needed

**Found by** `a_pole_that_is_cut_off_while_packets_are_held_back`, whose seed 23 waited 1.135 s for a setpoint. The bound is 1 s.

**How it showed.** Every note of that run was logged. The pole was cut off at 16.06 s, and passed on its parent's last answer at 16.52. The gateway then refused a standby's answers, which could not prove that they had no older reading.
At 16.83 that standby had an answer from the root's first host which the gateway would have taken. It passed none on until 17.20.

**Cause.** A part puts off another host's answer that is not proved to follow its last, so that its outputs need no new proof. But no child counted on this standby. The outputs were following the pole's answers, and had refused its own.

**Fix.** A twin that nobody counts on puts nothing off.

These are of 150 seeds with six cuts each. The last row is of 150 other seeds.

| | mean, s | over 0.8 s | over 0.9 s | over 1 s |
| --- | --- | --- | --- | --- |
| before | 0.504 | 33 | 6 | 2 |
| nothing is put off that is from its chosen host | 0.493 | 24 | 6 | 1 |
| that, and a gateway drops any late move that trails a refused one | 0.495 | 18 | 4 | 1 |
| the fix, and that rule of the gateway's | 0.499 | 19 | 2 | 0 |
| **the fix** | 0.498 | 18 | 3 | 0 |
| the fix, on new seeds | 0.499 | 29 | 8 | 0 |

**Left.** The gain is small, and the tail is of another cause, which five more traces showed. The pole passes on answers for up to 0.6 s after its cut, and each that changes a value must then be overtaken by a proof, which takes up to 0.5 s.

**Test.** `only_a_part_that_is_counted_on_puts_an_unproved_answer_off`.

**Cost.** A gateway that has borrowed such a standby's answer may need a proof of its next.
