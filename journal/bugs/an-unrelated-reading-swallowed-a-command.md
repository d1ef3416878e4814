# An unrelated reading swallowed a `hold` command

**Found by** the authors of [the first fix of such commands](e08-hold-actuated-again.md). It is row K9 of the list of `a79917ef`.

**How it showed.** The rules withdrew a command just as an `optional` reading went, and gave it again just as that returned. The second was not sent, though the reading could not have kept the first.

**Cause.** Any new lack in the scope explained an answer with no value.

**Fix.** Frames mark the cells that could depend on a missing optional reading, or on any state (`Frame::fallible`). A rule that needs a row of an empty cell with no such mark passes none on. An answer with no value and no mark ends the command, whatever else it lacks.
Every state is marked, and not only those in doubt, since a missing reading can change a rate without that being named.

The check `duplicate` had the same blind spot. It now runs the reference on the answer that had no value, with the missing readings and all states as each of the two commands had them. It allows the second command only if neither gives a value.

**Test.** `a_command_that_ends_and_begins_again_with_an_unrelated_reading_is_given_anew`.

**Cost.** About seven bytes in each frame, if a `hold` output reads a state or lacks a reading. While anything is lacking, each pass walks its circuit once more.
