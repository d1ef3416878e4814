# What the last round's fixes cost

Each fix's own cost is in [its entry](bugs/README.md). This is their sum, from three alternating runs of `benches/run --size 300 --seconds 20 --seed 7 field calm` on an idle machine of 32 cores.
None was void, or broke a promise. Each figure is the median, with the highest in brackets. `398f16fe` has the round's last change to the product.

| | 88f3375 | 398f16fe |
| --- | --- | --- |
| reactions on field links, p99, ms | 108 (115) | 107 (108) |
| a calm pole to controllers, kB/s | 0.54 (0.55) | 0.63 (0.63) |
| a calm controller to gateways, kB/s | 3.89 (4.00) | 4.56 (4.56) |
| the busiest calm node to controllers, kB/s | 35.1 (35.5) | 39.4 (40.8) |
| the busiest calm node to gateways, kB/s | 67.9 (70.0) | 79.1 (81.8) |
| the median controller, MB resident | 8.18 (8.20) | 9.13 (9.19) |
| the median calm controller, % of a core | 0.20 (0.22) | 0.27 (0.29) |

The protocol is now `poletop/5`, and the keepers' log and the gateway's file have new forms. [operations.md](../docs/stored.md) says how to upgrade. The greatest cost in availability is that a gateway
which has started writes only fail-safes until the keepers have given it [a permit](../docs/gateway.md#permits).

## With 1,000 controllers

Each was run once on that code, with seed 121374, on an otherwise idle machine of 32 cores. None broke a promise.

| scenario | result |
| --- | --- |
| `deploy` | No fail-safe. The slowest program was in force after 1.8 s. |
| `field-faults` | No fail-safe. The 129 reactions that a fault hit took 541 ms at p99, against a target of 400. The slowest took 1,082 ms, which is [over the brief's second](bugs/t07-perfect-links-to-devices.md). |
| `quarter-core` | Void, since the plant ran 68 ms late at p99. It recovered by itself from the failures, but [its cold start](bugs/n-quarter-core-fails-safe-again.md) outlasted the wait, which cost 232 inverter-seconds in fail-safe. |
