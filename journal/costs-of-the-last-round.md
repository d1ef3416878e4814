# What the last round's fixes cost

Each fix's own cost is in [its entry](bugs/README.md). This is their sum, from three alternating runs of `benches/run --size 300 --seconds 20 --seed 7 field calm` on an idle machine of 32 cores.
None was void, or broke a promise. Each figure is the median, with the range in brackets.

| | 88f3375 | 87c29a6d |
| --- | --- | --- |
| reactions on field links, p99, ms | 108 (108-112) | 107 (106-111) |
| a calm pole to controllers, kB/s | 0.55 (0.52-0.59) | 0.59 (0.58-0.61) |
| a calm controller to gateways, kB/s | 3.99 (3.97-4.19) | 4.42 (4.36-4.48) |
| the busiest calm node to gateways, kB/s | 67.8 (67.6-68.4) | 77.9 (77.4-79.7) |
| the median controller, MB resident | 8.21 (8.19-8.23) | 9.10 (9.09-9.13) |
| the median calm controller, % of a core | 0.22 (0.21-0.25) | 0.29 (0.26-0.30) |

With 1,000 controllers on one machine the cost is greater, and [`quarter-core` has many fail-safes again](bugs/n-quarter-core-fails-safe-again.md).
