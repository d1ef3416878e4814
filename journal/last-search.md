# The last searches

## In the last round

**The search is not clean,** and no run of 100,000 seeds has been made since it was widened.

| seeds | code | relapses on harsh links | [late on harsh links](bugs/c16-seeds-that-converge-late.md) | promise 2 |
| --- | --- | --- | --- | --- |
| 600 from 23,000,000 | `587b12ef` | 1 | 2 | 1 |
| 1,000 from 9,000,000 | `8a4775ea` | 0 | 1 | 0 |
| 1,000 from 24,000,000 | `8a4775ea` | 5 | 2 | 1 |

Seed 24000529 breaks promise 2 by 30 ms. It shrinks to a clock that stands still for 0.34 s while datagrams are held up for as long. A gateway had yet to be put right, and its readings looked younger by that much, though the poles had shown the loss.
The seed and its shrunken form pass now that [such a loss is taken off every peer's dates](bugs/n-clock-that-stands-still.md).
Seed 23000244 broke it by 1 s. It passes on `8a4775ea`, but came and went with the timing before that. Two controllers' clocks stand still in it at overlapping times, for 1.3 and 2.3 s, and the stale write follows the end of the longer pause.
That suggests a frame that was sent when only the other stopped clock had shown the loss, but this is not proved. The present code broke nothing in 120 other draws of the seed, nor in 160 runs of two such pauses on a village.

The largest run was of 19,750 seeds from 26,000,000, on `bd18b34a`. Of those 137 failed.

| seeds | what broke | why |
| --- | --- | --- |
| 90 | promise 1, by a relapse | [harsh links](bugs/c16-seeds-that-converge-late.md) |
| 27 | promise 1 | the same, half of them in scopes of over 64 sites |
| 8 | promise 1 | [on good links](bugs/n-late-on-good-links.md), and open |
| 7 | promise 2, by 19 to 245 ms | Clocks stand still in all. The three that were shrunk have [links that are slow at the same time](bugs/n-clock-that-stands-still.md), and are open. |
| 3 | promise 4, by one fail-safe with no version | 26007762 [is fixed](bugs/n-idle-gateway-writes-under-an-old-plan.md), and 26011952 is [an old disk](bugs/e10-restart-with-no-host.md). 26011569 passes on later code, and was not traced. |
| 2 | nothing | [the plant's own fault](bugs/n-plant-gave-two-readings-one-time.md) |

## Before it

**The search is not clean.** The aim is no broken promise in 100,000 new seeds. The last three runs of that size broke promise 1 in 1, 6 and 3 seeds, and no other promise.
Each row has seeds that had never been tried, and came after repairs for the row before. [cheap-hedging.md](cheap-hedging.md) and [boot-records.md](boot-records.md) have those.

    poletop search --seeds 4600000..4700000

| seeds from | how many | code | promise 1 | promise 4 | needless fail-safe | other |
| --- | --- | --- | --- | --- | --- | --- |
| 3,700,000 | 50,000 | `6612e54` | 10 | 13 | 1 | 1 |
| 4,000,000 | 32,000 | a draft of `24a866f` | 8 | 5 | 2 | |
| 4,100,000 | 64,000 | `24a866f` | 3 | 10 | 5 | |
| 4,200,000 | 80,000 | nearly `35e526c` | 3 | 2 | 2 | |
| 4,300,000 | 100,000 | `566e95a` | 7 | 1 | 1 | |
| 4,400,000 | 100,000 | `48efb41` | 1 | 0 | 0 | 2 |
| 4,500,000 | 100,000 | that, with assignments sent twice | 6 | 0 | 0 | 1 |
| 4,600,000 | 100,000 | `62e0d37` | 3 | 0 | 0 | |

The last run checked about 4.0 million cases of convergence, 128 million of freshness, 650,000 saves and 49 million writes for order. Promises 2 and 3 were never a seed's first failure.
The search's excuse for promise 4 changed between rows; [test-changes.md](test-changes.md) says how.

All sixteen planted bugs are caught on `2d6f118`, within 255 seeds each (`testbed/checks/planted/run`).

## What is open

| seed | what happens |
| --- | --- |
| 4605199 | Packets to gateways are held back. A parent takes turns between a child's two hosts, and for a second each answer is to a host that no longer wants it. |
| 4617370 | Disks are full until 1.5 s before the deadline, and a gateway has not yet written. It was not traced further. |
| 4699477 | Packets are held back on both hops. A gateway takes itself to be strained, asks only twice a second, and lapses for 0.1 s. |
| 4574003 | The same, but it is a controller that is strained. |
| 4558166 | On harsh links, a slice takes 4.7 s to reach its gateway after a burst of saves. |
| 4209280 | **Promise 4,** in 6 of the draws 1 to 8. Three disks are lost, and a deploy moves the site off the only host that has the boot record. |
| 4390603 | **Promise 4,** in 4 draws of 9. A gateway restarts with an old disk while two controllers, which seem to have its last record, are cut off for longer than it waits. Asking for a strict majority of witnesses did not help. |
| 4438697, 4469081 | No promise is broken, but keepers take over 15 s to save after their links heal, so there is no lull to check. 4592637 has no lull either. |

Three seeds in ten have bands that are wrong on purpose. They were four of the last ten misses, and none of those four was traced to a band.

## Three earlier changes of timing

These came before the table, and made no difference that 50,000 seeds could show. [cheap-hedging.md](cheap-hedging.md) has since changed the second.

1. **A new peer's round trip is guessed from the node's other links.** It was taken to be 60 ms. On links of 300 ms, a restarted node gave up on each first host
   before its handshake was over, and woke every standby. Seed 14388 failed in 8 of 120 draws before, and 4 after, which is too few to be sure of a gain.
   The draws that `seeds.rs` tries now pass, but the miss is not gone: draw 67 fails with this change alone.
2. **A part stays awake for 1.85 s, not 2.** A standby may serve until it falls asleep, and it is wanted for a round trip or two after a false alarm. So a standby served for 2.11 s, where
   the design allows 2. The wrong guess was that the first host would always win its gateways back sooner.
3. **A gateway is silent for 2 s after a start, not for a lease.** The lease is 1.995 s, and the independent check saw writes at 1.9997 s.

Two tests changed with these, and someone who did not write the changes checked both.

- The test of the silence demanded a write within 1.995 s, against the documents. It now demands one at exactly 2 s.
- `wrong_bands_cost…` demanded that wide bands send less than the right ones in a calm village, which was chance: it held in 7 draws of 12. That comparison now uses readings that
  leave the right bands, where wide ones save 11 to 20%. The rest of the test keeps its workload, and has two more draws. So that failure is no longer a reason to
  keep `bb1c4ec`, which took back the thrift of unwanted edges.
