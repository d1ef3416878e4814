# T6: a void run exited with 0, and states were judged only at the end

**How it showed.** `poletop sim` and `poletop run` exited with 0 when the plant had fallen behind, or when a scenario that was meant to
test convergence never had a lull. The command of a state was compared with the reference only at the last moment of a run, and only on good links.

**Found by** a review.

**Cause.** The status looked only at violations and errors. The plant asked its gateways for their commands only when it finished.

**Fix.** A void run exits with 3. A scenario that freezes its readings for good, and has no case of convergence, is void. One that
never freezes them does not ask for that check: it still exits with 0, and its summary says that nothing was checked for convergence.
The plant now notes each command of a state or a `hold` output with its times, and `convergence` judges those as it does setpoints, in every lull.

**Cost.** A script that runs `poletop run` on a busy machine may now get 3. `commands` in `run.json` has a new form, so an older record
of a program with states cannot be read. The plant does more work for such programs, which was not measured.

**Test.** `a_run_that_asks_for_convergence_and_has_no_lull_is_void` and `a_state_must_have_the_references_command_all_through_every_lull`.
