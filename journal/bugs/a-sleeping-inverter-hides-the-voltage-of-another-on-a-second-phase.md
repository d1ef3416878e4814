# A sleeping inverter hides the voltage of another on a second phase

Found by a tester (a model) who wrote none of the code.

**How it showed.** A home had two single-phase inverters on different phases. One fell silent, and the other posted 1.12 pu twice. The home's `voltage` stayed at 1.0, it could export its whole rating, and `status` had no complaint.

**Cause.** `note_declarations` (`crates/control/sep2/src/mirror.rs`) gathers the declared phases of all the points in a place. So `is_whole` (`crates/control/utility/src/telemetry.rs`) drops one inverter's voltage for want of another's phase.

**Fix.** Only the parts of a sum wait for each other across points. A voltage waits for the phases of its own point.

**Story.** [`a_sleeping_inverter_hides_the_voltage_of_another_on_a_second_phase`](../../testbed/checks/bugs/tests/readings/a_sleeping_inverter_hides_the_voltage_of_another_on_a_second_phase.py)
