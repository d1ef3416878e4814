# The outside check

A tester who wrote none of the code ran every controller, keeper and gateway as a process of its own, recorded what devices and operators sent and got
back while nodes and links failed under load, and judged the record against [the list of promises](../testbed/checks/outside/promises.md). There are twelve schedules of
faults. They were played before the fixes and after them, on other seeds. No run was void, and none of these was repeated.

| schedule | before: seed | broken | after: seed | writes checked | broken |
| --- | --- | --- | --- | --- | --- |
| keepers | 101 | none | 502 | 2,766,844 | P45 |
| amnesia | 102 | P4, P10, P13 | 503 | 1,807,325 | none |
| chaos | 103 | P10, P14 | 504 | 332,107 | none |
| harsh | 104 | P1 | 505 | 862,931 | none |
| grid | 105 | P1, P4, P10, P13, P14, P15 | 506 | 873,330 | P45 |
| mixed | 106 | P1, P4, P13, P15 | 507 | 921,729 | none |
| basic | 107 | none | 508 | 412,024 | P45 |
| crashes | 108 | P10, P14 | 509 | 815,019 | P45 |
| network | 109 | P14 | 510 | 422,102 | none |
| outages | 110 | none | 511 | 709,496 | none |
| overload | 111 | none | 512 | 191,758 | none |
| tour | 112 | P1, P4, P13, P15 | 513 | 182,775 | none |

All that broke before was explained by known bugs: E2, E3, E5, E6, E8, E10, E23, C2 and C18.

P45 is that a timer ends in time. [The first fix for missed dips](bugs/n-timer-misses-dips.md) broke it. That fix was then narrowed twice, which is all
that has changed in the code since the table. Its author played these runs again after each change:

| schedule | seed | after the first | after the second |
| --- | --- | --- | --- |
| keepers | 502 | P18, once: [a half-delivered revision](bugs/n-half-delivered-revision.md), which is open | not played |
| grid | 506 | none | none |
| basic | 508 | P45, twice | none |
| crashes | 509 | not played | none |

## Again, with a stricter judge

The check is now [in the project](../testbed/checks/outside/README.md), which also says what it does not see. On `d55af29`, its first twelve schedules broke nothing on the seeds 601 to 612, in 9.0 million writes.
Another tester then made the judge stricter and added six schedules, and that found much. The last column is of `e620563`, which has nearly all the fixes that followed. Each run was played once, and none was void.

| schedule | `d55af29`, stricter judge: seed | broken | `e620563`: seed | broken |
| --- | --- | --- | --- | --- |
| slow | 613 | P4 | | not played |
| shapes | 614 | P45 | 814 | P10, once |
| three | 615 | none | | not played |
| seats | 616 | P18 | 816 | P18 |
| known | 617 | P1, P10, P15, P18, P19, P45 | 817 | P1, P10, P15, P19, P45 |
| timers | 618 | P45 | 818 | none |
| amnesia | 631 | none | | not played |
| grid | 632 | P45 | 804 | none |
| chaos | 633 | none | 805 | none |
| outages | 634 | none | | not played |
| harsh | 635 | P14 | 803 | none |
| keepers | 636 | none | | not played |
| crashes | 610 | none | 810 | none |

In `known`, P1, P10 and P15 are [E10](bugs/e10-restart-with-no-host.md), and P19 and P45 are [long links](bugs/n-long-links-defeat-failover.md). P18 in `seats` is [a half-delivered revision](bugs/n-half-delivered-revision.md).

P10 in `shapes` is new. A gateway was down during a deploy, came back with a sound disk, and was cut off a second later. It left a computed value in force for 6.9 s. It has [its own entry](bugs/n-restart-leaves-a-lease-on-a-hold-output.md).

## A third time

On `d39087b` a tester who had written none of the code played all 18 schedules once, on the seeds 901 to 918: 15.1 million writes, and no void run. Only `known` broke anything: P1, P10 and P15 by E10, and P19 and P45 by long links.
The tester then added six rows to the judge, and four schedules. One new row, that a replaced setpoint does not come back (P4), broke in `amnesia`, `chaos`, `mixed`, `overload`, `shapes` and `timers`, from 4 to 182 times each.
`control-room` found nothing false in 3,960 values. Fourteen power cuts that lost unsynced data lost none of 1,948 saves. By other means P20, P21, P47, P48 and P68 held, and P35 and P42 broke. P54 and P63 were not tested.

After the fixes another tester played 20 schedules once, with the stricter judge, on the seeds 1001 to 1020 and with at most 30 controllers. The code was f9073722, 587b12ef or 1ec1cbc0. None was void. `tour`, `mixed` and `overload` were not played.

| schedule | broken |
| --- | --- |
| known | P1 (8), P10 (61) and P15 (22), by [E10](bugs/e10-restart-with-no-host.md); P45 (18), by [long links](bugs/n-long-links-defeat-failover.md) |
| chaos | P4: [a setpoint came back](bugs/n-setpoint-goes-back-after-failover.md), once, at five outputs. Two more runs did not show it. |
| slow | P45 (2): timers were late behind one slow pole, as they were on `d39087b` |
| amnesia, basic, crashes, dips, grid, harsh, keepers, network, outages, power, queues, returns, seats, shapes, three, timers, wild | none |

## A fourth time

On `8a4775ea` a tester who had written none of the code played all 22 schedules once, on the seeds 1101 to 1122, with `run-all`'s sizes. None was void.

| schedule | broken |
| --- | --- |
| known | P10 (189) and P15 (22), by [E10](bugs/e10-restart-with-no-host.md); P45 (11), by [long links](bugs/n-long-links-defeat-failover.md) |
| slow | P45 (2): timers were late behind one slow pole |
| the other twenty | none |

`control-room` found nothing false in 3,753 values. The tester wrote `rest` for the promises that the judge does not see. It broke P58: a site's only gateway
that died together with its pole raised no alarm of its own, though the pole and the fail-safe did.

## A fifth time

On `bd18b34a` a tester who had written none of the code played all 22 schedules once, on the seeds 1201 to 1222. None was void.

| schedule | seed | writes checked | broken |
| --- | --- | --- | --- |
| keepers | 1201 | 1,896,197 | none |
| amnesia | 1202 | 1,650,102 | none |
| harsh | 1203 | 755,848 | none |
| grid | 1204 | 978,736 | none |
| chaos | 1205 | 395,982 | none |
| mixed | 1206 | 1,212,671 | none |
| tour | 1207 | 262,400 | none |
| outages | 1208 | 1,058,393 | none |
| network | 1209 | 339,547 | none |
| crashes | 1210 | 783,283 | none |
| basic | 1211 | 408,032 | none |
| overload | 1212 | 474,138 | none |
| slow | 1213 | 886,265 | none |
| shapes | 1214 | 529,395 | none |
| three | 1215 | 757,252 | none |
| seats | 1216 | 327,351 | none |
| known | 1217 | 647,289 | P1 (2) and P15 (20), by an old disk after a move, which is [E10](bugs/e10-restart-with-no-host.md); P45 (14), by [long links](bugs/n-long-links-defeat-failover.md) |
| timers | 1218 | 1,064,191 | P45 (1 of 417): with no fault and on standard links, a timer was 1.04 s late. That is new, and is [open](bugs/n-long-links-defeat-failover.md). |
| queues | 1219 | 557,445 | none |
| power | 1220 | 885,886 | none |
| wild | 1221 | 321,431 | none |
| returns | 1222 | 471,401 | none |

The judge leaves a fail-safe with no version out of P13. Nine of these records were read again with that counted, and in three a gateway with an old disk wrote one of a lower revision:
352 times in `amnesia`, 125 in `mixed` and 17 in `outages`. That is E10 too.

The first run of `control-room` was void, since the check itself failed on the new key of a gateway's alarm. With that mended it found nothing false in 3,823 values.

`rest` broke P58 as before, which [has since been fixed](bugs/n-gateway-lost-with-its-pole.md).

## A sixth time

On `ff4e0d1d` all 22 schedules were played once more, on the seeds 1301 to 1322, and a reviewer who had written none of the product read the verdicts: 16.0 million writes, and no void run.
One change to the product came later: [an idle gateway's old plan](bugs/n-idle-gateway-writes-under-an-old-plan.md).

| schedule | seed | writes checked | broken |
| --- | --- | --- | --- |
| keepers | 1301 | 2,153,630 | none |
| amnesia | 1302 | 1,376,294 | none |
| harsh | 1303 | 831,781 | none |
| grid | 1304 | 1,042,703 | none |
| chaos | 1305 | 478,961 | none |
| mixed | 1306 | 914,875 | none |
| tour | 1307 | 231,175 | none |
| outages | 1308 | 632,925 | none |
| network | 1309 | 290,543 | none |
| crashes | 1310 | 1,178,844 | none |
| basic | 1311 | 476,138 | none |
| overload | 1312 | 483,945 | none |
| slow | 1313 | 869,512 | none |
| shapes | 1314 | 384,356 | none |
| three | 1315 | 670,085 | none |
| seats | 1316 | 313,708 | none |
| known | 1317 | 580,836 | P1 (8) and P15 (18), by an old disk after a move, which is [E10](bugs/e10-restart-with-no-host.md); P45 (4), by [long links](bugs/n-long-links-defeat-failover.md) |
| timers | 1318 | 1,079,193 | none |
| queues | 1319 | 504,068 | none |
| power | 1320 | 844,389 | none |
| wild | 1321 | 290,768 | none |
| returns | 1322 | 389,010 | none |

## On the final code

`398f16fe` has the round's last change to the product. All 22 schedules were played on it once, six at a time on 30 cores: 16.5 million writes, and no void run. The rig and the judge are the testers' own, but this run was started and read by an author of the code.

| schedule | seed | writes checked | broken |
| --- | --- | --- | --- |
| keepers | 1401 | 1,984,327 | none |
| amnesia | 1402 | 1,668,409 | none |
| harsh | 1403 | 833,946 | none |
| grid | 1404 | 1,032,940 | none |
| chaos | 1405 | 624,964 | none |
| mixed | 1406 | 849,561 | none |
| tour | 1407 | 240,115 | none |
| outages | 1408 | 858,138 | none |
| network | 1409 | 385,646 | none |
| crashes | 1410 | 881,867 | none |
| basic | 1411 | 407,797 | none |
| overload | 1412 | 522,568 | none |
| slow | 1413 | 736,432 | none |
| shapes | 1414 | 579,614 | none |
| three | 1415 | 691,310 | none |
| seats | 1416 | 283,216 | none |
| known | 1417 | 700,496 | P1 (10) and P15 (24), by an old disk after a move, which is [E10](bugs/e10-restart-with-no-host.md); P45 (15), by [long links](bugs/n-long-links-defeat-failover.md) |
| timers | 1418 | 1,171,504 | none |
| queues | 1419 | 502,660 | none |
| power | 1420 | 854,995 | none |
| wild | 1421 | 326,227 | none |
| returns | 1422 | 404,333 | none |

`control-room` found nothing false in 3,648 values. `rest` kept 92 of its 95 cases, and P58 is now among them. It broke P22, by [traffic that lingers](bugs/n-traffic-lingers-after-a-queue.md), and both cases of P35 in which
[restored keepers find their loss late](bugs/n-restored-keepers-reuse-a-revision.md). Each was then played again, to see how often it shows, and shows on `bd18b34a` too. P54, P61 and P63 are checked only by the project's own tests and by testers' scripts.
