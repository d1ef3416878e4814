# `poletop-edge` had outgrown 8 MB again

**The problem.** A tester (a model) who wrote none of the code built the packages of b5bc20b6 for x86-64. The stripped `poletop-edge` had 9,220,488 bytes, where the limit is 8 MB and the manual said 7.
[It had been 7.2 MB](keys.md#the-size-of-poletop-edge). Only the ARM script checked the size, and no test runs that.

**What grew.** The first guess was a new library, but the growth is spread. Between the `--release` builds of 1dd232bf and b5bc20b6, `nm` shows 244 kB more of B-trees, and about 100 kB more in each of the gateway, the plan, the drivers, the protocol and the controller.
So there was nothing to take out, and the question was what to build for size.

## The options

Each is b5bc20b6 with fat LTO, stripped, on x86-64. The engine, `part`, `number` and the ciphers are at level 3 unless a row says otherwise.

| build | controller and gateway | plan | protocol | the rest | MB |
| --- | --- | --- | --- | --- | --- |
| 0, as it was | 3 | 3 | 3 | s | 9.22 |
| 1 | s | 3 | 3 | s | 8.49 |
| 2 | s | s | s | s | 7.96 |
| 3, with the engine, `part` and `number` at 2 | 2 | 2 | 2 | z | 8.53 |
| 4, with `-C force-unwind-tables=no` | s | s | 3 | s | 8.28 |
| **5, chosen** | s | s | s | z | **7.62** |

For 64-bit ARM, build 5 has 6.37 MB. It was not made for 32-bit ARM.

Build 2 fits, but leaves no room. Dropping the unwind tables was expected to save their 600 kB, and did not. Why was not looked into.
Sorting is another 600 kB, as one copy for each type and order. Sharing those was not tried.

## What it costs

Each build ran a pole, and one process of 20 gateways with four inverters each, under the tutorial's `droop.rules`. Every voltage changed five times a second.
The builds of one run ran at the same time on the same three cores, for a minute, on a machine whose load was 140 to 400. These are milliseconds of CPU a second, from `schedstat`, and every run is here.

| run | build | pole | 20 gateways |
| --- | --- | --- | --- |
| 1 | 0, 1, 2 | 10.4, 10.4, 10.3 | 29.8, 29.6, 29.6 |
| 2 | 0, 1, 2 | 11.5, 11.9, 11.9 | 34.4, 35.9, 35.0 |
| 3 | 0, 5 | 13.8, 13.0 | 41.7, 40.0 |
| 4 | 0, 5 | 12.0, 13.3 | 36.1, 38.8 |

Build 5 took from 6% less to 11% more than build 0, so a cost of under a tenth could not be seen. A large gateway or a busy host, which spend more of their time in our own code, were not measured.
The benchmarks run the `--release` build, which has not changed.

`scripts/package` now refuses a `poletop-edge` of over 8 MB.
