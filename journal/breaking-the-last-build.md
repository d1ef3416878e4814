# Breaking the last build

Nobody but their authors had tried `enrol`, `rotate`, DNP3 over TLS or the bad day, and twins had met no outside tester on over 18 controllers. A tester, which is a model and wrote none of the code,
brought [the list of promises](../testbed/checks/outside/promises.md) up to date and played them with [the outside check](../testbed/checks/outside/README.md). It read code only to explain a find.

## The method

Overrides, schedules and keys could have had more short cases of their own, on a dozen idle nodes. They went into the large rig instead. With `--dispatch`, operators give overrides,
stops and schedules throughout every episode, so each old fault meets them under load. Each bound and each row is used once, so every write shows which were behind it.

Forty controllers bring about 100 gateways and 700 devices, each node a process. Runs had four cores, of which the hypervisor took up to a fifth.
**Until 0d0cfcaa two or three runs shared those,** and some saturated them.

`--doctor` caught a lie in each new row. It missed one for P83 on a record with no deploy, and caught it on another that had some.

## The finds

| | what happened | shown by | now |
| --- | --- | --- | --- |
| 1 | In JSON, `stop`, `override` and `lift` give the revision before their own. | P3 of `run --dispatch` | That is [the design](overrides.md), which no user document stated. |
| 2 | Over TLS, a DNP3 master's own listed certificate could sign others, and those were obeyed. | `saving_tls` | Fixed, and played again. |
| 3 | DNP3 noted no event while a master was disconnected, so it saw only the last value. | `saving_tls` | Fixed, and played again. |
| 4 | A gateway that got its new key after a forced `retire` took no assignment or schedule for 14 s. Its feeder failed safe, and it computed from rows that had been replaced. | `old_keys_stay`, 2 runs of 2 | Fixed, and played again. |
| 5 | A stop that was passed on with no leader, lifted, and then repeated by its id stopped nothing, as is right. But the history ended with it. | `override_unsaved` | 8d7cace9 answers it. |
| 6 | With the first cure for [the cut that is made again](breaking-twins.md#the-finds), a late plan could still make it, on saturated cores. | Seed 3104 | **Rarer, but open:** after 1db82fae three runs had 1, 1 and 12, amid deploys on cores that reached 100%. |

## The runs

Links are direct unless stated. All but `basic` and seeds 3104 and 4516 had `--dispatch`. A *re-cut* is a release that was undone on older readings.
"Candidate" is the first cure for that, on the code of d2a49038.

| build | schedule, seed | controllers | re-cuts | what else broke |
| --- | --- | --- | --- | --- |
| d2a49038 | `basic`, 4502 | 48 | 1,281 of 47,703 | P2 once, P5, P9, P10, P37, P45 and P83, all amid deploys. Three runs had saturated the cores. |
| | `healthy`, 4501 | 15 | 0 | Find 1. |
| | `keys`, 4503 | 40 | 83 of 28,014 | Find 4. On saturated cores, 63 outputs failed safe for about 0.3 s as keys were taken up. |
| | `keys`, 4514, standard links | 18 | 47 of 9,452 | Find 4. |
| | `upgraded` from ca7f9eb1, 4505 | 40 | 46 of 17,358 | |
| | `day`, 4507 | 40 | 11 of 13,191 | |
| | Nine episodes of crashes and keepers' faults, 4509 | 40 | 0 | |
| | `three`, 4511 | 18 | 3 of 8,060 | |
| | `wild`, 4513 | 40 | 1 of 10,012 | |
| | `partitions,program_deploys`, 3104 | 18 | 25 of 1,915 | |
| candidate | The same | 18 | 6 of 3,665 | P5, P9, P10, P37, P45 and P83, with the cores 98% busy. |
| | `returns,healthy,three_percent_reboot`, 4516, standard links | 18 | 0 | |
| | `day`, 4507; `outages`, 4515; `amnesia`, 4519 | 40 | 0 | |
| | `power`, 4523 | 18 | 0 | |
| | `grid`, 4517 | 40 | 0 | **Void:** the recorder was up to 0.25 s late. Lapses were late then, and 15 values too old. |
| | `shapes`, 4521 | 18 | 0 | One cut took 1.22 s, and 71 outputs failed safe, while the cores were saturated. Two values were not the schedule's. The one that was traced came 30 ms early, which is unexplained. |
| | `known`, 4525, standard links | 15 | 0 | Only the fail-safe from a disk older than a move, which [cannot be cured](../docs/known-issues.md#what-cannot-be-cured). This equipment does not ignore it, so it undid overrides too. |
| 0d0cfcaa | `keys`, 4527 | 40 | 35 of 23,706 | |
| | `program_deploys,healthy,three_percent_reboot,buses_go_abroad`, 4528 | 40 | 75 of 15,780 | Amid deploys and facts under a grid-wide total, 33 outputs failed safe, and 20 leases were renewed late. |
| | `healthy,storm,partitions,keys_rotate`, 4529 | 64 | 0 | |
| 7961f2ca | `partitions,program_deploys`, 3104 | 18 | 0 | |
| | 4528 again | 40 | 1 of 19,130 | In 12 s of deploys, 281 outputs failed safe, 263 lapses or renewals were late, two cuts took up to 1.34 s, and 8 schedules took over 5 s. |
| | `keys`, 4527 | 40 | 1 of 25,996 | In chaos, 77 lapses or renewals were late. |
| | `day`, 4533; `upgraded`, 4535 | 40 | 0 | |
| | `absent,moves_in_chaos,chaos`, 4538, on shared cores that were 98% busy | 18 | 12 of 3,872 | 473 lapses or renewals were late, and one change. A paused gateway woke and stopped cleanly, though the rig had sent no signal. That is unexplained. |

## The last build, 6cb44e20

**By the tester's mistake the first three ran side by side,** and saturated their four cores. The others ran side by side on eight shared ones. None was void by the judge's rule, and there was no time to repeat any.

| schedule, seed | controllers | leased writes | what broke |
| --- | --- | --- | --- |
| `keys`, 4539 | 40 | 1,172,004 | As three keys were retired, 371 outputs failed safe (P89). Twenty renewals and 20 lapses were about 0.34 s late (P9, P10). |
| `day`, 4541 | 40 | 746,414 | Nothing. The slowest cut took 0.77 s. |
| `healthy,three_percent_reboot,storm,partitions,program_deploys`, 4545 | 64 | 1,328,276 | Ten outputs failed safe as poles rebooted (P19), and six amid deploys (P37). |
| `upgraded` from ca7f9eb1, 4543 | 40 | 860,225 | Nothing. |
| `partitions,program_deploys`, 3104 | 18 | 77,878 | Nothing. |
| `tour`, 4547 | 15 | 268,201 | Nothing. |

P1 to P4 held in all six, with no re-cut in 96,897 releases. But the seeds that still had re-cuts on 7961f2ca were not played, so find 6 stays open.
`keys` had cost no fail-safe on the two builds before, when it had the cores almost to itself. So load is the likely cause here, which is not shown.

## Wrong guesses of the tester

The judge was wrong in these ways, and was corrected. The table leaves those cases out.

- It did not know that `watch` has the source `override`, that keepers log a stop "as found in the field", or that a retirement signs revocations again.
- It took an override's answer for its revision (find 1). It now wants the override's own line in the history, later than every change that was known before it was sent.
- It wanted a `retire` that is stopped by an old key to exit with 1. With an `--id` that is 3, since an earlier try may have been saved. It must now be absent from the history.
- It dated a stop that had waited for a leader from its last try, and not its first.
- A stop acted on some inverters just before a deploy removed them, and was numbered after it. The judge called that unasked.
- With the readings still, an inverter that moved to another feeder and back seemed to return to an older stamp. Stamps are now compared within one feeder.

The tester also thought that four cores would carry two or three runs. They do until a deploy comes under a grid-wide total.

## Not tried

More than 64 controllers; the schedules `harsh`, `slow`, `queues`, `timers` and `overload`; the historian and the console through a rotation; and a thief who uses a retired key.
The bad day's links are only about cellular: their extra delay is fixed, and their losses come singly. Its program needs every voltage, so the feeders of dark and stalled gateways are not timed.
