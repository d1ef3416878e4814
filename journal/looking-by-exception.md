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

## Not done

**The console's grid and the alarms still fetch every reading and setpoint,** and the console downloads the whole model. Both miss their targets by far, and so does the historian, which was not profiled. SCADA asks only the sites behind its points, but prepares the reference for the whole grid at each revision.

A host could send the count, sum, least and most of each column for each scope. But "curtailed" needs each inverter's rating, which only the model has, and the alarms keep the time since which each device has been unread.
