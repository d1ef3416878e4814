# B2: one request of 32 MiB ended each keeper's controller

**How it showed.** An unsigned body of many tiny arrays was parsed into 45 times its size.

**Found by** a review.

**Cause.** Only a body's bytes were limited, and each body by itself.

**Fix.** `service/body.rs` counts a body's values before it is parsed, on every path that takes one. An operator's large
bodies share a budget of 64 MiB, which each holds until it is answered. At first all administrators shared one budget, and a
tester showed that one slow upload then kept every other deploy waiting, even after its sender was revoked.

**Cost.** One operator's large requests may wait for each other. Several operators at once can still use 64 MiB each.

**Test.** `a_request_of_too_many_values_is_refused_before_it_is_parsed`, and the unit tests of `body.rs`. The first case now
passes.
