# A late plant hardly read its sockets, and understated its lag

**Found by** a study of why the benchmark `stops` collapses, by someone who wrote none of the code. It is a bug of the rig, and not of the product.

**How it showed.** With 50 controllers on one core, the plant's 500 sockets held 84 MB unread. It reported a lag of 2.3 s while a stop waited for 17 s, and the judges blamed the product for `overrides` and `stale`.

**The cause.** The plant read for 2 ms a turn, and caught up on its ticks inside that time. So a late plant read about one socket a turn, and went on sending. Its lag counted only the ticks.

**The fix.** Each turn reads every socket, and notes when each datagram came. The plant then catches up for 2 ms, handing each datagram over at that time among its ticks, and sends. So a datagram waits for just as long as a tick does, and the lag covers both.

| `benches/time-spent BINARY stops --controllers 50 --seed 21401 --no-traces`, on one shared core, one run each | lag at p99 | `overrides` broken for | `convergence` |
| --- | --- | --- | --- |
| before | 2.1 s | 25 | 1,900 |
| after | 8.1 s | 0 | 1,899 |

**The cost.** A plant that is overloaded now does all its gateways' work, where it used to leave most datagrams to overflow. So it falls further behind, and says so.

**The test** is `a_slow_plant_reads_every_gateway_in_each_turn_and_a_flood_in_several`. It replaces one that asked for the old behaviour.
