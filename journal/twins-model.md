# Finishing the model of twins

**The problem.** A first model of twins had eight rules, and four things that it had not solved. Answers with news were not acknowledged, so two lost hosts could cost over a second.
Up to 3% of failures cost a moment's fail-safe, and so did 15% of gateways that went dark under two levels. Four harsh hops were in fail-safe 3% of the time. Meters that measure once a
second were not modelled. Nor were values, restarts, or a gateway's one radio. It also left open whether to send every frame to two hosts.

**The outcome** is a second model, `testbed/twins`. No crate used it, so it has since been deleted; commit `1dd232bf` has it, with a page that states its rules. All of this is a model: no real process has run it.

## Against the first model

The first model's figures are of 150 trials, and the second's of 500. The second is harder on itself, since a gateway's packets to all hosts share one run of losses.

| p99 in ms, and the share of trials with any fail-safe | first | first, to two hosts | second |
| --- | --- | --- | --- |
| 14 gateways, healthy | 53 | 52 | 53 |
| the first host dies | 157 | 55 | **54** |
| two die | 237; 0.7% | 229 | **57** |
| half the children lose one host, and half another | 1,053; 0.7% | 470; 6% | **57** |
| 6 aggregators of 20, two die | 1,093 | 1,073 | **101** |
| the same, a gateway goes dark | 112; 17% | 237; 5% | 216; **1.8%** |
| 30 on cellular, the first host dies | 154; 4% | 152 | 153 |
| the same, two die | 523; 11% | 490; 2.7% | **233**; 0.2% |
| 14 on harsh links, healthy | **420** | 420 | 682; 0.2% |
| packets a second for each of 14 gateways: calm; busy | 2.0; 10.1 | 3.5; 20.0 | 2.1; 10.2 |
| the same on cellular | 4.2; 10.3 | 5.9; 20.0 | 4.8; 10.6 |
| the same with a tenth of them harsh | 19.1; 22.5 | 19.1; 22.5 | **10.6; 13.9** |
| the same, all harsh | **33.5**; 39.8 | 33.5; 39.8 | 40.9; 43.7 |
| four harsh hops: time in fail-safe | 2.8% | 2.8% | 0.76%, or 0.01% if no reading is optional |

At 66 bytes a packet, 2.2 and 10.4 packets a second are 145 and 686 B/s. The targets are 200 and 700, so **a busy packet may not pass 67 bytes.** The floor for a lease of 2 s is
about 1.3 packets a second: one frame and one answer in each 1.5 s, with no time for a second try.

## What made the difference

**News goes once along every path.** The first model sent it twice to each of two hosts. Once to each of four is as many packets, and then a dead host is merely a lost copy. That needs
every host to hold the table, so mirrors go to three twins and not one. The busiest host pays: 59 kB/s for 64 busy gateways, where it is 48 with two hosts and 43 with no mirrors.

**No acknowledgements.** With four copies they are not needed, and to acknowledge each host would double the cost of news. A host repeats its news only if fewer than two twins have said that they are telling it too.

**A beat.** In the first model, gateways renew when their answer is old, and so fall into a wave by themselves. With linked levels that wave kept breaking up: a late frame gave an answer that was only a little fresher,
which set off another wave. Two tries at damping that left a calm gateway under two levels at 6.2 and 6.7 packets a second. A beat that the answer names gave 3.3. It also lets each frame say when the next is due, so a host
calls a child on that alone.

**Mirror before the echo.** A child that has its echo never sends that frame again. A host that died between the two left its twins without it, which cost a fail-safe in 3 to 9% of deaths.

**One frame for each neighbour.** The first model kept one from each host and chose among them, so it could fall back to an old one.

**Each link has its own schedule.** One harsh gateway no longer makes its whole scope send to two hosts each tick.

## Each rule by itself

These are of 64 gateways and 200 trials, unless stated. They were run while the model still had the renewal that is the last row.

| change | gains | costs |
| --- | --- | --- |
| Every frame to two hosts | Nothing: 56 ms with the first host dead, as without. 1 trial in 200 with a fail-safe when a gateway goes dark, and not 4. | 7.6 and 21.7 packets a second, and not 2.2 and 10.4. **The lean form wins.** |
| Three hosts | 9% of the busiest host's bytes | First host dead, 82 ms and not 56. Two dead, 165 and not 77. |
| Two hosts | 19% of them | Healthy, 149 ms and not 55, since one of 64 often loses both copies. |
| No mirrors | 28% of them | First host dead, 1,242 ms, and a fail-safe in a third of trials. |
| No calls | One rule | A calm gateway has 2.6 packets a second and not 2.2; on cellular 5.4 and not 4.9. |
| No repeat of news | One rule | Three hosts dead, 1,086 ms and not 165. On cellular, two dead, 404 and not 205. |
| No guard on returns | One rule | 123 returns on older readings in 200 s of two flickering switches, and not 0. |
| Two hosts on harsh links, not three (14 gateways, 300 trials) | 30 packets a second and not 42 | Healthy, 1,004 ms and not 628. A fail-safe in 3% of trials, and not 0.3%. |
| A fresh frame from every gateway when the lineage changes (6 of 20, 100 trials) | Flickering, 0.011% in fail-safe and not 0.016 | 3.7 packets a second when calm, and not 2.7. In three levels it made the flicker worse, 0.53% against 0.008. **Dropped.** |

## Wrong guesses

- **That calls could go,** if hosts only echoed and children tried again. Every lost frame then costs each of its siblings a packet. The first draft had 4.0 to 5.9 packets a second, and a fail-safe in 88% of the time on four harsh hops.
- **That a fuller frame always wins.** A spare's old answer, which still had a gateway that had since gone dark, displaced a fresh one without it. The root then gave up a whole aggregator.
- **That giving a child up is always useful.** If no output can do without it, that only brings the fail-safe forward. It was nearly all of the fail-safe on four harsh hops, and with slow meters.
- **That a host could go on answering a child for a whole lease.** After a surge two hosts then answered each child, and traffic was 1.13 times normal 2 s later.

## The figures

    cargo run --release -p poletop-twins -- --seed 200000 --trials 500

Readings are optional here, and an answer that lacks a running gateway counts as a fail-safe. The two parts of each share are the per cent of time with no lease, and with such an answer. On the ordinary day only the first counts.

Reactions: p50/p99/max in ms, and the trials with any fail-safe.

| gateways | healthy | first host dies | two die | three die | first restarts | each child loses one | a gateway goes dark |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14 | 49/53/56 (0) | 49/54/84 (0) | 51/57/58 (0) | 54/162/1119 (0) | 49/54/54 (0) | 50/57/58 (0) | 49/53/81 (3) |
| 64 | 50/55/57 (0) | 51/56/57 (0) | 52/72/153 (0) | 58/176/792 (0) | 50/55/56 (0) | 52/67/71 (2) | 50/56/58 (1) |
| 6 x 20 | 92/98/99 (0) | 92/99/101 (0) | 93/101/186 (0) | 96/406/724 (6) | 92/98/100 (0) | 93/99/100 (0) | 92/216/259 (9) |
| 4 x 4 x 8 | 135/141/143 (0) | 135/197/403 (1) | 135/197/396 (0) | 137/292/806 (4) | 135/141/142 (0) | 135/143/462 (0) | 135/377/517 (5) |
| 30, cellular | 131/144/148 (0) | 133/153/244 (0) | 139/233/252 (1) | 206/588/827 (8) | 131/149/153 (0) | 137/158/171 (1) | 130/147/165 (0) |
| 30, cellular, a tenth harsh | 202/657/815 (1) | 210/620/928 (6) | 224/583/1015 (15) | 250/1347/2322 (154) | 202/472/665 (3) | 217/544/901 (1) | 202/597/731 (3) |
| 4 x 10, cellular | 169/184/187 (0) | 170/193/289 (30) | 173/250/386 (33) | 179/563/932 (51) | 168/185/188 (12) | 170/188/191 (8) | 169/296/513 (9) |
| 14, harsh | 328/682/854 (1) | 343/789/1354 (3) | 358/1027/1444 (22) | 416/1513/2785 (369) | 327/683/949 (2) | 352/726/938 (8) | 325/711/845 (4) |
| 4 x 10, harsh | 677/1097/1255 (260) | 684/1152/1252 (270) | 696/1221/1523 (349) | 773/1892/2560 (477) | 681/1144/1392 (270) | 685/1102/1377 (319) | 682/1226/1387 (318) |
| 14, slow meters | 49/54/55 (0) | 50/56/57 (3) | 51/57/148 (2) | 54/161/212 (8) | 49/53/54 (3) | 51/57/65 (2) | 49/54/56 (1) |
| 6 x 20, slow meters | 92/157/235 (1) | 93/199/234 (20) | 94/186/237 (107) | 97/263/417 (141) | 92/151/305 (23) | 93/231/277 (45) | 93/200/337 (80) |
| 30, cellular, slow meters | 130/147/153 (0) | 134/152/155 (7) | 139/219/233 (274) | 202/415/580 (320) | 131/148/154 (4) | 137/156/166 (92) | 131/148/162 (0) |

Traffic, and time in fail-safe.

| gateways | a gateway's packets/s: calm; busy; churn | busiest host, kB/s: calm; busy | fail-safe: calm; busy | flicker: returns; fail-safe | surge: peak; after | ordinary day: reactions; fail-safe; packets/s |
| --- | --- | --- | --- | --- | --- | --- |
| 14 | 2.1; 10.2; 12.7 | 3.5; 14.0 | 0.000+0.000; 0.000+0.000 | 0; 0.000+0.000 | 3.3; 1.0 | 49/53/56; 0.000+0.000; 2.9 |
| 64 | 2.2; 10.4; 12.7 | 14.7; 58.9 | 0.000+0.000; 0.000+0.000 | 0; 0.000+0.000 | 4.1; 1.1 | 50/55/64; 0.000+0.000; 3.2 |
| 6 x 20 | 2.6; 10.4; 13.6 | 6.3; 20.9 | 0.000+0.000; 0.000+0.000 | 0; 0.032+0.003 | 2.5; 1.0 | 92/98/245; 0.000+0.000; 3.7 |
| 4 x 4 x 8 | 3.8; 10.3; 14.4 | 5.3; 10.6 | 0.000+0.000; 0.000+0.000 | 0; 0.008+0.000 | 2.4; 1.0 | 134/143/711; 0.000+0.000; 4.8 |
| 30, cellular | 4.8; 10.6; 14.4 | 14.3; 28.7 | 0.000+0.000; 0.000+0.000 | 0; 0.000+0.000 | 4.4; 1.0 | 130/148/151; 0.000+0.000; 5.6 |
| 30, cellular, a tenth harsh | 10.6; 13.9; 17.4 | 21.6; 30.5 | 0.000+0.000; 0.000+0.000 | 0; 0.000+0.000 | 3.5; 1.0 | 201/448/603; 0.001+0.000; 11.1 |
| 4 x 10, cellular | 7.3; 10.3; 14.3 | 9.0; 11.6 | 0.000+0.000; 0.000+0.000 | 0; 0.022+0.000 | 2.6; 1.1 | 169/185/191; 0.000+0.000; 8.0 |
| 14, harsh | 40.9; 43.7; 43.7 | 19.2; 20.1 | 0.000+0.000; 0.000+0.000 | 0; 0.000+0.000 | 1.5; 1.2 | 329/793/980; 0.001+0.000; 40.8 |
| 4 x 10, harsh | 45.2; 48.5; 51.2 | 18.8; 20.4 | 0.011+0.749; 0.011+0.817 | 0; 4.613+0.540 | 1.1; 1.0 | 684/1098/1276; 0.008+0.000; 45.5 |
| 14, slow meters | 5.3; 8.4; 13.0 | 8.0; 11.0 | 0.000+0.000; 0.000+0.000 | 0; 0.000+0.000 | 6.3; 1.1 | 49/54/56; 0.001+0.000; 6.1 |
| 6 x 20, slow meters | 16.1; 16.7; 21.4 | 17.8; 18.9 | 0.000+0.000; 0.000+0.000 | 0; 0.211+0.000 | 1.6; 1.0 | 92/179/298; 0.000+0.000; 17.5 |
| 30, cellular, slow meters | 19.4; 19.8; 23.1 | 25.6; 26.4 | 0.000+0.000; 0.000+0.000 | 0; 0.000+0.000 | 3.1; 1.1 | 131/146/149; 0.000+0.000; 20.9 |

## What is open

- **The guard on returns can cost a lease in a deep tree on slow links:** 4.6% of the time on four harsh hops, with two outputs that flicker every second, and 0.2% under two levels with slow meters. A lineage changes whenever a parent takes
  another twin's frame. Between controllers a frame could carry the number of each child's, so that a parent could see when the new one has nothing older. That has not been tried.
- **Slow meters leave half a second of the lease.** On flat standard links that is enough. On cellular or under two levels they cost 16 to 19 packets a second. If readings are optional, an answer then lacks one in up to 4% of first
  failures, and in half of double ones on cellular. If they are required it is under 1%.
- **Two levels on cellular** show a fail-safe, or a lacking answer, in 6% of first failures. A compiler should keep cellular gateways under one level.
- **Harsh links** have a p99 of 680 to 790 ms, against a target of 750, and cost 41 packets a second.
- **A surge** peaks at 3.3 to 4.4 times the packets in its worst second, against a target of 4. With slow meters it is 6.3 times, of a lower base. Churn costs 1.22 to 1.25 times a busy scope's packets on flat standard links, but 1.36 on cellular.
- With three hosts dead, a reaction now and then passes 600 ms.
- The beat's phase is taken as known. A real answer must carry it, and twins must share it.
