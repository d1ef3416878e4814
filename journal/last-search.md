# The last search, and three changes of timing

**The search is not clean.** Seeds 3,700,000 to 3,749,999 were tried before and after the changes below:

    poletop search --seeds 3700000..3750000

| | `5230c21` | `6612e54` |
| --- | --- | --- |
| seeds judged | 48,000 | 50,000 |
| promise 1, convergence | 12 | 10 |
| promise 4, order or a duplicate | 10 | 13 |
| a needless fail-safe in a gentle seed | 4 | 1 |
| a count reached twice | 1 | 1 |
| promises 2 and 3, as a seed's first failure | 0 | 0 |

So the changes made no difference that this many seeds can show. In the first run, the last 2,000 seeds were lost to a panic at 3749266,
where a controller asked to be woken in the past. That seed passes now, but the cause was not found.

## What is open

- **Promise 4:** 3702699, 3708047, 3712903, 3714647, 3716720, 3719929, 3724482, 3726743, 3734927, 3736906, 3742002, 3742321 and 3742368.
  In 3724482 a gateway's disk was full as it recorded a revision, and then five controllers' disks were emptied. In the others a gateway comes back with a bad disk. Three that were shrunk also lose a controller's disk, and one has its links held back, so
  the boot record may have been lost or out of reach, which the promise excludes. That was not confirmed, and the rest are not diagnosed. One suspect is `Boots::advance`, which goes on after 1.5 s with one host's reply if it knows of any earlier start.
- **Promise 1:** 3700641, 3720528, 3727045, 3730020, 3735639, 3735868, 3736927, 3738428, 3739855 and 3743299. They are not diagnosed, and 3739855 is on standard links.
- **A count reached twice** (3700962 before, 3735366 after) seems to be the check's fault. In both, deploys add a device, remove it and add it again, so its
  state rightly starts afresh. The check does not allow for that, and has not been changed.

## The three changes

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
