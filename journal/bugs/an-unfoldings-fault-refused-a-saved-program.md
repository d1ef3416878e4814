# An unfolding's fault refused a program that had been saved

**Found by** a tester (a model) who wrote none of the code. [Looking through merged views](a-merged-view-bounded-no-failsafe.md) had caused it.

**How it showed.** A view merged a fact with a sensor, and a rule that read it took the root of a negative number for one row. Under `a79917ef` that failed one inverter safe.
After the upgrade the keepers could not compile the program, and refused every other fact.

**Cause.** The rule's unfolding reads nothing live, so its fault was taken for one that no reading can cure.

**Fix.** A binding of an unfolding that faults gives no row, in the reference and in the compiler. The rule that was written meets the same fault, and fails its device safe.

**Tests.** `cases/second-faulting`, whose expected rows `a79917ef` gives too, and the story `upgrade_refuses_a_saved_program_whose_live_rule_faults_on_a_fact`. **Cost.** None.
