# A host's old word that it was strained slowed its gateways' check-ins

The fault search found it, with seed 26018661: row F6 of the list of a79917ef.

**How it showed.** A controller restarted at another address, and a deploy gave one of its idle gateways work. In about one draw of 30 the gateway took that up after over 5 s. A gateway that started while its hosts were busy for a moment also got its permit 2.5 s late.

**Cause.** One receipt that said "strained" kept check-ins 2.5 s apart until the next receipt. None came from a controller that had moved, and only every second check-in tried its new address.

**Fix.** The gap halves with each check-in that is not answered. For a gateway with no permit it begins at 0.6 s, and doubles with each such receipt.

**Tests.** `a_hosts_last_word_that_it_was_behind_does_not_slow_check_ins_for_good`, `a_gateway_soon_has_its_permit_once_a_host_that_was_behind_has_caught_up` and `an_idle_gateway_soon_has_new_work_though_its_controller_has_moved`.

**Cost.** A host that stays strained gets up to two more check-ins from each gateway that starts.
