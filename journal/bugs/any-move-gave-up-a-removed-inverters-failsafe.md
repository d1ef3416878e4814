# Any move gave up a removed inverter's fail-safe

**How it showed.** An inverter with no timer was out of reach, and left the grid model. Another inverter of its gateway was then moved. The first was given up, and kept its computed 5 kW for good.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A permit said only whether *all* held devices had left the model, and a holder's word freed all of them at once.

**Fix.** Both are now about each device. The permit says which are removed, and the holder's signed word names those that it still waits for. The keepers log such a word as a new step, `LetGoExcept`. A word with no exception is logged as before, so what `a79917ef` stored is read as it was.

**Cost.** A byte in a holder's permit for each removed device, and its name in the word.

**Tests.** `a_holder_lets_go_of_a_wanted_device_while_it_waits_for_a_removed_one`, `a_holders_word_frees_a_moved_device_and_not_a_removed_one_that_it_still_waits_for`, and the story `any_move_gives_up_a_removed_inverters_failsafe`.
