# A restore brought back an override that was lifted before an upgrade

A tester (a model) who wrote none of the code found it. An `--at-least` was lifted under 0.5.0. After the upgrade and a restore of an earlier backup, it raised its inverter for good.

**Cause.** A node keeps an older manifest only if that covers log positions which the newer lacks. An upgraded ledger has no positions, and lists its lifts by name. So the restored keepers' manifest seemed to know as much, and replaced the only word of the lift.

**Fix.** A manifest does not supersede one that lists as lifted an override which it names.

**Cost.** None. It reaches the last 64 lifts from before an upgrade, which are all that a manifest lists.

**Test.** The story `restore_brings_back_an_override_lifted_before_the_upgrade`, and `a_lift_that_is_known_only_by_name_answers_restored_keepers`.
