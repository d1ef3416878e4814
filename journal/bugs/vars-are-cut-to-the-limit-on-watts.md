# Vars were cut to the limit on watts, and shown as written

**How it showed.** Row I4 of the list of a79917ef. An inverter of 2.2 kvar had `WMax` set to 1.5 kW. It was sent -1.5 kvar for -2, and `watch` showed -2.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `VarSet` was kept within the maximum power, and the read-back was compared with the value after that cut.

**Fix.** It is kept within the greater of that and the rating for vars. A reactive setpoint that is cut all the same, in either model, is unsupported.

**Test.** `vars_are_not_cut_to_a_setting_for_watts_and_are_not_called_written_if_they_are_cut`, and the story `reactive_vars_cut_to_export_limit`.
