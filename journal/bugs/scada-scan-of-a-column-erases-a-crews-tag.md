# A scanning master erases a crew's tag, if its toggle has a `column`

**How it showed.** An unchanged off put a lasting 0 over a crew's `shut=1`, and the inverter went from 0 to 8 kW.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 1.

**Cause,** by reading. Only toggles with no column are guarded. A repeated command is saved again whenever someone else has changed the row.

**Fix.** Every toggle now reads the rows with its key before it puts one, and is refused if another operator's says otherwise. That holds for an on too, since a
crew's `closed=0` matters as much as its `shut=1`. The grid model's row is only a switch's usual position, so a toggle with a `column` still replaces that.

**Weighed and left.** Refusing only a repeated command would have let a master overrule a crew on purpose. But an outstation that has restarted cannot tell a repeat.
A `[[command]]` is a setpoint that its master owns, and still replaces whatever is there.

**Cost.** Once an operator has put a switch's position, its master cannot change it until that row is deleted. Each such command reads the facts first.

**Test.** `a_toggle_leaves_a_crews_row_with_another_value_in_force`, and the story `scada_scan_of_a_column_erases_a_crews_tag`, in `testbed/checks/bugs`.
