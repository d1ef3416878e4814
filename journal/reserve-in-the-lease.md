# A reserve in the lease

**The problem.** On standard links a silent gateway was given up when its readings were 1,745 ms old, and every lease of its scope dates from those. So its neighbours had 250 ms left, and less under a hub.
A second fault or a lost packet then ended their leases, and each change of timing moved some test over the edge. A reviewer (a model) who wrote none of the code found that, and tried the first three reserves below.

**The choice.** `Rhythm::at_root` takes `RESERVE` off the limit. Every other time of an edge is worked out from the limit, in `schedule.rs`, so the beat shortens by itself: from 1,080 ms to 580.

All figures are simulated. Gateways go dark under a hub, one every 0.27 s:

| | draws with a bystander's fail-safe | inverter-seconds | a calm gateway's packets |
| --- | --- | --- | --- |
| no reserve | 12 of 12 | 392 | |
| 300 ms | 8 of 12 | 16 | +22% |
| **500 ms** | 3 of 12 | 2.1 | +52% |
| 300 ms, and always two hosts | 4 of 12 | 5.8 | +110% |

Packets between controllers rise by 28% when calm, and a noisy feeder's gateways send 23% more. News is sent as soon as before.

## What a plain reserve broke

- **A deep tree's beat fell to one tick.** It had 250 ms to spare for a second dead host, and now paid for that twice. With the reserve counted towards it, a noisy village of two levels sent 5,804 packets to and from gateways, against 6,992, and 4,252 with no reserve. Dark gateways cost no more for it.
- **A correction took 1.00 s as a gateway died.** An output waited for a missing gateway until the last moment of its lease, and that wait had grown by the whole reserve. Ending the wait 250 ms before the lease, or after 400 ms, still gave 1.01 s.
  Ending it after 250 ms let a value lack a gateway that was only cut off for 0.7 s. So the first command that could be for want of the gateway still waits to the last moment. If the command then changes again, something else has moved, and that waits only 250 ms.
- **Every gateway of the scope asked every host at each round trip** during that wait. They now ask every 250 ms. Parts still ask at each round trip: when they were paced too, a deep tree on links that hold packets back lapsed in one seed of four.
- **Living children were given up in deep trees and on slow links,** where a frame is a second old with no fault. So the limit keeps one whole way above its floor. That leaves a reserve of about 400 ms with two levels or on cellular links, and harsh ones have none, since it saved nothing there.
- **A crowded root** got 234 frames a second, against a limit of 174, so it has no reserve. Its test was still marginal, and failed 2 draws of 4. A longer gap between its children's frames did not help (3 of 4).
  The excess was a cascade: one lost mirror had a twin call all four hosts of each child, and each of those called all its gateways. A twin now calls the host that made the frame two round trips before the others, and 4 draws of 4 pass.

The compiler's `cost/delay.rs` predicts a reaction's time, and has no part in this arithmetic.
