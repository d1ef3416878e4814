# An output that moved to another table needed no `--leave`

**How it showed.** A program kept an output's name and put it on another table. The old table's devices stayed at their fail-safe for good,
with no question asked.

**Found by** a tester.

**Cause.** Outputs were compared by name alone.

**Fix.** They are compared by name and table.

**Cost.** Such a deploy needs `--leave NAME=unwritten`. While the name is in use, `status` does not list the devices that were left.

**Test.** `an_output_that_moves_to_another_table_counts_as_dropped`. The first case passes.
