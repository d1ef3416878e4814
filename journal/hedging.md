# Failover with no owner

**The problem.** Deciding which host held a site had grown to 26 mechanisms, 34 constants and 61 fields, and nobody could say why it was
live. All of it existed to keep two controllers from writing to one device. On a stock inverter, which has no fence, it did not even do that.

**The choice.** The gateway is the one writer, so there is nothing left to own. Each edge of a tree hedges: it asks more hosts when the first is
silent, and one rule picks whose frame to believe. [docs/failover.md](../crates/edge/protocol/README.md) is the whole specification.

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

That was not enough on real processes. When the plant or the whole machine is the bottleneck, delay causes traffic and traffic causes delay.
With 300 controllers on 8 cores under `field-curtailing`, the start set off 275,000 packets a second, which took 7 s to die away, with 5,365
inverter-seconds of fail-safe. Being overloaded had lasted one turn of the loop, so a swamped node hedged whenever it happened to be on time. A node is now
*strained* for a second after it was late, and says so in its notes. Both ends of its edges then send nothing twice, and ask twice a second at most.
The same run peaked at 211,000, was at a fifth of that 3 s later, and had no fail-safe. (One run each.)

A host that is slow still cannot be told from one that is dead until it replies. That is written down as a limit.

## What the first runs found

The first simulation of the new core kept every promise on 100 controllers. On 300, a tenth of the inverters were never controlled. Large slices
travel in QUIC streams, which used to ride on the connection that a pole had opened for its frames. Frames now have sessions of their own, and a
depot had no address to dial. It now dials the address from which the pole called.

## What the fault search found later

- **A wrong answer, once in 23,000 seeds.** A child that restarts numbers its choices from 1 again. Its parent still believed the old start's frame, and
  sent the new start the answer to that, which it joined with a choice of the same number. An answer now goes only to the start that it is for.
- **A revision that fell,** four times. A gateway lost its disk after a new grid model had given it other hosts, and asked the old ones. It now saves its
  boot record with its configured contacts too, which never change.
- **A fix of ours that did harm.** Keeping a whole frame over a partial one from the same host made each level of a tree wait until its lease was almost
  over. It is now kept only while that host could not yet have given a child up.

## The keepers' pieces

Sending one piece of 16 kB at a time made Lakeshore's first deploy take 28 s on harsh links, where it had taken 6. Pieces now double while their receipts
are prompt, and it takes 10 s. (`benches/run --sim harsh`.)
