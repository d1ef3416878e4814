# The upgrade from 88f3375 took a saved row out of force

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U7 of the list of a79917ef. A lasting cap of 5 kW and a timed one of 50 were both in force, since a deploy had widened the fact's key. After the
upgrade the limit was 50.

**The cause.** Up to 88f3375, rows covered each other by the key of the program in force. From ca7f9eb1 on they do so by the key that they were made with. The meaning had
changed within format 3, and only the later one was frozen.

**The fix.** The earlier builds wrote nothing after the ledger, which tells the two apart. Their entries are replayed by their own rule, and each fact is then given the
key in force. A delete that covered nothing under that key is dropped.

**Its test.** `the_same_rows_are_in_force_as_under_the_release_that_widened_their_key`.

**Its cost.** None. A store that a79917ef has migrated keeps the rows that it had there.
