# A better Central

**The problem.** poletop was to be twice as quick as Central at p99 when its centre fails and when links lose 10%, with a thirtieth of its busiest node's bytes. [Central](peers.md) had one centre and sent every reading, so beating it there showed little.

**What it was given.** Both are for `--straight`, which was already its quickest form.

- **`--standby`.** Gateways send to two centres, both compute everything, and a gateway obeys whichever answers first. It ignores an order to fail safe while it has a lease, since that centre may only have lost a reading.
  A standby that waits for the first centre's silence was not built. It would halve the bytes down, and be slower.
- **`--by-exception`.** A gateway with nothing to curtail sends every second round. A reading now counts for 1.5 s, so that it outlasts two lost ones. With no acknowledgements and a 2 s lease it can send little less.

**The runs** are of Lakeshore's 38,000 inverters, on seeds 18201 to 18203, with a development build at a raised priority on a machine whose load was about 200. So the cores are too high. A cell lists each run, and † marks a void one.

    poletop-peers central --straight --standby --by-exception --centre-down 5 9 field.toml

| scenario | Central has | p99, ms | fail-safe, inverter-seconds | a gateway, B/s | busiest node, kB/s | cores |
| --- | --- | --- | --- | --- | --- | --- |
| `field`, its centre down for 4 s | neither | 100 of 251 episodes took over 1 s | 114,681 | 592 | 5,921 | 1.6 |
| | both | 62, 60, 60 | 0, 0, 1 | 871, 875, 875 | 4,383, 4,401, 4,397 | 3.1, 3.0, 3.1 |
| `field-lossy` | neither | 762† | 520 | 611 | 5,791 | 2.1 |
| | a standby | 64, 60, 61† | 0, 0, 1 | 1,211, 1,213, 1,211 | 5,745, 5,749, 5,738 | 3.9, 3.7, 4.0 |
| | both | 61† | 290 | 868 | 4,052 | 3.2 |
| `calm` | neither† | | 0 | 598 | 5,965 | 1.9 |
| | reports by exception† | | 35 | 377 | 3,760 | 1.5 |

Each void run ended with some setpoints that were not the reference's: 727, 9, 459, 6 and 21 of them, in the table's order. We did not trace those.

**The standby is the whole gain in time,** and it doubles the gateways' bytes. Reports by exception save 37% when calm, and cost fail-safes on lossy links.

**So the target is missed, and cannot be met.** With a standby, Central is at the limit of two hops whether its centre fails or links lose 10%. Nothing can be twice as quick as that. [Performance](../docs/performance.md#against-a-central-controller) sets poletop's figures beside these.
Central wins on cores in all, and is far simpler. poletop's busiest node moves about a fifteenth of the bytes, and a cut-off area goes on controlling itself.

**Still in Central's favour:** it encrypts nothing, its clocks agree, its program is written by hand, and a far centre's links are as good as a pole's. A value may go back to an older reading when its two centres take turns, and nothing checks that.

**A first benchmark was lost.** Its 21 runs were void, and their figures were not printed. One socket served several areas, and the plant lets a gateway reach only its own area's addresses. A trial on one small grid had not shown that.
