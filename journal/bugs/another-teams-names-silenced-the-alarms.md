# Another team's input silenced the voltage alarm, and its fact turned SCADA's indication off

**Found by** testers (models) who wrote none of the code, on release 0.6.0. A bus sagged to 0.85 per unit, the program acted on that, and `alarms` said "No alarms". In another run a master had a valid "off" during an over-voltage.

**Causes.**

- The tools read an input with every column that *any* program declares, and the first one's ranges. A reading lacks an extra column, so it was missing to the tools and present to the program.
- SCADA named a view `high`. Another program then declared a fact `high`, and a shared name wins over a view's short one.

**Fix.** The tools' input has only the columns that all programs read, and the historian adds the usual ones by itself, as it does for a program that reads none. `watch` and SCADA ask each distinct declaration, and join the answers by device.
Energy is left out only if it is beyond every declared range. A table that any program drives as inverters counts as such. A deploy is refused if a new shared name would take over the short name of another program's view or state.

**Not changed.** Two views of one name are allowed. The short name then means neither, and a SCADA point that uses it is invalid until it is given the full one.

**Cost.** `watch` asks once for each distinct declaration of an input, from one survey. A new fact cannot have the name of another program's view, unless both are deployed together.

**Tests.** The stories `one_teams_input_silences_the_voltage_alarm` and `a_limited_keys_fact_turns_scadas_over_voltage_indication_off`; `what_is_shared_does_not_depend_on_the_programs_names`; `a_shared_name_does_not_take_the_place_of_another_programs_view`.
