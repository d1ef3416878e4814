# Declared time, programs apart and the rules about faults are held back

**They are built, and are in this repository's history, but not in its tree.** With them some fault tests fail. The commit that added this file took them out, so its parent has them all:

    git revert $(git log --format=%h --diff-filter=A -- journal/held-back-until-the-fault-tests-pass.md)

That also brings back their manual pages and about twenty entries of the journal, which have the designs and the figures.

## What is there

| | its entries |
| --- | --- |
| `lease`, `pace` and `fresh`, and keepalives | `declared-leases.md`, `declared-ages.md`, `keepalives.md` |
| Named programs, limited keys, and lost energy by cause | `programs-apart.md`, `programs-by-name.md`, `causes.md` |
| A proof of order with no lists | `floors-and-marks.md` |
| Frames that stay good across revisions, and deaf gateways | `one-edge-for-all-plans.md` |
| A path MTU of 576, and a leader from three keepers of five | `narrow-paths.md`, `a-bare-majority.md` |
| The cures of two of the README's wrong values: the latch that a dead sensor lifts, and the early plan's fail-safe | `marks-through-states.md`, `bugs/six-seeds-of-the-fourth-round.md` |

## The problem

Each change to the packets of a default program gives every simulated test another draw. The tests of `sim` and `seeds` were played five times on the way, and never to the very end:

| build | what was new | finished, of about 530 | failed |
| --- | --- | --- | --- |
| 3744b28b | Keepalives, declared time, narrow paths | 176 | 1 |
| 035186dc | The proof of order, and one edge for all plans | 526 | 10 |
| 69794891 | The proof's waits were tuned. | 527 | 14 |
| 511c6205 | Three fixes | 21, the likeliest to fail first | 6 |
| acc02396 | Two more | 21, the same way | 6 |

Nearly all are a fail-safe or a delay of under a second, and seldom the same test twice. That says that the margins are thin, and not that each has a cause of its own. But the count rose with the proof of order, and seed 1021026
relapsed in about half of its draws under it, against none of three before. So part of it is a regression. One draw broke promise 2 by 185 ms, after a host's clock had stood still (seed 30000012, on 035186dc).

## The options

| option | why not |
| --- | --- |
| Mend each failure by a change so narrow that nothing else is redrawn. | It was tried, and found about ten real causes. But each took a quarter of an hour, few of the cures were narrow, and a run of the suite takes as long again. |
| Make the failing tests known issues, or widen their bounds. | That changes a fault test to suit the system. One such change was made, and was taken back. |
| Choose among equal variants the one whose draws pass. | That is rerunning until it passes. |
| Take out only the proof of order. | Later work is built on it, and the rest would still be a new draw, with no time left to play it. |
| Keep only the cures of wrong values. | Those at the edge conflict with the rest, and redraw every seed that has a state. The cure of ignored columns touches no packet, and is kept. |
| **Hold it all back, in the history.** | Chosen. Users get none of it yet, and two wrong values stay open that have a cure. |

## What must pass first

The parent is c9cfad40, and **the suite has not been played on it.** These failed on acc02396, six fixes earlier, and have had no cure:

| test | what it showed |
| --- | --- |
| `a_saved_revision_spreads_while_the_keepers_have_no_leader` | Seed 5336: after every controller has restarted on harsh links, the leader's word reaches one pole 0.8 s late. |
| `an_idle_gateway_soon_has_new_work_though_its_controller_has_moved` | Seed 41300046, draw 4: a fail-safe of 0.1 s. It is not traced. |
| `splits::the_slowest_failovers_take_under_a_second` | Seed 10: a reading waited 1.20 s. |
| `false_alarms::packets_that_are_held_back_cause_no_fail_safe` | Standbys served a pole for 2.20 s. |

Two more failed on 69794891 and were not played to the end again: `a_host_that_fails_in_a_tree_of_five_levels…` and `seeds_with_many_faults_on_good_links…`.
`the_first_seeds_with_schedules_pass` passes again, but probably by its draw.

The rest of the tests did better. On 69794891 the console's passed, as did the other Rust tests but four, which were mended. On 511c6205, two of 328 stories showed a wrong value, and both were then cured.
The Python tests, the black-box check and the fault scenarios were not run. Four corrections to the judges of several programs have no doctored record, and no second reader.

Two known issues ran through hundreds of draws on 69794891 without showing, and may have gone: `only_a_long_burst_of_loss…` and `gateways_that_go_dark_together…`. Each fails if so, and takes over 20 minutes to find that out.

Two commits were made and never merged. One mirrors replies to calls with the choice that uses them, which cured seed 8 of `a_host_that_fails_in_a_tree_of_five_levels…`. The other has `explain` count marks. [Their patch](unmerged.patch) applies to the parent.

## Wrong guesses

- **That the changes could be made side by side, and the suite mended afterwards.** Four of them changed the packets within three quarters of an hour, so no failure could be put down to one. Each needed its own run of the whole suite.
- **That tuning the proof on the failures of one draw would help the next.** Ten failures became fourteen. A change should be judged by how often a scenario fails over many draws, as the later ones were.
- **That the compiler would not be the limit.** A rebuild after a change to `plan` takes 30 core-minutes, and eight went on at once. Building the cold crates with no optimisation made each of those 4.7 times cheaper. `lto = "off"` saved only a quarter.
