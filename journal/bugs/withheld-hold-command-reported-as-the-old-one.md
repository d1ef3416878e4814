# A `hold` command that was withheld was reported as the one before

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row V10 of the list of a79917ef. The equipment was right, but the gateway went on saying that the rules gave the old value under
the old revision, and `status` called it behind.

**Cause.** A command with no version was not noted, and one that an override withholds has none.

**Fix.** It is noted as what was done, which is a fail-safe: the device is left as it is.

**Test.** `a_hold_command_that_is_withheld_is_not_reported_as_the_one_before`.

**Cost.** None.
