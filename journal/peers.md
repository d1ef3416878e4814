# The peers, and how fair they are

A peer that is easy to beat shows nothing. These are the choices made for each, and whom each favours. All figures are from
single runs of 100 controllers and 3,800 inverters, on seed 7, with 20 s of work, on a shared machine at a load of 70 to 250.
Trust the bytes, and not the tails of real runs.

## Central

Forwarders, `nats-server` 2.9 with mutual TLS 1.3, and one differential-dataflow process beside it.

- A batch is a site's fresh readings in a fixed order: no names, and no limit if it equals the rating.
- A voltage that crosses its limit goes at once, so reaction does not wait for the batch.
- An area's forwarders send together, and a feeder is evaluated when all its sites have reported. Evaluating on each batch
  would rewrite all of a feeder's setpoints once for each of its sites; that was not built.
- Only changed setpoints come back. One expiry renews the rest. Leases and reading ages are Poletop's.
- Areas are dealt out over 8 dataflow threads, which have nothing to exchange.

The batch interval (`poletop-peers central healthy.toml --batch-ms N`, and `clouds.toml`; a development build):

| ms | reaction p50 | MB in all | centre, kB/s | clouds: bus-seconds over | kWh |
| --- | --- | --- | --- | --- | --- |
| 100 | 60 (void) | 14.2 | 505 | 53 (void) | 128.5 |
| 200 | 56 | 7.6 | 271 | 37 | 128.7 |
| 400 | 59 (void) | 4.1 | 146 | 41 | 127.6 |

The void runs had a late plant. 200 ms is the default, since that is how often devices report: 100 sends each reading twice,
and 400 drops every second one. But **400 is a real choice**: it halves the bytes for about 1% of the energy, and then Central
sends as little in all as Poletop does. The goal of half its bytes holds, if at all, only at the same rate of control.

`benches/run --size 100 --seed 7 --seconds 20 --with tree central healthy held churn`:

| | Poletop | Central |
| --- | --- | --- |
| reaction p50, p99, ms | 50, 61 | 62, 86 (in two other runs 55, 85 and 56, 72) |
| busiest node, kB/s | 46.5 | 272 |
| median pole, kB/s | 1.95 | 2.18 |
| MB in all | 4.42 | 7.66 |
| churn against held | 1.04 | 1.73 |

So Poletop sent 58% of Central's bytes here, not half. All of Central's 3,800 setpoints equal the reference's in the closing
freeze. It leaves no traces, so its setpoints in between are checked only for order and duplicates. With the centre killed for
4 s (`sunrise.toml --centre-down 3 7`), 150 inverters spent 430 inverter-seconds in fail-safe, and then recovered.

**In Central's favour:** in these runs it had no packet loss, since a TCP proxy cannot drop a packet. [The proxy now imitates loss](measuring-a-bad-day.md#central). A segment that meets a
cut is tried again every 200 ms with no backing off. It has no operator, no saved state and no changes of program.

**Against it:** its packets pass through a proxy and a broker on a busy machine. Its headers and acknowledgements are modelled
(52 bytes a segment; a bare acknowledgement unless data goes back within 40 ms), not captured. Forwarders have no standbys, so
one that fails takes its feeder to fail-safe: in `faults-scattered`, 41 of 59 fault-hit episodes went unanswered (a void run).
Central could be given standbys too, so that figure is about standbys and not about being central.

## Ideal: control quality

`poletop-peers ideal` joins Central's forwarders and centre with no delay. At first a crossing was answered with powers up to
200 ms old, as in Central; taking the whole feeder's latest readings moved `clouds` only from 9.4 to 9.56 bus-seconds.

Poletop's energy is within 0.3% of it. **Its bus-seconds over the limit are 1.7 to 2.5 times the ideal's, and the target is
1.5** (three grids of 30 and 100 controllers). The cause is the links: simulated with no delay or loss it has 8.2, against 21.8
on standard links. The program acts only once a bus is over, so each millisecond of the two hops is spent over the limit.
[control-quality.md](control-quality.md) has what was tried.

## Textbook localization: an imitation

Our own, in simulation, on the same plant and link model. Each inserted or retracted row is a packet of 44 bytes, and each
aggregate is computed whole at the feeder's head. Taking aggregates for every row would rewrite 800 setpoints 4,000 times a
second, so it takes them every 200 ms and when `over` changes. Resends are free of acknowledgements, and nothing is encrypted.

`benches/run --sim --size 100 --seed 7 --seconds 20 --with tree textbook healthy held churn reordered-churn kills-scattered`:

| | Poletop | imitation |
| --- | --- | --- |
| **Fan-in:** messages a second into the busiest | 206 | 7,710 |
| MB in all, `healthy` | 4.2 | 40.6 |
| reaction p99, ms | 56 | 313 |
| **Churn:** bytes against `held` | 1.08 | 2.3 |
| phantom setpoints, `reordered-churn` | 0 | 110,872 of 343,718 |
| setpoints that went back in time | | 10,045 |
| **Mass reboots:** wrong at the end of `kills-scattered` | 0 of 3,800 | 558 of 3,800 |
| inverter-seconds in fail-safe | 0 | 1,343 |

- A phantom here comes from a total that held an inverter's old and new rows together. Jitter is enough for that (15% in
  `healthy`). Links that kept order would prevent it, at the cost of stalling behind each loss; that was not built.
- Churn multiplied the traffic by 2.3, not by ten. Noisy readings already replace every row five times a second.
- After a reboot nobody retracts a controller's old rows, so they count for ever. Rows that expire would mend that, and the
  imitation has none. It showed no double actuation, because it takes its versions from the device as Poletop does.
- A wrong guess: that old rows always show. A first test rebooted one pole and found every setpoint right. The feeder had
  settled under its limit, where the total is not used.

## Timing a step in `thermal` and `backstop`

"The last setpoint that a step changes" is clear only when the sun falls, so that no limit binds: 679 ms for `thermal` and
943 ms for `backstop`, in simulation, with up to 200 ms of waiting for the reading. When it rises, limits feed back into the
readings, and setpoints were still moving 4 s later. `benches/analysis steps` gives both, and when the last device first moved.
[control-quality.md](control-quality.md) times single readings, in an open loop.

## Central on field links

The peers have a gateway of their own for each bus, which runs inside the plant on the same device links as Poletop's. It sends
each round of samples at once, and twice when its voltage crosses the limit. A first cut goes down twice too. Limits that have not
changed are renewed every second round. With `--straight` gateways send to the centre itself, with no pole and no broker.

`benches/run --size N --seed 7 --seconds 12 --with tree central central-straight SCENARIO`, single runs on a busy machine:

| reaction p99, ms | Poletop | Central, through poles | Central, straight |
| --- | --- | --- | --- |
| `field`, 60 controllers | 106 | 119 | 60 |
| `cellular`, 40 controllers | 177 | 307 | 154 |

Poletop's `field` figure is from `poletop run` on the same file, after [a fix to the plant](plant-with-gateways.md).
**Sending straight wins on reaction**, since it has two hops where Poletop has up to four, and it has no poles to fail.

**In Central's favour:** its clocks are taken to be synchronised. Its datagrams are padded for a header and a tag, but nothing is
encrypted and there are no handshakes. Its gateways never fail. The link from a pole to the centre still loses nothing. A gateway's link
to a far centre is taken to be as good as its link to the nearest pole.

**Against it:** its gateways report every 200 ms even when all is calm. It could be given thresholds as Poletop's are, so its bytes on
a calm grid say nothing about being central.
