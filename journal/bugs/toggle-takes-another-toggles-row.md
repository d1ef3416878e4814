# A toggle took another toggle's row

**How it showed.** Two toggles tagged one inverter, each with its own reason. The second went on and off, and the first one's tag was gone.

**Found by** a tester (a model) who wrote none of the code, on `cedf4751`.

**Cause.** Any row that an outstation of that name had put counted as the point's own.

**Fix.** A toggle's requests bear a hash of its row, and one with another hash is another's.

**Cost.** Of two toggles with one key, the first must be turned off before the second is turned on.

**Test.** `a_toggle_leaves_the_row_of_another_toggle_with_the_same_key`, and the story `toggle_takes_another_toggles_row`.
