# A silent single-phase inverter is not missed beside a total

Found by a tester (a model) who wrote none of the code.

**How it showed.** A home's three-phase inverter posted its total, and its single-phase one 4 kW on its phase. The second fell silent, and a stop was given. The first one's 0 W confirmed it, and `power` was 0.

**Cause.** `is_missed` (`crates/control/utility/src/telemetry.rs`) misses only a twin, which must have the same phase, direction and qualifier. And `is_whole` lets a total pass though another point's phase is missing.

**Fix.** A silent point is missed beside any other of its unit, unless that is its register for the other direction.

**Left.** Two inverters of which one counts its output as forward and the other as reverse look like such a pair of registers.

**Story.** [`a_silent_single_phase_inverter_is_not_missed_beside_a_total`](../../testbed/checks/bugs/tests/readings/a_silent_single_phase_inverter_is_not_missed_beside_a_total.py)
