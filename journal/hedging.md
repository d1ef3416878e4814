# Failover with no owner

**The problem.** Deciding which host held a site had grown to 26 mechanisms, 34 constants and 61 fields, and nobody could say why it was
live. All of it existed to keep two controllers from writing to one device. On a stock inverter, which has no fence, it did not even do that.

**The choice.** The gateway is the one writer, so there is nothing left to own. Each edge of a tree hedges: it asks more hosts when the first is
silent, and one rule picks whose frame to believe. [docs/failover.md](../docs/failover.md) is the whole specification.

| | claims (88b231a) | hedging |
| --- | --- | --- |
| lines for failover | 2,000, in `site/`, `sites.rs` and `devices/claims.rs` | 210, in `hedge.rs` and `belief.rs` |
| lines for that and all of an edge's sending | 2,710 | 860 |
| states | two roles, and 26 mechanisms | three stages of an ask, and a reach |
| fields | 61 for failover | 10 for hedging; 36 in a whole edge |
| constants | 34 | 15 in `timing.rs`, and four budgets |
| timers | about fifty, unnamed | five, in one enum |
| tests without the simulator | none | each rule, and a model of belief |

The old controller and device crates had 8,900 lines with their tests. The new controller, protocol and gateway have 9,300 with theirs, and those
include states, sessions, a minute's history and two model checks, which are new. So the failover is much smaller, and the edge as a whole is not.

The comparison of the two on real processes is in [figures-of-the-new-core.md](figures-of-the-new-core.md). The loser is 88b231a itself, and commit
701fe23 removed it.

## Where it differs from the model that it began as

- **Wholeness is a count** of the gateways that a frame lacks. With a flag, one dead gateway made every answer of a grid-wide scope equally partial.
- **The reach doubles,** from one host to two to four, since neighbours tend to fail together.
- **Ages are worked out from round trips.** The model's 1,200 and 1,400 ms suit standard links. The root now subtracts its tree's depth from the
  lease, and each level down gives up sooner, so that a pole has dropped a dead gateway before the root would drop the pole.
- **A part with no parent carries on,** with everything outside it missing. That is just another cut, so it needs no stand-in.

## Storms

The model warned of storms, and they came. Twice a plant that fell behind on a busy machine drove real controllers to ten times their usual
packets. To see it in the simulator, take `field` on 100 controllers (11,000 packets a second), and step the links' delay for 8 s.

| thousands of packets a second: the peak, and 7 s into the fault | gateways' links to 700 ms | to 200 ms | controllers' links to 700 ms |
| --- | --- | --- | --- |
| repeats every 70 ms, to every host that has spoken | 307, 131 | 205, 42 | 158, 59 |
| as it is now | 181, 56 | 118, 26 | 131, 38 |

Counting the notes by kind showed that four in five were repeats and the replies to them. Three changes to the general rule cut those: only hosts
within reach are asked, repeats back off once every host has been tried, and an edge to a gateway tries twice in a timeout where one between
controllers tries six times. In every case traffic is normal again within two seconds of healing.

**A wrong guess:** that every repeat should back off. On harsh links a lease cannot wait, and losses come in bursts. These are inverter-seconds of
fail-safe in 182,000, on `harsh` with 100 controllers and seeds 7 to 9. The target allows 456.

| each gap is the last one times | 1 | 1.25 | 1.5 | 2 | a sixth of the timeout, doubling only when vain |
| --- | --- | --- | --- | --- | --- |
| fail-safe | 28, 46, 100 | 206, 296, 370 | 154, 359, 643 | 206, 564, 1,109 | 98, 101, 154 |

What is left of the storm is the standbys themselves: a host that is slow cannot be told from one that is dead until it replies. That is written
down as a limit. A board with a fiftieth of a core, which is too little for the largest poles, stayed at about twice its usual packets, with
some setpoints in fail-safe.

## What the first runs found

The first simulation of the new core kept every promise on 100 controllers. On 300, a tenth of the inverters were never controlled. Large slices
travel in QUIC streams, which used to ride on the connection that a pole had opened for its frames. Frames now have sessions of their own, and a
depot had no address to dial. It now dials the address from which the pole called.
