# An id became a formula in `report --csv`

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row L3 of the list of a79917ef. An inverter whose id began with `=` gave a cell that a spreadsheet would run.

**The cause.** Cells were quoted for CSV, and a spreadsheet reads a quoted cell as a formula too.

**The fix.** A cell that begins with `=`, `+`, `-` or `@`, and is no number, gets an apostrophe before it. Grid files are left as they are, since poletop reads those
back.

**Its test.** `an_id_stays_text_and_a_number_a_number`.

**Its cost.** A script that reads such an id must drop the apostrophe, or use `--json`.
