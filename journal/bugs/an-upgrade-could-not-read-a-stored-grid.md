# After an upgrade the keepers could not read their grid, and nothing could replace it

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U7 of the list of a79917ef. A grid that ca7f9eb1 had saved had a one-column `notes.csv` with a semicolon in its first line. Every device stayed in
fail-safe, and each deploy was refused with the old file's error.

**The cause.** The frozen reader froze the bytes of the model, but not how its text is read, and a semicolon had since become a separator. Each deploy opens the model in
force, to see which devices move.

**The fix.** The migration puts `sep=,` before such a file. Where a79917ef has migrated it already, a deploy now passes over an unreadable file of the outgoing model,
unless the new file of that name has ids.

Skipping every unreadable file of a stored model was rejected: a fact's file is optional, so its rows would go out of force in silence.

**Its test.** `a_stored_file_of_one_column_has_one_column_still` and `a_model_with_an_unreadable_file_can_be_replaced_unless_that_has_devices`.

**Its cost.** Such a file has one more line. A cluster that a79917ef left in this state needs one deploy of the mended grid.
