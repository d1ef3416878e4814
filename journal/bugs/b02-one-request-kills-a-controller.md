# B2: one request of 32 MiB ended each keeper's controller

**How it showed.** An unsigned body of many tiny arrays was parsed into 45 times its size.

**Found by** a review.

**Cause.** Only a body's bytes were limited, and each body by itself.

**Fix.** `service/body.rs` counts a body's values before it is parsed, on every path that takes one. Large bodies share a
budget of 64 MiB for administrators and as much for all others, which each holds until it is answered.

**Cost.** Large requests may wait for each other.

**Test.** `a_request_of_too_many_values_is_refused_before_it_is_parsed`, and the unit tests of `body.rs`. The first case now
passes.
