# A program with another key forgets a `grid put`

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A line was derated to 2 kW with `grid put`, under a program that keys lines by `to_bus`. Under another that did not declare them, `deploy --grid` of an old folder asked nothing. The first program then gave 4 kW. If the other declared the table, that deploy was refused.

**Cause.** The marks in `keeper/src/job/undoing.rs` hash a row's key as the program of that time gives it, and are looked for by the key of the program in force. With no declaration that is the first column.

**Fixed** [with three others of its kind](patches-were-forgotten.md), which has the fix and its cost. The story `a_program_with_another_key_forgets_a_grid_put` tests it.
