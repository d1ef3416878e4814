# Breaking the fixes of W1 to W25

In the second round about half of the new bugs came from fixes. So each fix of the third was attacked by a tester who wrote none of them, with
other inputs of its kind, on real processes. The cases were written from the table's "what should" and the documents, most before the fix existed, and
are kept as [`bad-luck`](../testbed/checks/outside/README.md#bad-luck). The judge is what the equipment and the operators saw.

Those who made the fixes could run the cases while they worked, and did. So a case that passes shows less than one that nobody had seen. Those of
find 6, of restores and of answered alarms were written after the fix. The tester read the fixes of W1, W2 and W12 before the last attacks on them.

## Each row

The commit is the one that was attacked. Every case was run once there, unless it says otherwise. "Fails before" means that the case shows the bug on ca7f9eb1.

| row | commit | what was tried | what happened |
| --- | --- | --- | --- |
| W1 | d55e13b1 | The need came by a grid, a program, a rollback, a timer and the end of a timed fact. The gateway was never started, dead, paused, cut off each way, without equipment, restarting, blinking or without hosts. Facts came every 0.4 to 7 s. A site computed but heard no keeper. Fourteen troubles on the device's own path. Leased outputs, `hold` outputs and states. | Fails before. Held: 4.3 s at worst. **Finds 7 and 8.** |
| W1, `status` | d56a53a0 | A site whose link drops long packets. | It is `OVERDUE`. Its gateway was not heard either, so the count in `BEHIND` was [tried later](#a-second-pass). |
| W2 | d3b606e6 | Rising readings under a least, a greatest, a sum and a `hold` output, with poles cut off amid saves. In simulation, four other shapes and aggregates with cuts, pauses and kills, 2 seeds of 20 areas each. | Nothing came back. But real processes never showed the bug before either, in over 160,000 changes of value, and the simulated variations showed it once. **This is weak evidence.** |
| W3 | d56a53a0 | Eighteen glitches of models 101, 102, 103 and 701: zeros, ones, scale factors, sleep, and the highest phase alone. `nominal_v` of 400, 460 and 480 for 230. And 22 sound inverters that must still be read, such as those with no state, with a ghost phase, or in standby at a limit of 0. | Fails before. Held. |
| W4 | d56a53a0 | The high phase is B or C, split phases, no mean, and only a mean. | Fails before. Held. `lowest_pu` was [tried later](#a-second-pass). |
| W5 | d56a53a0 | Maps and both families of SunSpec: measuring each second, answering in 300 ms before or after the read, unevenly, and too slowly. Each lease against the true time of its measurement. Then steps of voltage, with poles killed and facts saved. | Fails before. Steady, never dated late, and named when too slow. **Find 6.** |
| W6 | d55e13b1 | Reboots in silence, by hanging up, unnoticed, on a serial line, with no inputs, in fail-safe, and with settings that load late. Outputs that are moved, dropped or declared `hold` must not be refreshed. | Fails before. Held: 3.8 s on a serial line, and 9.1 s when unnoticed. |
| W7 | 1c5d1e64 | `take min` and `take max`, tagged before or during a silent sensor, a fault, a dead or cut-off neighbour, a SIGTERM, a crash and a start with no host. | Fails before. Held. |
| W8 | d3b606e6 | Rollbacks and promotions. A fact that is renamed, unread, read in vain, widened, or made a table or a view. A tag put while the question is open. | Fails before. Held. |
| W9 | d3b606e6 | A deploy, a rollback and a promotion at the prompt, each against three rivals and a fact. | Held. The command line already did before. The console's draft was [tried later](#a-second-pass). |
| W10 | d3b606e6 | Eight stories of layers, files of timed rows, a blackout of the keepers with one disk lost, and SCADA commands that repeat. | Fails before. Held. |
| W11 | d56a53a0 | Spells of 1.7 and 5 s under `for 2 s`, with late answers, hiccups, a paused gateway, a serial line and one measurement a second. | Fails before. Never early. |
| W12 | d3b606e6 | A moved latch is reset, and then dropped, renamed, removed, moved back or moved on. Its gateway runs, restarts, crashes twice or loses its disk. | **Find 1**, before the fix. Held after. |
| W13 | 1c5d1e64 | Nineteen swapped, reversed and integer encodings, and ten sound numbers, over Modbus. | Fails before. Held. IEC 104 was [tried later](#a-second-pass). |
| W14 | d55e13b1 | A switch that reads 0 on models 123 and 704, and one that is ignored. Leftover delays that return at a reboot. A rule that steps from `limit_kw` with a fail-safe of full power. | Fails before. Held. |
| W15 | 40f24c71 | Twenty substations, each against a step of load in OpenDSS. No processes are involved. | Impedances within 1% in 18, and the other two warn. **Find 4.** |
| W16 | 1c5d1e64 | About fifty names of files and columns, and forms of CSV. No processes are involved. | **Find 2.** Named or refused at 40f24c71, but for a file with no extension. |
| W17 | d56a53a0 | Two operators acknowledge each of 120 alarms together, and the historian is killed. | All 240 notes are in the log. The console's pages, its "why" and its counts were [tried later](#a-second-pass). |
| W18 | d55e13b1 | One write a second, told or not, on 123 and 704. Inverters that round and show a write late, or measure seldom. | 9 s or more at full power before, and 4 s at most after. |
| W19 | 40f24c71 | Twelve removals: the map deleted, the device away, a second crash, a new address or register, no keeper, and released to another gateway. | Fails before. Held. |
| W20 | d56a53a0 | Silences of 9 to 10 s on TCP and serial lines. Repeated, late, stray, trailing and foreign answers. | Fails before. Held. |
| W21 | d56a53a0 | The gateway dies as the command arrives, with the same, an old or an empty disk, with and without a blackout. Full disks. Nine ways to answer the alarm, such as twice at once, or while the gateway is down. | Fails before. Never twice unasked, and each withheld one was named. |
| W22 | d56a53a0 | A move by letting go, by release and after a full disk, to the same switch or another. | Held. |
| W23 | d56a53a0 | A threshold raised by a put, a deploy, an expiry and across a cut. A bus set apart. Lowered, put again, and beside other facts. | Fails before. Held, and no timer was starved. |
| W24 | 7270bc68 | Keepers that run, are lost, or are lost twice, with the field on or off, and after a revocation. Damaged backups. | Held. |
| W25 | 40f24c71, d3b606e6, 7270bc68 | From ca7f9eb1: at once, rolling both ways, with a disk lost, killed 25 times, with 1,108 records, and back and forth. From 88f3375: three of those. | **Finds 3 and 5.** Held after them. From 88f3375 a standing `hold` command was sent once more, as the upgrade steps say. The stores of 88b231a were [tried later](#a-second-pass). |

## The finds

| | what happened | from a fix? | now |
| --- | --- | --- | --- |
| 1 | A moved latch was reset, and came back tripped when its new gateway lost its disk. | No | Fixed |
| 2 | A file of tags with no header lost its tag. `cap.csv.csv`, `cap (1).csv` and columns such as `sunspec_ip` were ignored in silence. With semicolons, `1.000` was read as 1. | The last | Fixed |
| 3 | Going back to ca7f9eb1 wrote over a gateway's state, and lifted a tripped latch. | Yes | Fixed |
| 4 | A station service transformer on the 115 kV bus still got a rooftop there. | No | No rooftop goes there, and it warns. |
| 5 | Going back, saving there and upgrading again dropped an acknowledged change with one line in a log, and used its revision again. | Yes | It is set aside, with an alarm and a line in `history`. |
| 6 | An inverter that answers in 300 ms stayed at full power for up to 3.2 s into an over-voltage, which is 1.2 s past its lease. The cut waited behind measurements and a read-back. | Yes | Fixed: 1.5 s at worst in 42 steps. |
| 7 | With a fact every 0.45 s, and dead gateways on other feeders of its poles, a healthy feeder failed safe for about 1.7 s. That was in 4 runs of 8, against none of 5 on ca7f9eb1, which was 5.2 s behind instead. | Yes | Open, and a known issue. `saved_stream` shows it. |
| 8 | With optional inputs, a site that heard no keeper was done without after 3.5 s, though the old plan still heard its gateway. | No | Fixed |

On 10b81612, after the last fixes, these were played again and held: five cases of W1, the slow devices of W5, W11 on SunSpec, W12 with a lost disk, the noisy lines of W20, and all of W21 and W22.
So did W10 across a blackout, a new case that deletes rows which have come to share a key, and W2 amid partial cuts and restarts.

## A second pass

What the first pass had not reached was played on b6705465, once each, with seven or eight controllers. The scripts stood on `bad-luck`'s bench, and are not in the
repository. None was run on a build from before the fixes, so a case that held is not known to fail without them. The tester had read the console's code and that of the count.

| row | what was tried | what happened |
| --- | --- | --- |
| W25 | Stores that 88b231a and 88f3375 wrote, six ways each: all killed, 1,179 records and 20 killed starts, the leader's disk lost, a keeper that was behind, a moved seat, and a rolling upgrade. Each had two models, a rollback, a shadow, timed, deleted and shelved facts, and revocations. | All twelve held. Every field of the history was the same, and a new gateway's devices got the saved limits. A lifetime of 35 s ended within 0.1 s of its time. The old shadow could be promoted, and the first program and model brought back. |
| W1, `status` | 45 devices with two outputs each, on three gateways. A dead gateway is needed, long packets to gateways or poles are dropped, half of all are, a disk is full, or a pole is paused. Each count was set against what the devices held from 0.6 s before the question to its answer. | 270 of 272 answers agreed, and 180 had a `BEHIND` line. The other two said 7 for 45, while they named the gateways of the other 38 as silent. The documents say that those are not counted. |
| W13 | IEC 104, as raw frames: 11 sound numbers, and 41 swapped, reversed, integer, tiny or huge ones at each of two points. And 23 wrong types, causes, addresses and selections. | Held. With a range of ±1e30 three of the 41 were saved, each as the float that its bytes spell. Only a range can catch those. |
| W4 | `lowest_pu` of 30 inverters: each phase low, one that sags as far as 0 or is low from the start, unwired terminals, means, and voltages between lines. The alarm and the history, with and without that column in the program. | **Finds 9 and 10.** After their fix 28 were right, and so were the alarms and the console. For the other two, see "Left open". |
| W9 | In Chromium, twelve stories of rivals: a deploy, a rollback or a model, before the first key or while the question is open, after a new base, from a second tab, and against a rollback and a promotion. | Ten were refused, and a fact refused nothing. Two gave **find 11**. |
| W17 | In Chromium: two consoles acknowledge 152 alarms together, and the log is paged. An open "why" while ceilings are put, covered and end, and with late answers. Nine cuts of the leader on standard links, two ways or one. | Held. All 304 notes were there, and 456 events with no gap. None of 653 looks showed a false fail-safe: 68 showed a dash. A true one was shown. |

| | what happened | from a fix? | now |
| --- | --- | --- | --- |
| 9 | The alarm for low voltage, the history and the console read only `pu`, which had become the highest phase. So one low phase was not seen. This was found by reading, and never played before its fix. | Yes | Fixed |
| 10 | An unwired terminal that shows 0.3 V would have made `lowest_pu` 0.001. This too was found by reading. | Yes | Fixed |
| 11 | When another deploy replaces the text in the console's editor, Ctrl+Z undoes that. The older text is then a draft that is based on the *new* revision, so it is saved with no notice, and undoes the other deploy. Only the preview's diff shows it. It also happens after "Discard draft". | No | Fixed, with a test in the browser. The tester did not play it again. |

`saved_stream` was played once more there, on a quiet machine, and held. Find 7 showed in half of the runs, so one run says little.

**Not reached:** the gateways' and historian's files of 88f3375 in these upgrades, five keepers, going back to either build, IEC 104 from a library's master, and the pages of the console's history of changes.

## Left open

- A phase that is under 0.1 pu from its gateway's start is taken for an unwired terminal, even on a three-phase inverter. With 1, 0.09 and 1 pu, `lowest_pu` is 1. That is the price of the fix of find 10.
- At a change of plan a limit went 7.43, 10, 7.65 and 10 within 140 ms, on ca7f9eb1. The third was on older readings, but is no value that the device had had. [W2's entry](bugs/w02-setpoint-came-back-when-hosts-swapped.md) says why the fix does not cover that.
- An inverter that measures once a second *and* is on a line of 9,600 baud failed safe about once a minute. W5 promises each of those alone.

## Three judges for the outside check

`judge/changes.py` asks of every schedule that a saved change is in force within 5 s, that no stamped value returns, and that no cut is lifted on older readings. The schedule `absent` is for them.
On ca7f9eb1 it broke the first in 6,681 of 61,157 cases, while every older row was kept. On 40f24c71, with another seed, none of 46,847 was broken. Each judge catches its doctored record.
The other two have never caught a real fault.

Twelve older episodes were played on d56a53a0 with 15 controllers, and kept every row. So did 60 of the 90 scripts of earlier bugs: those of gateways on 40f24c71, and those of keepers, operations and the control room on d56a53a0.

## Wrong guesses of the tester

- The first judge of returns allowed one curtailment for each over-voltage. It found the limit of 7.65 above, which the promise does not forbid, so it now judges only a return to the rating.
- The case of reboots first allowed 3 s, a figure that nothing promises, and a serial line took 3.1 and 3.8. It now allows promise 1's 5 s.
- The case of timers first wanted a timer to end though some answers took 500 ms, which the documents call too slow. There it now asks only that it is not early.
- The slow meter first had its sign of life 500 registers from its values. That takes two requests, and is too slow at 300 ms by any order. They are now 100 apart.
- A mock that rounded its limit acknowledged whole blocks and kept one word. Its 35 s at full power were its own fault.
