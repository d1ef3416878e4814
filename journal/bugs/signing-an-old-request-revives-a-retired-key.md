# Signing an old request revives a retired key

**How it showed.** `enrol sign` of a board's first request certified its retired key in a new generation, and that controlled the inverter again.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. `boards_for` knows only the present key.

**Fix.** Not yet fixed.

**Test.** The story `signing_an_old_request_revives_a_retired_key`, in `testbed/checks/bugs`.
