# Rows that were saved for a shadow lost the column that it added

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** On a79917ef, the manual's steps were followed: store the shadow, save the rows, promote. The new column was dropped in silence, and an inverter ran at
100 kW for 2.

**The cause.** The file was read by the declaration of the program in force, and other columns are ignored.

**The fix.** If the shadow only adds columns and the file has them, they are saved too, within the ranges of both programs. A shadow that renames or drops a column is
still not provided for.

**Its test.** `a_column_that_only_the_shadow_declares_is_saved_if_the_file_has_it`.

**Its cost.** None.
