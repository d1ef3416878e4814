# The upgrade refuses a saved program whose live rule faults on a fact

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A view merged a fact with a sensor, and `limit` took a root of its rows. Under `a79917ef` one row made a fault, and one inverter failed safe. After the upgrade every keeper said that it could not compile the saved revision. Other facts were refused, and `watch` and `sites` failed. Control went on by the old slices, and the stop worked. `check` refuses the program too, though the rule reads something live.

**Cause.** `add_unfolded_bounds` adds each unfolding as an ordinary rule. One that reads only facts is static, and a fault in a static rule refuses the program. It should give no bound instead.

**Not fixed.** The story `upgrade_refuses_a_saved_program_whose_live_rule_faults_on_a_fact` shows it.
