# Schedules

**Problem.** As facts, 288 envelopes for each of 1,000 sites were never saved: a row took 1.4 kB at a keeper, and each was compiled into a plan. The targets are 11 million rows
in force in 60 s, and one row for each of a million inverters in 30 s. [The manual](../docs/schedules.md) says what was built.

## Choices

The other ways in this table were reasoned about, and not built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Who reads the file? | The command, as a stream. It packs 500 MB of text into about 22, with spans as runs and values in the largest unit that divides them all. The leader checks it again. | The keepers. A request may have 64 MB, and they share a board with control. |
| How is it kept? | By device, merged at each save. A move then changes no saved data. | A list of saves, each dropped when it has ended. A day that is saved again every five minutes would be kept 288 times. |
| What travels? | A bundle for each site, under one seal, with a hash tree so that a gateway can check its own booklet. Booklets that a peer has are left out. | Directives, as for overrides. They never change and merge by union, and a seal for each gateway is 270,000 signatures. |
| Which is newer? | The revocations, then the save's number, then the plan's revision. A save's number is the leader's calendar in milliseconds, or one more than the last. | The revision. No slice bears a schedule's, so keepers that had lost it would use it again unwarned, and gateways would ignore their next save. |
| After a start or a move? | The permit names the booklet's digest, and an output's first answer must rest on readings from after that came. | To name an edition alone would need every site sealed again at each save. |
| Hosts' disks? | Not used. A gateway with a lost disk needs a leader for its permit anyway. | |
| When are old rows dropped? | At a save, which is the only time that anything grows, and only if the sender's calendar agrees with the leader's. | A timer at the leader. One wrong calendar would then delete tomorrow's envelopes. |
| What does a restore do? | It takes no row away, and keeps the backup's number, so gateways keep any later save. | To put the backup's in force, as with facts. Last night's backup would then replace today's envelopes. |
| Who has it? | A bit for each gateway, which hosts and depots pass up as it changes. | A headcount on demand, which takes 5 s and suits no progress bar. |

## What went wrong

These are simulated: `benches/scenarios envelopes` on 120 controllers, seed 4201, which is 1.3 million rows for 4,560 inverters, with four stops on the way. Poles have 256 kbit/s, and each row is one run.

| to a pole | packets dropped at poles' links | the slowest stop, at 99% | from the request until all have it |
| --- | --- | --- | --- |
| no schedule at all | 1,603 and 1,866 | 270 and 247 ms | |
| a site's bundle in one stream | 19,964 | 418 ms | 8.6 s |
| in pieces of 2.2 kB, each asked for | 5,917 | 278 ms | 8.8 s |
| and only one piece for each reminder while the link is queueing | 3,134 | 347 ms | 8.8 s |

No run had a fail-safe. The first two rows are of a slightly earlier edge. The simulator's streams have no 8 kB window, as real ones to poles do, so the second row overstates the harm.

- **One entry of the log held up all later ones.** With 1% loss between the keepers, 2.6 MB took 4.8 s to save, and a lift waited 2.3 s behind it. Lakeshore's day would have held up permits for most of a
  minute. A save is now logged in instalments of 1 MB, each once the last is committed, and takes effect with the last.
- **The judge first gave every save 5 s.** The largest feeder's last gateways had a day's rows 5.5 s after the save. It now adds 5 µs for each row, up to 15 s.
- `omission` took a row that had just ended for a reading that was left out, since it allows a sample its age. It now leaves schedules to their own judge.
- A file with both `6/21/2030` and `22/6/2030` was saved, each date being clear by itself. That is what a spreadsheet leaves when it has misread half a file, so it is refused.
- A stream of bundles begins with a zero, and so does an empty list of slices, which was then counted as malformed.

## With real keepers

    python3 benches/keepers 1 6 --only envelopes one-envelope stop day

**Single runs of a debug build, with five keepers, their compilers, the command and all depots on three cores of a machine whose load was over 60.** Values are random. No leader changed.

| seconds until saved; until at the depots | 38,000 inverters | 228,000 |
| --- | --- | --- |
| one row for every inverter | 0.82; 0.97 | 3.6; 6.6 |
| one row | 0.04; 0.04 | 0.08; 0.08 |
| a day of five-minute rows, 11 million | 17.5; 18.9 | not run |
| a stop, amid such a save and a deploy, until at the depots | 0.13 | 0.63 |

The way on to the gateways is the same in any area, and took up to 4.7 s for a day in the simulation above.

**Roofline.** Four followers' copies of 22 MB are 7 s of a 100 Mbit/s link, and the depots' are 2 s more. With 1% loss and a round trip of 40 ms, the simulator's streams carry about 0.6 MB/s, so such a day would take about 40 s
to save. That is the nearest that anything comes to its target. Real envelopes are smooth, and deflate.

## Faults

Of seeds 110000000 to 110000299, 14 failed, none of them by the check `schedules` or at a scheduled output. The planted bug `serving-on-an-old-booklet` is caught by seed 110000004, and `serving-before-the-overrides-come` by 70000050.
On real processes, two runs of `bad-luck schedule_random` made over 45 saves amid lost disks, moves and restores, and all 998 computed values were rows that had been saved.
