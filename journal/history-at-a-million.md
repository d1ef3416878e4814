# History at a million

**Problem.** At a million inverters the historian had stored no minute after 90 s. It prepared the reference on the whole grid on one core, which took 38 s, and fetched the grid and began again after every fact.
Explaining a minute took 19 s more. Gateways keep only an hour, so history was lost.

## Options

| | |
| --- | --- |
| A historian, or a set of files, for each area | A thousand areas would make six million files a day. Not built. |
| Explain a setpoint only when someone asks | The revision and the pages would have to be kept for as long as the minutes. Not built. |
| **Lots of feeders, in the same files** | Nothing that is stored changes its format. |

- The planner's pieces are dealt by a hash into *lots* of about 8,000 rows, each with its own reference. A new revision keeps each lot whose rows are the same.
- After a fact only the facts are fetched. All the revisions of one deploy share its places and gateways.
- Pages are decoded, rows made and Parquet's row groups encoded on every core. Only a device that two gateways may have metered needs an order.
- The second run, which explains a fail-safe that is over, is only for the lots that had one. On a large grid some lot always has.
- A question names up to 8,000 gateways, where it named 2,000, since on a real grid nearly each waits seconds for a silent one.
- At the keeper, each waiter went through every pending question every 5 ms, under one lock, and a look opened every slice to find no trouble. A first host's late reply was thrown away.

## What it gained

    python3 benches/keepers 10 --seed 5101 --only fact first-status first-console historian

These are single runs at 380,000 inverters, with five keepers, all the depots and the historian on five cores. The rest of the machine was busier in the first two rows than in the last, and by different amounts.

| | a round, s | the first `status`, s |
| --- | --- | --- |
| before, and with the historian's own changes, at loads of about 300 and 150 | none in 120; 31 | 9.4; 6.8 |
| before, at a load that rose to 130 | 28.2 | 1.3 |
| with all of them, at a load of about 25 | 5.1 | 0.9 |

The steps that did not change took about as long in the last two rows. **The changes were not measured one by one.** A profile gives two of them: going through what is pending was 2.9 of the inspector's 13 CPU-seconds in a round,
and opening slices was about 2.5 of its 4 in a first `status`. On those contended cores the historian took 11 CPU-seconds to prepare, and 17 for a round.

**It was not measured at a million.** The one try was on so busy a machine that the first deploy took 234 s. In proportion a round is 13 s on five cores, which keeps up and misses the target of 10.

## Open

- A program that sums over the whole grid, or whose ties join every feeder, has one lot. Its reference is as slow as before.
- A late gateway has its whole minute read and explained again.
- A patch to the grid model is fetched and prepared as a deploy is.
- The benchmark has no silent gateway. On paper those add about 20 s of waiting to a round at a million.

The first and the last of these cost time, and by the figures above no history. They were not worked on further. A round prepares only the newest revision, however many changes there have been, and then takes every minute that is waiting.
So the 38 s of preparing and the 20 s of waiting are paid once a round, and only the 19 s of explaining for each minute. Rounds then settle at about 85 s, against the hour that gateways keep. Minutes under a revision that the historian skipped have no rule named. That is on paper, and has not been run.
