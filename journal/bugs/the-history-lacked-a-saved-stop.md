# The history lacked a saved stop while a deploy compiled

**How it showed.** Row O15 of the list of a79917ef. `history` showed the stop only when the compile had ended.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A compile has the next revision, so an override's line waits for its number, and only numbered lines were served.

**Fix.** The answer has the others under `unnumbered`, and the command prints them with a dash. They are kept out of `records`, whose readers rely on each revision coming once.

**Tests.** `an_override_waits_behind_no_compile_and_gets_its_place_in_the_history_afterwards`, and the story `history_lacks_a_saved_stop`.

**Cost.** None.
