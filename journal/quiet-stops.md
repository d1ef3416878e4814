# What cannot change a setpoint sends nothing

## The problem

A calm gateway sends about twice a second. Under a stop, with an exempt inverter or beside an idle timer it sent two or three times as much, for good, though no setpoint could move ([the bug](bugs/a-still-grid-stayed-busy.md)).
That left little room for the changes that come with a stop.

## Each change by itself

The first two rows are simulated for 40 s on a calm Lakeshore of 12 controllers, with the seed 5, where a gateway costs 338 B/s. The put or the stop is at second 1, and its own cost is included.

| change | measured on | before | after |
| --- | --- | --- | --- |
| A setpoint's band is open beyond an override's bound. | a stop, B/s | 904 | 367 |
| A gateway's own tiny pieces ride in its feeder's scope. | half the inverters exempt, B/s | 641 | 392 |
| An answer's equal moments are one. | 24 noisy meters under an idle timer, beside the same with no timer | over 1.6 times | 1.24 times |
| Those, with [witnesses](witnesses.md) | `homes`, seed 8301, B/s | 1,097 | 1,061 |
| A timer's row stays at its gateway, and witnesses are sent less often. | the same | 1,061 | 1,014 |
| Only the host that a slow meter's gateway counts on renews its answers. | the same | 1,014 | 895 |

On real processes a gateway costs 3.8 datagrams a second when calm, under the stop and with exempt inverters alike.

## Wrong guesses, and what was left out

- **That bands kept an exempt inverter's gateway busy.** Every one of its frames was a renewal. Its rule reads only its own power, so the compiler gave it a second scope, whose frames were empty. A piece rides only in a scope of one site, since in a wider one its lease would age with the whole grid's readings.
  Putting both scopes on one beat, so that they share a datagram, would have left the answers and mirrors doubled. It was not built.
- **Open bands under a long lease.** A lift writes the last computed value at once, and there that could be half a lease old. The output would have to keep its bound until younger readings came, which delays every lift. So an override saves nothing there.
- **Merging equal moments on the way up.** The parent's answer names a child's moments by their places, and two that send the same may differ in what stays at the child.
- **Promising a slow meter's frame 25 ms later,** so that the host's call does not cross it. A fifth of the homes' frames were replies to calls, but this saved under 1%, and is not in.

## The three other programs

Each is simulated for a minute on 60 controllers, 400 inverters and 40 feeders, with the seeds 8301, 8302 and 8303, as [the benchmarks](../benches/README.md#any-program) say. No promise was broken. The merit order and the signal were run before the last change of the table, which is for slow meters.

| | within 1 s, % | p99, ms | in fail-safe, % | a gateway, B/s |
| --- | --- | --- | --- | --- |
| `homes`, `d9c0dde5` | 99.93; 99.81; 99.87 | 889; 922; 949 | 0.14; 0.09; 0.18 | 1,091; 1,103; 1,138 |
| just before these changes | 100; 99.96; 99.68 | 240; 305; 476 | 0.12; 0.09; 0.15 | 1,097; 1,112; 1,136 |
| with all but the last | 100; 100; 100 | 186; 185; 207 | 0.11; 0.06; 0.14 | 1,014; 1,025; 1,041 |
| now | 99.78; 100; 100 | 173; 188; 422 | 0.10; 0.06; 0.15 | 895; 908; 924 |
| `merit-order`, `d9c0dde5` | 99.53; 99.06; 97.24 | 847; 957; 1,069 | 0; 0.09; 0.36 | 857; 716; 1,041 |
| now | 98.14; 98.59; 97.92 | 1,251; 1,070; 1,248 | 0; 0.08; 0.18 | 865; 727; 1,055 |
| `one-signal`, `d9c0dde5` | 96.23; 100; 100 | 1,112; 874; 821 | 0; 39.0; 0 | 2,289; 2,116; 2,144 |
| now | 96.23; 100; 100 | 1,255; 911; 916 | 0; 38.8; 0 | 2,277; 2,123; 2,137 |

On the first seed the merit order and the signal have just the same figures with and without these changes.

### What stands in the way

- **The homes' slow timers** are within 7 s of a gateway's start. For that long another gateway may have a later sample of its meter, so a frame is dated by its sample, and a timer over a sum waits for the next. The one miss is such a case, in which a neighbour's next frame was also late.
- **The homes' fail-safe** is in the restarts. A neighbour's hole in the past hides a sum from a timer that has ended, which is then missing for its 2 s, as the language says.
- **The homes' bytes.** With meters out of phase the oldest reading is always nearly a second old, so a host renews each answer four times a second. Those were two thirds of all notes to and from gateways.
- **The merit order's misses** are mostly readings that come while a deploy spreads, and must be answered under it. On harsh links that takes 1.3 to 1.7 s from the save, as under `d9c0dde5`.
- **The signal's miss** is one gateway of 116, which had one step 0.5 s after the others. Why was not traced. Its 39% of fail-safe was not traced either, and is as under `d9c0dde5`. Its bytes are renewals: on cellular, a tree of three levels beats every 200 ms, and each frame goes to two hosts.
