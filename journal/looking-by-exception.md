# Looking at a whole grid

**Problem.** At ten times Lakeshore `status` took 8.6 s after any change, and at a million it gave up on the sites. The keeper compiled the whole plan again, in another process, and then fetched every gateway's report
only to count those in trouble. The historian asked for 2,000 gateways at a time, one batch after another.

## No compile

The inspector is now sent the keeper's sealed slices, and later only those that change. An `Atlas` has their labels, and opens a slice when its gateways are needed. `sites` and the historian's questions need nothing else.
The other views add the reference. A keeper that has no plan yet still compiles one.

## Where to sum up

| | |
| --- | --- |
| At the depot | It would have to open every slice of its area, and repeat the keeper's rules for holders and silent gateways. Poles would still send it every report. |
| A digest of each survey, which the keeper remembers | The first look costs as much as before. |
| **At each site's host, in one bit** | The host has the slice and the reports. If nothing at all is amiss it says so, and leaves the reports out. |

So only the keeper describes trouble, by the same code as before. A host vouches by its own slice, and one that has another revision is surveyed in full. Depots batch the replies as they did. That leaves about 70 bytes for a
controller, or 4 MB for a million inverters, which is a third of a second at 100 Mbit/s. At ten million the depots would have to merge those too.

## What it gained

The conditions are [as for the other steps](the-raft-thread.md#what-it-gained-by-itself), and "before" has those. The first row is mostly the compile, and the second is the summing up alone. **In the benchmark every site is well.** One with a silent gateway,
even an optional one, costs what it did.

    python3 benches/keepers 1 3 10 --only first-status status console historian

| seconds, before and after | 38,000 inverters | 114,000 | 380,000, after |
| --- | --- | --- | --- |
| the first `status` | 1.0; 0.21 | 3.2; 0.46 | 2.0 |
| `status` again | 0.63; 0.07 | 1.15; 0.11 | 0.81 |
| the console's grid | 0.25; 1.1 | 2.0; 2.5 | 9.2 |
| a round of the historian | 1.5; 1.35 | 8.8; 7.2 | 25 |

The console's first look is slower, since it now prepares the reference and takes a survey that `status` used to leave ready. Asking eight batches at once gains little on links with no delay. On real ones each batch waits for its slowest gateway.

## Sums by area

That left a reply from each controller, and the console's grid and the alarms still fetched every reading and setpoint. "Curtailed" needs each inverter's rating, and a feeder's sum needs its feeder, and only the grid model has those.

| | |
| --- | --- |
| Put ratings and feeders in the slices | A new rating would be a new slice, and the runtime would know of feeders. |
| Send them with every question | About 25 MB a look at a million inverters, which is what the readings cost. |
| A round for the areas, and then a second for whatever was not well | The keeper would keep nothing for each node. But a silent gateway would be waited for twice, and some gateway always is silent. |
| **Send each host a *form* once, and have its depot add up the tallies** | One round. Trouble is described by the same code as before. |

The question has a digest of the slices and the form that the keeper expects. A host with nothing at all to tell answers "well", with a tally for each feeder, and its depot sends one sum for all such hosts. Any other host sends its reports, and
its devices are *itemized*. The console and the historian add their figures for those to the sums. A blackout therefore costs what every look did before.

The keeper still names each host in its question, in about 30 bytes, and keeps a record for each. That is what lets a reply come by a second depot. If two depots speak for one host, the second's sum would count it twice, so that sum is
dropped and its hosts are surveyed. The feeders of a tally are the keeper's, so a stolen pole can sway only those on which it has devices.

## A feeder by itself

`why`, a feeder's page and SCADA's points asked only the sites that they needed, but first prepared the reference on the whole grid, after every fact. At a million that takes over 30 s and some gigabytes. The planner already knows how a grid falls into
pieces, so the inspector now runs the reference on the pieces that a question's keys name. It follows every tie, open or not. Testing which ties are crossed would need the neighbours' pieces too, and was not built.

[The figures](keepers-at-a-million.md) are with the keepers' others.

## Not done

- A site with any missing reading is never well. On a grid where most buses have no meter, nothing would be summed.
- A program's own `alarm` views are evaluated on every reading behind them.
- The historian needed the pieces too, and [later got them](history-at-a-million.md).
