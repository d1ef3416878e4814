# A month at a long lease

**The problem.** At `lease 60 s` and `pace 2 s`, a gateway was to use 100 MB a month on cellular links, with six busy hours a day and its history. [The figure was 130](declared-ages.md#costs), with no history, from 370 while busy.

**That figure seems to be of a short run.** These are simulations of `busy` on 20 controllers and about 200 gateways, behind a NAT of 30 s. Each cell is the mean gateway's bytes a second in one run. About a third of the sun was curtailed in each.

| seed | standard links: 60 s | 120 s | 300 s | cellular, 300 s | calm, cellular, 300 s |
| --- | --- | --- | --- | --- | --- |
| 7 | 140 | 87 | 58 | 68 | 18 |
| 17711 | | | 41 | 45 | 18 |
| 17712 | | | 50 | 59 | 17 |

The first two columns are of `3069a87a`, and the others of `b5bc20b6`. The run of 60 s gives 363 MB, which is near the old figure. Most of its bytes are of the start and the first cuts, so it overstates hours of curtailing.
By the runs of 300 s a month is 65 to 79 MB without history. But their clouds are gentle, and a day of sharp ones would be nearer to the short run.

**The target is not shown to be met.** History was not measured here. [It once added](history.md#figures) 10 to 19 B/s for each gateway, which is 26 to 49 MB more.

## Where the packets go

These are the notes of the run of 120 s, some 22,000 in all.

| | up | down |
| --- | --- | --- |
| Moves and renewals, with their echoes | 6,400 | 6,300 |
| News, to and from the host in use and the standbys | 1,600 | 3,700 |
| Standbys' other answers | | 1,800 |
| Calls, tries, and younger readings | 1,600 | 800 |

Standbys send a fifth of all notes. To pace their news would save at most that, and would lose the promise that a first reaction through a failure is no slower than at 2 s. So nothing was changed.
