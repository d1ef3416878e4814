# OpenDSS: importing, and a second plant

All timings are from a 32-core machine that others had at a load of 60 to 150, with a development build.

## Was the device link's page enough?

The second gateway was written in Python from `docs/device-link.md`, without reading `crates/device/src`. The bytes and the
rules were enough: once it could connect, its first run had a kill and a cut, and broke no promise. What fell short:

- **It could not connect.** Python said `[SSL] PEM lib`, and `openssl pkey` could not read the key either. ring writes
  Ed25519 keys in version 2 of PKCS #8, and OpenSSL 3.0 reads only version 1. No Rust test could have seen it. We could
  have converted the key in Python, but every other gateway would have hit the same wall, so `poletop init` now writes
  version 1.
- The page did not say how devices and inputs are named, what to do with a number out of range, or how far behind is "too
  far". It does now.

The rule for late writes changed while this was being written. Both gateways are now tested against the page's examples.

## What is Python, and what is Rust

Python could have read the scenario and written the packed record itself. That would be a second scenario parser, with
worse errors, and a copy of `Series`'s packing. So Rust checks the scenario and hands over plain JSON, and takes plain JSON
back. The gateway, the physics and the timing of episodes are Python's own. The last is a true second copy, and has no test
but that episodes appear.

## One balanced base

A branch becomes the three-phase line that would move the per-unit voltage as much for the same power. Then parallel phases
merge by adding admittances, with no special case for regulator banks. Lines are read from their admittance matrices, so
length units and line codes never matter.

| model | buses | head | kV |
| --- | --- | --- | --- |
| IEEE 13 | 14 | `rg60` | 4.16 |
| IEEE 123 | 131 | `150r` | 4.16 |
| EPRI J1 | 3,433 | `ls_bus` | 12.47 |

None has a loop, and `poletop check curtail.rules` accepts all three. As a check on the reduction: in OpenDSS, 5,814 kW of
solar raises J1's highest voltage from 1.037 to 1.108, which is 1.9 ohms at 12.47 kV. The imported lines give 2.1.

## J1 with 800 more inverters

`benches/j1/run Master_withPV.dss OUT` makes [the plot](../docs/images/j1.png). The sun steps from 0.1 to 1 at 5 s. Readings
are frozen from 33 s. There is one run, and so one episode, for each row.

| program | peak, pu | at 33 s | kW at 33 s | bus-seconds over | reaction, ms | plant's lag at p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | 1.109 | 1.108 | 5,814 | 95,340 | | 9 |
| `curtail.rules` | 1.071 | **1.054** | 1,684 | 22,655 | 201 | 327 |
| `curtail-weighted.rules` | 1.067 | 1.047 | 1,181 | 343 | 115 | 1,470 |
| the same, with faults | 1.070 | 1.047 | 1,047 | 324 | 177 | 901 |

No promise was broken in any, though the checker left up to a fifth of the cuts unchecked. **The last three are void as
timings**, since the plant was late. Two earlier runs reacted in 80 and 78 ms, and were void too. The faults were two poles
killed at 4.9 s for 8 s, the head paused at 15 s for 5 s, and a pole cut from its devices at 22 s for 4 s. That run had 182
inverter-seconds of fail-safe. We did not find out whether the faults or the late plant caused them.

`curtail.rules` takes the inverters' mean resistance to the head as the feeder's sensitivity. On Lakeshore, which has no
transformers, that serves. On J1 it is 146 ohms, nearly all in service transformers, so the gain is some seventy times too
small. Its first cut catches the outputs on their way up, which is all that keeps it from 1.108.

We could have left transformers out of the import, but then the grid would be wrong to flatter one program.
`curtail-weighted.rules` instead weighs each line by the fleet beyond it, in seven static rules. `poletop check` takes 0.12 s
with them on J1. It overshoots, down to 470 kW, and needs some 8 s to come back. We did not tune it.

One `curtail.rules` run had a step of 0.004 pu with no step in output, and we suspected the plant. It seems to be OpenDSS's
loads, which change their model at 1.05. A slow sweep of the sun had steps of up to 0.001, and with `vmaxpu=2` on every load
none over 0.00004. We left the model alone.

## Is it the program, the placement or us?

Those runs ended 28 s after sunrise, and we wrote that `curtail.rules` does not clear J1. That was wrong: we had stopped too
soon. An output follows its limit in 0.3 s, so a gain seventy times too small should close the gap with a time constant of
some 20 s. `benches/j1/run` now lasts 80 s, and the plot is from it. It adds two runs. `central.py` closes the loop with
`poletop eval` and the same physics, with no controllers, links or noise. And `--solar-on-primary` puts the same 800 rooftops
upstream of their transformers, where their mean resistance is 4.9 ohms. One run of each:

| program | peak, pu | last reading over, s after sunrise | pu at 72 s | reaction, ms | plant's lag at p99, ms |
| --- | --- | --- | --- | --- | --- |
| `curtail.rules` | 1.067 | 47.7 | 1.0496 | 94; 88 | 120; 23 |
| the same, centrally | 1.073 | 57.6 | 1.0498 | | |
| the same, on the primary | 1.071 | 1.3 | 1.047 | 102; **82** | 104; 14 |
| `curtail-weighted.rules` | 1.069 | 0.4 | 1.047 | 89; **85** | 88; 12 |

So it is the program's arithmetic. The central loop is slower still, because it first looks 200 ms after sunrise, when the
outputs have risen further. No promise was broken in the three 80 s runs on the cluster.

The second figures are from one more run of each, of 15 s, made when no larger run was on the machine. Only the two in bold
are not void. A fourth short run, under a profiler, reacted in 85 ms with a lag of 48. There the plant used 50% of a core and
waited for one for 10%, and a solve took 3 ms.

## Revocation

The Python gateway first ignored `Revoke`, since Python's own library can check neither Ed25519 nor BLAKE3. A second gateway
that skips a rule does not test that rule's page, so it now uses `cryptography` and `blake3`. The thief of
`crates/poletop/tests/plant/revocation.rs` is played against both plants, and the Python one passed at the first try.

## Python's cost

J1 is 21,000 readings and over 3,000 writes a second. A solve takes 3.5 to 5.5 ms, and there are twenty a second. The plant
first took 79% of a core. py-spy put about a quarter of that in visiting connections that had nothing to send; skipping them
left 52%. In that run it waited for a core for another 46% of the time, so its lag on a quiet machine is still unknown.

## J1 again

The four plays of `benches/j1/run` on `b700979` kept every promise, but all were void: the machine was busy, and the plant ran 35 to 65 ms late.
The one with `curtail-weighted.rules` was made again on `a7d5f48`, and was not void: 309 bus-seconds over the limit, against 204,809 in the void run with no control.

## How it is attached now

The Python process ([`equipment.py`](../testbed/plant/python/poletop_opendss/equipment.py)) is a client of
[the gateway's socket](../docs/driver-socket.md), served by the product's own driver. All the plant's gateways share that one socket.

- It offers every bus and inverter, and obeys the writes to `limit` and `reactive`. The plant plays an inverter's own
  reversion timer, so those writes carry no lease.
- After each solution it sends `voltage(pu)` for every bus and inverter, and `power(kw, kvar, available_kw)`. These are true
  values. The plant samples them every 200 ms, adds noise and faults, and gives them to each device's gateway.
- The weather comes as writes to the device `feeder/ID`, whose outputs are `sun`, `load` and `source`. The first is at second 0.
