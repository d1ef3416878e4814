# A deploy that changed a state's declaration froze it while the old plan served

**How it showed.** A deploy widened the range of a ramp, and was half delivered when the keepers died. The voltage went high. Every gateway that had the new assignment held full power, with no cut and no fail-safe.

**Found by** a tester.

**Cause.** If the row fitted the new ranges, the state took the new declaration. The old plan could read it but not command it, and the new plan was not yet serving.

**Fix.** Each declaration has a row of its own, for as long as a plan may use it. The newest that its plan has commanded leads, and the others copy it within their own ranges. So a latch that trips under the old plan is still tripped under the new.

**Cost.** While the old plan leads, a `kept` state's jump is saved just after it is made, and not just before.

**Test.** `a_state_whose_declaration_has_changed_follows_the_old_program_while_that_serves`. The tester's cases now pass.
