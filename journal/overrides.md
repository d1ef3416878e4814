# The stop, and overrides

Written as facts, a stop waited 25 s behind an upload, anyone could delete a tag, and a rollback or a restore lifted it. So an override is
data for gateways, outside the program. [The manual](../docs/overrides.md) says what it does.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| What travels? | *Directives*: sealed pieces that never change, and a sealed lift for each subject. They merge in any order. A stop is one piece for everyone. | A numbered list for each gateway. A stop would need a seal for each, and keepers restored from a backup would send a list without the override, which is a lift. |
| How? | One rule at every hop: offer it to each peer that is owed it until the peer has it, and again in a new session. They also go up, so keepers adopt what they have lost. | A digest in each check-in costs bytes for ever, and check-ins are to become rare. |
| After a lost disk? | A permit lists the ids in force, and no leased output enters service until those have come. | Whole overrides in the permit would not fit its datagram. |
| Confirmation? | A count on demand, for 5 s, by area. It takes about a byte for each gateway. | Stored acknowledgements go stale, and a million would pass through the log. |
| Whose seal? | A keeper's, as on a slice. | The operator's cannot cover devices that join later, or a lift by `--for`. The price is that a stolen substation key can seal a lift. |
| Its revision? | It is logged and answered at once, and its line of the history is numbered when the desk is next idle. | To take a number at once would void a compile that is under way. |
| Hosts' disks? | Not used. A restarted host is offered everything from both sides. | |

Senders take turns 150 ms apart, and offer upstream after 1.5 s. An offer is repeated after 100 to 800 ms. A gateway asks for another permit if a listed
piece has not come in 3 s. With no override, control sends no byte more. A gateway's report, which is sent only when asked for, has one more for each output.

[Schedules](schedules.md) were meant to be one more kind of directive, and are not.

## The time of a stop

From the request until the inverter has 0 and its gateway's disk has the stop, on standard links on both hops. `benches/run stops` measures it.

| simulated | saved | p99 | last |
| --- | --- | --- | --- |
| 38,000 inverters, during a deploy and an upload of 19,000 rows; two stops | 100 and 110 ms | 296 and 300 ms | 436 and 314 ms |
| the same on the third design's edge, seed 4202; one stop | 130 ms | 297 ms | 318 ms |
| 76,000 inverters, calm | 80 ms | 300 ms | 317 ms |

190,000 inverters did not fit the simulator in 8 GB, so a million is not measured. The leader sends one datagram to each depot, so little should change.
The only timed real run had 50 controllers on two cores of a busy machine. It was void, with the plant 619 ms late: p99 was 981 and 1,391 ms.

## What went wrong

- **One byte more in a permit failed seven of the simulator's tests**, six of them by 30 ms. The list now shares a byte with the flag beside it.
- **A stop never reached an area whose only depot was down.** A keeper's board now goes to a site's hosts once all its depots have ignored two offers.
  It still took 9.5 s if the only keeper alive had just restarted. We guessed that it had no plan, which was wrong: it compiles one a second after its start. It had
  no *addresses*, since only a leader's board looked those up. Now any keeper's does, for whoever is owed a directive. Over 12 draws that gave 2.2 to 2.6 s, against the test's 2.5. Looking for silent
  depots every 150 ms and not 500, looking addresses up before the first offer, and giving the hosts no turn to wait, together made it 2.0 to 2.1 s.
- **`why` showed a stopped inverter at its full fail-safe once its gateway fell silent,** and so did `watch`, the console and SCADA. Only a gateway's report named overrides. The inspector now has the keepers' list too.
  An output that a deploy dropped during an override had the same fault, and the ledger now bounds the value that it was left at.
- **Seed 70000005 confirmed an override that was not in force.** A gateway with an old disk had written it with no version, and equipment may ignore that. Only a numbered write confirms now.
- **A lift wrote the newest value under an earlier answer's lease.** Within the bounds both answers had given the same value, so the longer lease had stood. It was 2 ms too long in
  the benchmark, and can be far more. Two hundred seeds had missed it.
- **In seed 71301337 a refused override took effect.** A leader passed each override on before it was saved. If that leader was cut off, the next could refuse the same request, for another program or a namesake.
  Now only a stop goes out unsaved. Any other override waits for one round of the log, and so for any entry that is ahead of it.
- A restarted gateway's fail-safe raised a limit that an override had lowered. Before its permit it now raises no limit that it can read.

Of the first 200 seeds with overrides, 15 failed. One was a mistake of the judge, since mended. Eleven are relapses on harsh links, and three (26, 52 and 145) fail before any override is given.

The judges take a row's devices from the same code as the keepers. `reversal` and the probe skip an output once an override may have touched it.

## On 300 real processes

`benches/run --size 300 --seed 8301 --seconds 40 stops`, once, on `8614d392`. Two stops were confirmed by 99% of 11,400 inverters in 447 and 377 ms. **The run is void,** since the plant ran 48 ms late at p99.
