# Signing an old request revives a retired key

**How it showed.** `enrol sign` of a board's first request certified its retired key in a new generation, and that controlled the inverter again.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. `boards_for` knows only the present key.

**Fix.** The authority's folder lists every key that has been enrolled, in `enrolled-keys`, and none is signed twice. A key that an earlier release has already replaced is not on the list.

**Test.** A case in `tests/node.rs`, and the story `signing_an_old_request_revives_a_retired_key`.

**Cost.** One more file.
