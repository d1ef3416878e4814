# A dropped state comes back at a gateway that was down

**How it showed.** One deploy dropped a `kept` state, and a later one declared it again. It began afresh everywhere but at a gateway that was down for both.

**Found by** a tester (a model) who wrote none of the code, on `d05bacee`.

**Cause.** A gateway compares an assignment only with the last that it had.

**Fix.** The keepers note the revision of each deploy that drops a `kept` state or changes its columns (`ledger/drops.rs`), and give out any older copy with that revision.
The gateway knows since which assignment it has had the state. If that is from before the drop, the row starts afresh. A running gateway that skips revisions asks for a permit to see.
A row that a `next` has set since is left, so no trip is undone.

| design | |
| --- | --- |
| At the deploy, the keepers empty [their copies](a-gateways-old-or-empty-disk-lifts-a-tripped-latch.md) | A gateway that has seen both deploys would take the empty row with the permit for its next trip, and lift that. |
| An assignment says since which revision each state has been declared | It is exact even with no leader. But three stored formats change, and a plan would depend on history. |
| Each row has a hidden column with that revision | The release before would take no such row, so going back would lift latches. |
| **A copy says when its state was dropped** | No stored type changes, and nothing depends on how many deploys are kept. |

**What is left.** Only a leader can tell of the drop. A running gateway that skips both deploys and reaches none keeps its old row until it does. It keeps it for good if it restarts first,
or if a `rate` still moves the row after 5 s. Each of those errs towards keeping a row. See `known_issue_a_dropped_state_starts_afresh_at_a_gateway_that_restarts_twice_with_no_leader`.

**Tests.** The story `a_dropped_state_comes_back_at_a_gateway_that_was_down`, and `a_state_starts_afresh_at_a_gateway_that_was_down_while_it_was_dropped_and_declared_again`.
The keepers' half has [its own](a-dropped-states-copy-comes-back-on-an-empty-disk.md), and three more in `gateway/tests/rules/copies.rs` have holders, and gateways that run.

**Cost.** A gateway with a row off its starts asks for a permit whenever its assignment skips a revision. After a lapse, its outputs wait up to 2 s for that.

**Since.** [Stamps and the hosts' record](../stamps.md) have replaced this mechanism, and ended what it left open.
