# One of each idea, and one meaning for each word

## The problem

At `88b231a` a reader who searched for `Roster`, `Node` or `Link` found several unrelated types. Some ideas had been built several times, once by each subsystem that needed them.
We counted with `git grep`, and looked for repeated lines with a duplicate finder. Tests and examples are left out of the counts.

## Ideas

| | at `88b231a` | now | what is left |
| --- | --- | --- | --- |
| Round-trip estimators of our own | 4 | 1 | `protocol/src/link/clock.rs`. Edges and the fetching of slices both ask it. QUIC has its own, which the transport only reads. |
| Ways to split a large message | 3 | 3 | See below. |
| The keepers' layer on top of QUIC | a window, a round-trip estimate and a timer for each piece | one piece at a time, and one fixed timer | See [bounded-history.md](bounded-history.md#one-piece-at-a-time). |
| Black-box checkers | 6, in 11,030 lines with their results | 1, in about 700 | See [independent-checks.md](independent-checks.md). |
| Fault schedules of those checkers | about 60 functions | 16 scenario files | |
| Outcomes of a write | 2 | none | A gateway never writes late. `writes.csv` keeps the column, and an old record's `expired` rows are skipped. |

**The three ways of splitting stay, because they want opposite things.**

- `link/fragments.rs` cuts a frame into datagrams and never sends one again. A newer frame is on its way, and waiting for an old one would delay it.
- `transport/bulk.rs` gives a slice a QUIC stream. It does no splitting of its own, and must deliver every byte.
- `keeper/src/wire/parcels.rs` sends a snapshot as several such messages. The transport holds 64 MB at most, and drops what it holds when a connection breaks. That is why one timer
  remains. We meant to remove the whole layer, and [bounded-history.md](bounded-history.md#one-piece-at-a-time) says why it had to stay.

## Names

| name | types at `88b231a` | now | the others became |
| --- | --- | --- | --- |
| `Roster` | 3 | 1: a scenario's controllers, by row | `Membership` (roles and first keepers, for `init`) and `SiteList` (the compiler's) |
| `Dice` | 2 | 1 | `Draws`, in the search |
| `Node` | 5 | 3, all parts of the command `node` | `Position`, `Vertex`, `PlacedPart`, `FieldGateway` |
| `Link` | 5 | 1: one direction between two nodes | `LinkColumn`, `LinkLayer`, `Medium` |
| `Links` | 6 | 1: a node's sessions | `LinkModel`, `LinkColumns`, `LinkQuality`, `ProxiedLinks` |
| `ControllerId` | named gateways too | `NodeId` | |
| `Cut` | a set of readings, and a fault | a set of readings | `Partition`. Scenarios and `faults.csv` still say `cut`. |
| `head`, in the compiler | a rule's, a feeder's and a branch's | a rule's | `feeder_head` and `top` |

We expected to merge the three `Roster`s, since each reads `controller.csv`. They keep different things. The compiler's accepts a grid with no `kind` column, and counts buses. The one for `init` refuses a bad row,
and makes keepers of poles. The scenario's is saved in `run.json`, whose keys must not change. One type would have had all three sets of fields, and tied the compiler to the daemon.

**The two `Dice` are the same idea, and we did not merge them.** One picks with 32 bits and the other with 64, so either way some fault test's seeds would have come to mean other trials.
That is worth doing when those seeds are next replaced for another reason.

[The glossary](../docs/glossary.md) has the words, and lists the old ones that files and JSON keep. Comments and test names still use *cut* for a partition here and there, and the simulator's tests still say *rehoming*.

## Repeated code

The duplicate finder reported 193 pairs of six lines or more in 857 files. All but nine were alike only in shape, such as lists of constants. The exact ones that matter:

| | why it stays |
| --- | --- |
| Arithmetic in the reference and in the engine | They must share no code, or comparing them would show nothing. |
| `Write`, in the gateway and in the drivers | They use different clocks, and the drivers do not depend on the gateway. |
| Turning a scenario's request into a change, in the runner and in the simulator | **It should be one.** The only crate that both could take it from would then depend on the keeper. |
| `set_time` and `poll_action`, in the controller and in the gateway | Ten lines, over two different types. |

## What was dead

Five dependencies that no code used, two functions of `init`'s layout, and six benchmarks that had answered their one question.
