# A pole with more than its link can carry

Seeds 1028688 and 1033508 of the search missed promise 1 by under a second, on harsh links, after a power cut. We had filed them under bad luck with loss. Played with other draws of the links
(`poletop search --seeds N --write out`, then `poletop sim out/N/scenario.toml --seed DRAW`), **each failed half the time.** We now try that first for any failing seed. All figures are simulated. Steps that name no commit were measured in builds that were not committed one by one.

## 1033508: a large site comes home

Both substation hosts of a large root were dead, and its last resort, a pole, held it on 256 kbit/s. The home came back, could not hear the pole, and so did not know what epoch to beat.

| each with those above | draws that fail |
| --- | --- |
| as it was | 102 of 200 |
| With no devices to ask, a pole bids lowest for a large site | 36 of 60: right, and no help alone |
| A parent goes on calling a child that it has never heard, for 10 s and not 1 | 11 of 60 |
| A standby ignores the heartbeats of a claimant that has lost | 12 of 100 |
| A host that has given way tells the children that still write to it | 6 of 100 |
| **The reserve watches while a pole holds a large site** | **0 of 100** |

We spent four steps on the way home before asking why the pole had the site at all. A third substation controller had been alive throughout, and was the site's reserve, but a reserve rested until the
pole lost its *own* site. We saw it only when a test of [something else](one-way-cuts.md) failed. The others are kept, for areas that have no third.

## 1028688: the only copy of a slice

A pole that had just restarted had the only copy of its substation's new slice, and took 4 s to hand over 2 kB.

| each with those above | draws that fail, of 200 |
| --- | --- |
| as it was | 111 |
| A poll that lists a newer slice is taken as an offer | 65 |
| **A device that remembers only our own claim says nothing of the holder** | **11** |

The two hosts had different slices, and so asked different devices. Each heard from its own that the holder had gone, and they took the site from each other five times a second, which filled the link.

**About one draw in twenty still fails.** In those we traced, nine peers dial the pole at once and fill its link for a second. The simulator dials again at every reset that was already on its way, where the daemon dials once;
with that changed in a scratch build, 2 of 200 failed. We left the simulator harsh, since in other ways it is kinder than QUIC.

## What the next searches found

Each change of timing deals the rare failures anew. These had none in 60 other draws, so they were luck, but luck that the system could have had more of.

| seed | what happened | now |
| --- | --- | --- |
| 16281, 1020925 | A new part took a slow link for a quick one, and spent its resends on answers that were not yet due. A burst of loss then lasted 3 s. | It starts from the known round trip, and early copies may use only half the budget. |
| 1030358 | A pole asked one source for its slice for 5 s, through a burst. | It asks twice at a time, and soon tries another. |
| 1021026 | A device lost three readings in a row, in a tree of two levels on links that hold packets back. The lease was 44 ms short. | A reading that ends a gap goes at once, like a step. |
| 1011525, 1021868 (on `62e4eca`) | Answers were held back at several hops together; and, we think, a burst of loss. | Nothing. They pass only because the timing has moved. |

On `6ae3fd3`, seeds 0 to 59,999 and 1,000,000 to 1,039,999 all pass: 3.5 million cases of convergence, 79 million of age, 61 million of order and 785,000 saves. These seeds have been
tuned against, and the last row shows what to expect of new ones: a few lapses in 100,000, on links that lose or hold back packets for longer than a lease has left.
