# Looking inside a running cluster

An operator wants any view's rows, and the reason for a setpoint. Neither may slow control, or cost anything while nobody
looks. The choices were reasoned; only the costs at the end were measured.

## Where a view is evaluated

- **Ask the sites for their rows.** Not built. Most views exist nowhere as a whole: the compiler leaves partial sums at
  each node and drops what no setpoint needs. It could not run a shadow program either.
- **Gather readings, and run the reference at the keeper.** Kept. One mechanism serves every relation and the shadow, and
  a controller only copies out what it has. The price is that watching one feeder's row of a view reads the whole grid.

Questions go through each area's depot, which already has connections to its poles. Asking directly would put a handshake
for every pole on the control thread of the keeper's board, and 1,000 of those had already made a first deploy take 14 s.

## An exact `why`

The latest readings are not those behind a setpoint, so an explanation from them would be off in the last digits, and
could name another rule. Instead the scope's sites capture their choices and answers for 3 s. The keeper takes a setpoint
that was served, and pulls only the steps behind it, one level at a time. Sending whole captures was not built: a root with
49 children makes 245 choices a second, and one is wanted. On the village, with 20 to 30 ms links, `why` took 0.72 and
0.85 s, and 0.32 s with the capture already running.

The comparison with the reference caught a bug on the first run of the tests, in the capture itself. It kept the latest
setpoint served to each output, and during a rollout gave the old plan's in answer to a question about the new. It is now
kept by plan too.

## What it costs

    poletop generate lakeshore --controllers 150 --seed 3 --out g
    python3 benches/scenarios --grid g --seed 3 --out . --seconds 25 healthy
    benches/viewers healthy.toml peak 0 1 20

Each viewer reads a view over all 5,700 inverters and 1,500 buses twice a second. One run each, of a dev build, on a shared
machine at a load of 40 to 110, so differences of 20 ms at p99 are noise.

| version | viewers | MB between controllers | busiest pole, kB/s | busiest CPU, share of a core | reaction p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| first | 0 | 8.7 | 3.3 | 0.08 | 50 / 67 |
| first | 1 | 40.8 | 63.7 | 0.14 | 50 / 81 |
| first | 20 | 38.9 | 60.5 | 0.15 | 49 / 61 (void) |
| kept | 0 | 8.4 | 3.3 | 0.07 | 50 / 66 |
| kept | 1 | 24.8 | 10.2 | 0.15 | 50 / 64 |
| kept | 20 | 25.6 | 11.2 | 0.16 | 49 / 57 |

Twenty viewers cost the same as one. My wrong guess was that a survey is some 600 bytes. One pole here has 800 inverters, and
a single viewer made it send twice what a poor link carries. Surveys are now deflated, and a pole is asked only as often as
8 kB/s allows. Peeks for a shadow program have no such budget yet.

The void run broke the promise of convergence 290 times, with the plant 47 ms late at p99. Its record was not kept, so I do
not know whether the busy machine or the viewers caused that. The other five runs broke nothing. Looking at a grid of 1,000
controllers or more has not been measured.
