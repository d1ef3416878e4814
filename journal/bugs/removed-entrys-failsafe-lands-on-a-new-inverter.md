# A removed entry's fail-safe landed on the new inverter at its address

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O8 of the list of a79917ef. An inverter that an override held at 0 was written 0 and 5 kW by turns.

**Cause.** Entries were compared only at a new write, and a value that stands still is only renewed.

**Fix.** The writes in force are gone through again whenever the list of equipment changes.

**Test.** `removed_equipment_is_owed_nothing_at_an_address_that_a_later_entry_takes`.

**Cost.** None.
