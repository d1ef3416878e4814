# Planted bugs

A search that finds nothing proves nothing until it is shown to find something. `checks/planted/run` applies each patch in that
folder to a copy of the code, and searches from seed 0. A seed counts only if it passes without the bug.

| bug | caught by | first seed |
| --- | --- | --- |
| no fencing | `duplicate` | 1 |
| an age that restarts at each hop | `stale` | 0 |
| a lease 50 ms too long | `stale` | 0 |
| no revision check | `order` | 75 |
| frames of any plan are taken | `mixed_revision` | 0 |
| an answer joined with the newest choice | `phantom` | 4 |
| a partial sum counted twice | `phantom` | 9 |
| versions restart after a failover | `order` | 0 |
| actuating again after a claim | `duplicate` | 0 |
| a slow takeover | a fail-safe in a gentle seed | 231 |
| acknowledging before the sync | **escaped 400 seeds**; now the simulator's look at the disks | 1 |
| voting with an empty disk | **escaped 400 seeds**; now `lost_save` | 8 |

The last is planted as a bare majority that may found an era. In this design that is the only place where a restarted keeper's
disk counts for anything.

## The two that escaped

Both were the keepers', so at first nothing here showed that the search could find a lost save.

- **Before the sync.** A sync takes 1 to 30 ms, and the acknowledgement travels for as long. To lose the save, a majority must lose
  power within those milliseconds, and random faults do not hit that. So the simulator no longer waits for the loss. At each
  acknowledgement it starts keepers from what is synced on each disk, and two must have the revision.
- **The empty disk.** It takes four things in order: a minority misses a save, all lose power, one that had the save loses its disk,
  and the others stay away longer than the founders wait. Rough seeds that end in 8 now do just that after their lull.

Rough seeds that end in 6 now move buses and feeder heads to and fro in quick deploys, amid one failure. What came before the lull
is unchanged in every seed. With all this, seeds 0 to 999 pass. Seed 1143 fails, as 5336 did (`fault-search.md`).

A slow takeover and the missing revision check were the hardest of the rest to find. The tests run only the first 100 seeds.

On `4e70d92`, with stand-ins, all twelve were caught again, each by seed 59 at the latest.
