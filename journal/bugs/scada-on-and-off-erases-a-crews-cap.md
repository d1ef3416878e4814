# A toggle's on and off erases a crew's row with another value

**How it showed.** A crew had put `cap kw=0`. A toggle for `kw=4` went on and off. No row was left, and the inverter had 8 kW.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. A row counts as another's only if its value agrees with the toggle's.

**Fix.** A lasting on is refused while another's row with its key has other cells, by [the same rule](scada-scan-of-a-column-erases-a-crews-tag.md) as a toggle with a `column`.

**Cost.** A toggle that is to cover other rows needs `for_s`.

**Test.** `a_toggle_leaves_a_crews_row_with_another_value_in_force`, and the story `scada_on_and_off_erases_a_crews_cap`, in `testbed/checks/bugs`.
