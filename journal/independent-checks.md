# Six independent checks, and the one that replaced them

Six checkers were written for the first design, each by someone who knew only the brief, the documents and the binary. Together they were about
11,000 lines, and the tests ran none. Their code, their lists of promises and every result are at commit `88b231a`:

    git show 88b231a:checks/independent/sixth/result.md

## What they found

On the last commit that each was run on, the second to the sixth found none of the four promises broken. What they found on the way is below.
All of it concerns the first design, in which a host *held* a site and a standby *took it over*.

### The first

Run on `910977f`, and **failed**. Two grid deploys 2.7 s apart, with no fault, left 683 of 1,380 inverters wrong 5 s into a lull, and they settled only
after 28.6 s. A one-way partition of one pole caused a fail-safe although its standby was alive. Seven queued saves took 29.6 s at full size.

### The second

On `72a6349`, a deploy that moved a bus, followed by one that swapped it with another, left inverters unwritten for about 4 s in 5 of 30 seeds.
The project's own checks passed it. On `731c84c` that was gone, and the promises held in 21 real runs and 136 simulations. Four simulations missed the 1 s deadline, by up to 302 ms.

### The third

On `6ceee7e` no promise was broken in 65 million setpoints, but 27 of 61,552 reactions took over 1 s. Eleven were in one rollout at full load. A standby could take a
site without having its slice, which took up to 2.52 s. A split area left a feeder in fail-safe until it healed. [takeovers.md](takeovers.md) has what was done.

### The fourth

On `33df6ca`, 17 of 14,650 reactions missed the deadline, which led to [held-back-packets.md](held-back-packets.md). On `ed7e7ad` none of 3,559 did. In two void runs, on a machine
short of CPU, a new grid model caused late reactions and fail-safes: see [deploy-burst.md](deploy-burst.md).

### The fifth

It timed takeovers as well as reactions. On `ca20edf` one took 1.67 s on standard links, and 18 leases lapsed. On `6ae3fd3` none of 19,358 reactions took over 1 s, but five takeovers
after a partition did. It also saw controllers that were cut off take sites from sound poles: see [one-way-cuts.md](one-way-cuts.md).

### The sixth

On `7a300ed` an output that a deploy had dropped was still driven 4.5 s later, because a takeover started the old plan's time again: see [slices.md](slices.md). On `6ae3fd3` all six runs passed,
with 31.6 million writes and 22,137 reactions, of which the slowest took 667 ms. None of 1,765 saves in 30 rounds of power cuts was lost.

## What they taught

- **A program whose setpoints name their inputs** lets a stranger check freshness and mixing with no traces.
- **Forge records, to show that a check can fail.** Most of the six had to correct a mistake of their own.
- **Deploys of grid models in close succession, and one-way partitions,** found most of the faults. Plain kills found few.
- **A checker that the tests do not run goes stale.** They knew of holders, fences and the TCP device link, and the second design has none of those.

## What replaced them

[`testbed/checks/black-box`](../testbed/checks/black-box/README.md) keeps the first two ideas. The old checkers mostly read records that the project's own plant had made.
This one brings its own equipment, so it trusts less, and it is the only check that drives the gateway's socket through faults.

Its first run failed. A setpoint of 110309531093.013 reached the equipment as 110309531093.01299, because the count of millionths was rounded to a float and then divided.
No test had sent so large a number through a driver. We corrected the conversion and left the checker as it was.

Each of its seven checks has failed on real processes. With `--lose-every-disk` it reports wrong cases of `lost_save`, `order`, `convergence`, `mixed_revision` and `failsafe`.
For the other two we built a binary with a `LEASE` of 2,100 ms, whose gateways write again where they should renew. It had 1,287 wrong cases of `stale` and 183 of `duplicate`, and no others.
The sound binary passes in 55 s, and did so when pinned to two cores of a busy machine.

The old schedules were about sixty functions, many of them alike. They are now sixteen files in `testbed/checks/scenarios`:

| file | from (checker: schedule) |
| --- | --- |
| `changes` | 1, 2: `calm`; 3: `changes`, `clocks` |
| `grids-in-a-row` | 1: `twice`; 2: `swap`, `moves` |
| `reboots` | 1: `kills`; 2: `reboots`; 1, 3 to 6: `storm` |
| `flapping` | 1: `pauses`; 3: `flapping`; the stutter of 6 |
| `neighbours` | 3: `singles`, `neighbours`, `standbys` |
| `partitions` | 1, 4: `cuts`; 2: `splits`; 3: `substations` |
| `leaders` | 1: `desk`; 2: `leaders`; 1, 3 to 6: `keepers` |
| `no-keepers` | 2: `stranded`; 3: `no_keepers` |
| `blackout` | 1, 2, 3, 6: `blackout`; 3: `power_cuts` |
| `sleepers` | 3: `sleepers` |
| `rollout` | 1: `regrid`, `swap`; 3: `rollout`; 4: `changes`; 5: `deploys`; 6: `remodel` |
| `churn` | 1, 3, 4: `churn`; 5: `reorder` |
| `bad-links` | 1: `links`; 3: `bad_links`; 4: `harsh` |
| `silence` | 3: `silence`, `lossy_devices` |
| `full-disks` | 3: `full_disks` |
| `one-scope` | 3: `wide`; 4: `districts` |

Those that drew anything at any time (`mixed`, `chaos`, `medley`) are what `poletop search` does.

**What was lost.** The old schedules drew their victims at random, on up to 1,000 controllers in many areas. The new ones are fixed, on the village's twelve, and are judged by the project's own
checks. Only the black-box check times a deadline. For size, `benches/run` has `faults-scattered`, `deploy-amid-reboots`, `keepers-down` and others.

## A check of the second round

Someone without the source wrote a new check from the brief, the documents and the binaries. It has its own equipment on real gateways, its own lossy relay, programs with states, timers and
grid-wide sums, and a stolen pole and gateway. Each of its 31 checks catches a doctored record. It is not in this repository, so these figures cannot be repeated from here. These runs are of `3e563d6`:

| controllers | faults | cases of promises 1, 2, 3 and 4 | verdict |
| --- | --- | --- | --- |
| 100 | 113 | 49,040; 8.3 million; 171; 4.3 million | Every check passed. |
| 300 | 201 | 147,162; 22.9 million; 162; 12.3 million | **Void:** its relay ran over 1 s late. The four promises held, but deploys caused 43,788 fail-safes. |
| 1,000 | 556 | 491,423; 87.6 million; 100; 47.1 million | **Void:** the machine's load reached 1,445. Convergence failed in 515 cases, and lapses came up to 0.5 s late. Nothing was stale, lost or out of order. |

So **there is no valid run at full load.** The rig saturated, but our traffic helps it to: in an earlier run, a starved relay carried nearly three times the packets.

In both void runs a client of the socket saw lapses of versions that it had never been sent, since the value had expired first. [driver-socket.md](../docs/driver-socket.md) now says so. At 1,000 it also saw
the value in force written again 41 times. In the one case that we read, the version between the two had been skipped. In the valid run, some curtailments took 3.2 s by the check's own measure while controllers failed. That was not traced.

## Benchmarks that answered one question

These were deleted too, and are at `88b231a`. The entries that cite them have their results.

| | |
| --- | --- |
| `benches/held-back` | [held-back-packets.md](held-back-packets.md), [one-way-cuts.md](one-way-cuts.md) |
| `benches/trade-offs` | [trade-offs.md](trade-offs.md) |
| `benches/loops` | [settling.md](settling.md) |
| The examples `number_options`, `load_time` and `relay_load` | [numbers.md](numbers.md), [diagnostics.md](diagnostics.md), [runner.md](runner.md) |
