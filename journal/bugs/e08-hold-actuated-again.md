# E8: a `hold` output was actuated again after a failover or an outage

**How it showed.** The rules asked for 3 from start to end. After controllers failed and came back, the device was sent 3 again, under a
new version. `verify` did not see it, because `duplicate` let off every `hold` output (T4).

**Found by** the outside check, and a review.

**Cause.** The gateway took any answer without a value for the end of the command, even one that only lacked readings. A new revision,
a late answer and a restart each began a command too.

**Fix.** `gateway/src/asking.rs` says when a command begins and ends. It ends only when the rules give another value, or answer `hold` while
lacking no more gateways than when they last asked. It begins or ends only on readings that are all younger than the last change. After a
start, or a deploy that restores the output, the write says that it may be in force already, and the device decides.
`duplicate` now allows an equal write only after a traced `hold`, which `phantom` judges against the reference.

**Cost.** A second change of a `hold` output waits for readings from after the first: usually one round, and 2 s at most. On the socket the first
command after a start has `"new": false`. Traces have one more entry for each command that ends. If a gateway is lost for good, a command
that was given before then does not end by `hold` until the rules have given a value without it.

**Test.** `rules/holds.rs` in the gateway, and `an_output_that_is_declared_hold_is_not_set_again_unless_the_rules_have_let_it_go` in `verify`.
Both first cases now pass.
