# A restore gives full power to an inverter that was claimed since the backup

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A named program claimed an inverter after the backup, at 2 kW with a fail-safe of 1. After a restore on empty keepers, with no stop or override anywhere, it was written its rating of 10 kW as a `failsafe`, for good. Release 0.6.0 did not raise it.

**Cause.** The restored keepers list it as `Dropped::NEVER_SET`, whose fail-safe is the rating (`crates/compile/compiler/src/unclaimed.rs`). `has_its_last_failsafe` in `crates/edge/gateway/src/outputs/leftovers.rs` writes that to any port that has had another write, and not only after an override.

**Fix.** [One rule](../unclaimed-devices.md): a device that no program has claimed is moved only by an override, and then goes back to what it had. If the gateway has served it, that is its last fail-safe.

**Cost.** After a restart the gateway has forgotten that fail-safe. A later stop's lift then gives the rating to an inverter that cannot be read back.

**Test.** The story [`a_restore_gives_full_power_to_an_inverter_claimed_since_the_backup`](../../testbed/checks/bugs/tests/teams/a_restore_gives_full_power_to_an_inverter_claimed_since_the_backup.py). And `a_limit_whose_claim_the_keepers_have_forgotten_keeps_its_own_failsafe`.
