# Each host's reminder began the wait again

**How it showed.** In the eighth draw of seed 41300046, `shed(b5)` stayed in fail-safe 0.7 s past its limit, and 3.8 s longer than its neighbours. Thirty-two other draws passed.

**Cause.** A host's word of a newer revision keeps a lapsed output out of service for 2 s, unless the assignment comes. Three hosts spoke of revision 28, the last 2.9 s after the first,
and each began the wait again. No assignment of that revision came: their receipts went on naming 27.

**Fix.** The wait for one revision runs from the first word of it. That allows nothing new, since the three words might have come together. A host that repeats itself has not heard the
gateway's answer, and still begins the wait again.

**Why no assignment came.** A host reminded a gateway that had left its site of that site's newest revision, which the gateway's own site need never reach. It now names only the first revision
at which the gateway could have left: `a_gateway_that_has_left_is_reminded_only_of_the_first_revision_at_which_it_could_have`.

**Test.** `an_idle_gateway_soon_has_new_work_though_its_controller_has_moved`, unchanged.
