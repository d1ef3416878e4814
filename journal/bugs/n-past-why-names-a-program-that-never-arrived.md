# `why --at` blamed a rule of a program that had not reached the device

**How it showed.** The poles were cut off from the keepers, and went on with the old program. A new one was saved meanwhile. Asked about that time, `why` named a rule of the new one.

**Found by** a tester.

**Cause.** The historian took a revision to be in force everywhere a second after it was saved.

**Fix.** A gateway's summary of a minute says which assignment it obeyed at the end. The keepers say which one each gateway should have. A rule, a cause or a ceiling is named only if the two agree.

**Cost.** A few bytes a minute from each gateway. A minute from an older build's gateway is still recorded, with no rule.

**Test.** `no_rule_is_named_from_a_revision_that_had_not_reached_the_gateway`. The tester's case now passes.
