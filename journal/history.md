# History: summed at the gateway, explained afterwards

An engineer who tried poletop asked why a customer had been curtailed last Tuesday, and nothing could say. History had to
come without slowing control, without Parquet on a pole, and without loss in an hour's outage. [The guide](../docs/history.md)
says what it does. Only one design was built. The others below were rejected by reasoning, and were not measured.

## Where a minute is summed up

- **Poll the live view from outside.** It needs nothing at the edge, but energy from a sample each 15 s is a guess, extremes
  are missed, and any outage is a hole.
- **At a host.** A calm scope sends only what is news, so a host has not seen most samples. Any host may serve a site, so
  after a failover the minutes would be in pieces.
- **At the gateway.** Kept. It sees every sample and is the one writer, so it alone knows what was in force. It sums up every
  column without knowing what any means. It sets no timer, so the simulator's schedules are as they were.

The historian pulls, with a cursor for each gateway. A push would need acknowledgements that reach back from a disk, and
would cost a grid that has no historian. Fetching removes nothing, so every failure has the same cure: ask again. A period
is named by gateway, boot and number, and is not stored if its minute's files have it, so the cursors need not be atomic with them.

## The rule behind a past setpoint

A gateway is told a value and never a rule. Sending rules and variables down in each answer would put history on the control
path. Capturing real cuts, as the live `why` does, would keep every host capturing for ever, and lose them with the host.

So each gateway keeps the readings with which its minute ended, and the historian runs the reference on them. That needs
minutes that end together, on boards with no trusted clock: each question carries the time, and a gateway believes the least delayed.
The result is a reconstruction, and is stored beside the true setpoint, never in place of it. On a steady feeder the two were
3.122 and 3.124 kW. While limits were rising at sunset they were 5.47 and 5.34, one step of the control loop apart.
A fail-safe that was over by the end of the minute is explained by a second run, without the readings that had any gap.

`Run::explain` ran an output's rules again for each device, which is quadratic, so the reference gained `explain_all`.

## Files

One file for each table and minute, never changed. Nothing is compacted: that would be a second writer, and the only gain is
fewer files (4,320 a day). A day's totals name the files that they cover, so late data needs no invalidation. `parquet` is used
without Arrow, through one small macro.

## Figures

All are from debug builds, but for the size of the binary, on a machine with a load of 30 to 120 on 32 cores.

| `benches/historian`, 36 controllers and 1,368 inverters, calm, 180 s | none | historian | none | `--look 10m` |
| --- | --- | --- | --- | --- |
| median pole, kB/s with controllers | 0.52 | 0.61 | 0.50 | 0.60 |
| busiest pole | 0.99 | 1.53 | 0.95 | 1.24 |
| median controller, kB/s with gateways | 2.44 | 2.63 | 2.35 | 2.45 |
| median controller, % of a core | 0.17 | 0.17 | 0.15 | 0.15 |
| largest keeper, MB | 35 | 49 | 35 | 48 |

**That misses the calm pole's budget of 0.5 kB/s,** which this grid had used up before the historian began. It adds about
0.1 kB/s, and an earlier build, which sent more when calm, went from 0.95 to 1.15. The guess was that the looks for alarms would be the larger part. At the
median pole they made no difference that could be seen. Whether the rest is the pages or the QUIC connection that carries them was not found out.

- **Energy.** With a controller dead for 16 s and a gateway cut off for 15 s, the history had 4.0359 kWh and the plant 4.0362.
  `cargo test -p poletop --test run history -- --nocapture` also kills the historian and a gateway. The gateway's gap was then 1.0 to 1.1%
  of a run with only 20 s of sun, and with an estimate for that gateway the sum was within 0.4%.
- **A month of 38,000 customers** is 47 MB of totals, and a report takes 0.8 s (`cargo run -p poletop-historian --example month`).
- **`poletop-edge`** is 6.8 MB stripped, and has no Parquet.
- **Not measured:** a historian on all of Lakeshore, and reaction times with one running. The test checks every promise
  while it collects 30 times as often as usual.

## What went wrong

The first run with faults was 1.85% short. The gateway that was killed for 2 s had lost 10 s, because nothing had been fetched
from it for that long. Each round waited 2.5 s for a dead controller, and then tried a silent gateway's standbys one after
another. Now the standbys are asked together, and a controller that missed its last survey gets half a second. The round in
which a controller has only just died is still slow. The rest of the shortfall was the test's own mistake: see [test-changes.md](test-changes.md#history-through-failures).

A gateway first gave way to a late time by an eighth of the difference. One question that was held up for seconds then seems to have made it
end two short periods in one slot. It now gives way by 20 ms at most, which is still more than a crystal drifts in a minute.
