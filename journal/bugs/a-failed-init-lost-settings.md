# An `init` that stopped at a mistake lost a moved device's settings

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U10 of the list of a79917ef. A device with settings made by hand moved to another gateway, and `init` stopped at a mistake in a third one's file.
After the next run neither file had them.

**The cause.** The old gateway's file was saved while the settings were only in memory.

**The fix.** Every gateway's file is read and worked out before any is saved. A power cut or a full disk amid the saves can still lose them.

**Its test.** `what_was_set_by_hand_outlasts_a_run_that_stops_at_a_mistake`.

**Its cost.** The changed configurations are all in memory at once.
