# Getting the fault tests to pass

Declared time, programs apart and the rules about faults were built side by side, and a dozen simulated fault tests then failed. Commit 01546eca took all three out again, and 7238616e brought them back.
This entry has why the first attempt failed, and what was done differently in the second.

## The first attempt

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

### What to do with it

| option | why not |
| --- | --- |
| Mend each failure by a change so narrow that nothing else is redrawn. | It was tried, and found about ten real causes. But each took a quarter of an hour, few of the cures were narrow, and a run of the suite takes as long again. |
| Make the failing tests known issues, or widen their bounds. | That changes a fault test to suit the system. One such change was made, and was taken back. |
| Choose among equal variants the one whose draws pass. | That is rerunning until it passes. |
| Take out only the proof of order. | Later work is built on it, and the rest would still be a new draw, with no time left to play it. |
| Keep only the cures of wrong values. | Those at the edge conflict with the rest, and redraw every seed that has a state. The cure of ignored columns touches no packet, and is kept. |
| **Hold it all back, in the history.** | Chosen. Users got none of it meanwhile, and two wrong values stayed open that had a cure. |

### Wrong guesses

- **That the changes could be made side by side, and the suite mended afterwards.** Four of them changed the packets within three quarters of an hour, so no failure could be put down to one. Each needed its own run of the whole suite.
- **That tuning the proof on the failures of one draw would help the next.** Ten failures became fourteen. A change should be judged by how often a scenario fails over many draws, as the later ones were.
- **That the compiler would not be the limit.** A rebuild after a change to `plan` takes 30 core-minutes, and eight went on at once. Building the cold crates with no optimisation made each of those 4.7 times cheaper. `lto = "off"` saved only a quarter.

## The second attempt

1. **Work was split by whether it changes packets.** IEEE 2030.5, MQTT and the savings of CPU had to leave every simulated run as it was, and `scripts/digests` showed that they did.
2. **A failure was a sample of a distribution.** Each was traced to its cause, and a cure was judged by how often its story failed over tens or hundreds of other draws. [Racing twins](racing-twins.md) has the largest.
3. **Changes that redraw most runs came first,** and after them only those that act in a rare state.

| build | what was new | failed, of about 545 |
| --- | --- | --- |
| e33305c5 | What had been held back | 6, and two that were not played to the end |
| 6248da5d | Racing twins, a quicker founding, small slices in datagrams | 10, of which two were known issues that had gone |
| e748a62e | Cures of those | 1 |
| d97458c5 | Fewer mirrors on a narrow link | 2 |
| d7d2dd24 | The same, only after 16 slow round trips in a row | 0 |
| not kept | [Abridged marks](abridged-marks.md), and a first rule for [overload](overload.md) | At least 2. The run was ended early. |
| the commit "Let overload end by itself" | That rule, confined to round trips of over a second | 0 |

**We had been wrong that these were thin margins with no causes of their own.** Nearly every failure had a real fault behind it. Twins named frames by ids that clashed. A site with no gateways aged every lease. One program took another's readings.
Several were older than the work that exposed them.

**It is still one draw.** A green run shows that these tests pass with their own seeds, and not that they would with any. The counts above suggest that the next change of packets will fail a few.
