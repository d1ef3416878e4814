# A replaced inverter with other phases has no power for good

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 2.

**How it showed.** A client deleted the usage point of a single-phase inverter, and declared one with a total. After four posts of 0 W, `power` was still 4 kW, and a stop was not confirmed. The build before took the new point.

**Cause,** by reading. `is_missed` (`crates/control/utility/src/telemetry.rs`) now misses any silent meter beside a posted one, but `forget_deleted_twins` and `follow_renamings` still give up only twins.

**Fix.** A reading also says how many points have its unit, and those beyond that number that were posted longest ago are forgotten, as twins already were.

**Test.** The story `a_replaced_inverter_with_other_phases_has_no_power_for_good`, in `testbed/checks/bugs`.
