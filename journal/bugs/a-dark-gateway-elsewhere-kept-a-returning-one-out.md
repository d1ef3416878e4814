# A dark gateway elsewhere kept a returning one out

**Found by** a tester (a model) who wrote none of the code. It is row G6 of the list of `d9c0dde5`.

**How it showed.** A gateway came back from a cut of 3.5 s, and stayed in fail-safe for 15 s more. Gateways of another area, which shared no rule or host with it, were dark as a schedule was saved.

**Cause.** An output that rests on other gateways' rows returns only once those have been replaced. The leader gave one time for that, the latest of every site in the grid, and a site with a dark gateway adds 5 s each time another takes its rows.

**Fix.** An answer says whether any of its rows are of another site. While the grid's rows are spreading, a reply to a question lists the asker's sites whose own have settled. An output that has only its own site's rows goes by that, and so does a lift.

The better cure is for each frame to say which save its rows are from. But a site is not told of a save that leaves its rows alone, so its frames would seem to be behind for ever. That was not built.

**What is left.** A scope of several sites still waits for the whole grid.

**Cost.** A bit in an answer, and a few bytes for each site in such a reply.

**Tests.** `a_return_and_a_lift_wait_for_other_sites_rows_only_if_the_answer_rests_on_such`, and the story `a_dark_gateway_elsewhere_keeps_a_returning_one_out`.
