# Inspection when nobody holds a site

[Inspection](inspecting.md) used to ask a site's holder, which had the readings, the setpoints and the links to the devices.
Now any host may compute a site, and only gateways know what is in force. The choices were reasoned; only the costs were measured.

## Whom to ask

- **Read the frames that a host already has.** It costs no datagram. But in a calm scope they are over a second old, they lack
  whatever the program does not read, and a host cannot know whose answer a gateway obeyed or whether the driver wrote it.
  It would have shown what was sent as what is in force. Not built.
- **Ask the gateways, through a host.** Kept. A report names every sample that the equipment offers, so a shadow program needs
  no question of its own, except to a gateway for which the program in force has no work. The price is two datagrams for each
  gateway in each survey. They are spread 2 ms apart, and a controller is asked to survey at most 100 gateways a second.

Reports are merged gateway by gateway, and the standbys are asked whenever the first host lacks one. A gateway that has lost
its link to the first host alone is served by a standby, and must not be shown as silent.

A gateway keeps one thing for inspection while nobody looks: the last command for each output, and the name of its answer.

## Following a cut

The plan was to capture the `Trace`s that the checker uses. Those have the times of readings and not their values, so the
gateways would have had to capture too, and `why` would have woken every gateway in the scope. A part's view already holds its
gateways' frames behind reference counts. So a host copies those pointers while a capture runs, which takes one line where
a choice is sent and one where an answer is. The keeper has the plan, and decodes the frames itself.

Lanes changed what *missing* means. A reading that stops in another branch of the tree is in no cut of this setpoint, and
listing it as missing would bury the one that matters. An input is expected only if its lane is no deeper than the part at
which its branch meets the setpoint's.

A part that cannot reach its parent gives fail-safes even where the readings above are optional and the reference gives a
value. That is reported as a partition, and not as a disagreement.

## What it costs

    poletop generate lakeshore --controllers 60 --seed 3 --out g
    python3 benches/scenarios --grid g --seed 3 --out . --seconds 25 healthy
    benches/viewers healthy.toml peak 0 1 20

Each viewer reads a view over all 600 buses twice a second. Device links are local. These are single runs of a dev build on a
shared machine at a load of 35 to 70, with 93 reactions in the first and last, so p99 is only the slowest one.

| viewers | MB between controllers | busiest pole, kB/s | median controller's device traffic, kB/s | reaction p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 0 | 2.7 | 4.5 | 6.9 | 1.9 / 57 |
| 1 (void) | 13.1 | 15.2 | 60.9 | 773 / 1,047 |
| 1, again | 11.7 | 8.8 | 12.2 | 2.4 / 62 |
| 20 | 11.7 | 9.2 | 11.8 | 3.6 / 72 |

Twenty viewers cost the same as one. No run broke a promise. In the void run the plant was 1.3 s late at p99, and the grid sent
some 80,000 packets a second in place of 7,500, from the first second until the 29th. Surveys add only about 3,500, so most
of that was control. Its record was not kept, and I do not know what began it or why it lasted.

On the village with a dead gateway and 20 to 30 ms on every link, `sites` took 0.6 s and `why` 0.9 to 1.8 s.

## Limits

- `why` waits for an answer that was made wholly after it asked. Seeding the capture from a part's remembered choices would
  remove the wait, but every part would have to keep the basis of its last answers while nobody looks.
- A site with a dead gateway takes five timeouts to survey, at least 350 ms.
- Questions to gateways that have no work are not shared between viewers.

`cargo test -p poletop-inspect` runs the village's real controllers and gateways in memory, with 2% of datagrams lost.
