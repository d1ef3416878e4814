# A row that was withdrawn over a restart was never cancelled

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** A client that keeps a control until it is told that it is cancelled, as the standard says, ran a cleared row for four hours.

**Cause.** A new start did not know what the last had published.

**Fix.** The list of controls is on the disk before a client is given it ([the decision](../sep2-unknown-is-never-free.md)). A new start goes on from that list.

**Cost.** See the decision. A server on a new machine still cannot cancel its predecessor's rows, which reach `ahead_s` ahead and are tighter than the default.

**Tests.** The story `row_that_is_withdrawn_over_a_restart_is_never_cancelled`, and `a_restart_changes_nothing_that_a_client_can_see_and_what_has_been_withdrawn_is_then_cancelled`.
