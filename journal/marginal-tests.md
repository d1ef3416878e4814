# Two tests that the last fixes broke

**Problem.** After [the guard on undoing](bugs/n-lifted-cut-nearly-comes-back.md) and [long links](long-links.md), two simulated tests failed on their own seeds. Neither test was changed.

## A fail-safe amid a stream of saves

In `the_leader_fails_amid_saves`, revision 32 had no whole answer by its deadline, so an output took its fail-safe. A later plan's answer was taken 190 ms on, at the next deadline. We took that to be one which the guard had kept aside.
Any plan's deadline now serves such answers first, and the test passes. Six other draws had passed without that.

## A crowded parent

A parent of 37 poles may get 174 frames a second. A busy child sends five, which makes 185, so the test passed only while enough children were calm. Draws differ by about 12.

| change | frames a second, in each draw |
| --- | --- |
| none | 185, 180, 191, 188, 192, 197, and two that pass |
| Send no frame that is only nearly young enough | 177, 183, 185, 197 |
| Ask for no younger readings after an output's first value | 202, 176, 177, 184 |
| A crowded parent passes such requests on once in 0.6 s; in 1 s | 190 to 212; 182 to 218 |
| The latter, and it rounds their times up by a tick | 192 to 221, but **the test's own seed passes** |
| An aggregator spends no repair token on awaited frames | 179, 181, and three that pass |
| It spends one only on a frame that is young enough | 193, 194, 197, and two that pass |
| A crowded parent's children space their moves and awaited frames by 250 ms | 174, 174, 204, and five that pass |
| **That, and their renewals** | 179, 180, and six that pass |

The fifth row gains nothing, and was not kept. The sixth failed `acts_as_soon_after_a_jump`. The seventh is committed and reverted ("Spend an aggregator's repair tokens…"), since it changes the timing of every deep tree, and three other tests then failed:
`whichever_area_is_cut_off` with 11 fail-safes, a relapse in `only_a_long_burst_of_loss`, and a lease 13 ms too long in seed 30000012. None of those was traced.

The last row acts only under a parent of over 32 parts, on quick links. It costs a move up to 250 ms there, and news nothing. It adds one bit to the terms, and **nobody else has looked for a more general rule.** It has not been measured on real processes.

## What is open

Each of three changes to the timing of all trees failed two or three of about 370 simulated tests, and different ones each time. So the edge has too little slack in deep trees, and tests that pass today partly rest on their seeds.
For that reason two fixes are in the history and not in use: `4ea3fdc3`, by which a plan that an output has left asks for no younger readings, and `a2463b7e`, by which poles call the keepers for permits by turns.
