# Nodes that are short of time rest, and sites return one by one

**The problem.** [Overload outlasted its cause](overload.md), and [a start collapsed](a-start-on-a-full-machine.md) on a machine that could hold the grid. The aims were a blackout's end in 15 s on cores that were 70% full, a start in 3.4 s, and a share served that levels off as the load rises.

**The outcome.** Overload now ends by itself. The blackout takes 18 to 37 s on real processes. The start is no quicker. Beyond capacity some sites are served where none was, but that share falls with the load, and now and then collapses for a few seconds.

Real runs on one or four cores shared their machine with other work, and the same traffic cost 45 to 70% of a core from one minute to the next. Messages were counted by a throw-away patch.

## Where the time goes

A blackout's end: 50 controllers and about 490 real gateways on one core, one run each. The limit is arithmetic: 2,400 handshakes take 2.6 s, out of the half of the core that unserved gateways leave.

| | before | after, at best | after, on a slow minute |
| --- | --- | --- | --- |
| the limit | 5 s | | |
| half served | never over 21% in 40 s | 6 s | 11 s |
| 90% | | 13 s | 26 s |
| the last | | 13 s | 26 s |
| gateways computing, their drivers included | 80 to 90% | 70 to 80% | |
| controllers computing | 10 to 18% | 20 to 25% | |
| datagrams a second, of 1,700 when calm | 6,500 | 2,500 to 3,500 | |
| dropped at the depots' sockets | 2,000 a second | 0 | |
| for each gateway in each second: urgent frames; check-ins; calls for a session | 2.0; 1.3; 1.2 | 0.3; 0.3; 0.2 | |

The core is never idle. Before, the last waited for permits behind a depot's full socket. After, they wait for their site's turn.

A start: 125 controllers and 1,250 gateways in the plant, on four shared cores, with `benches/time-spent BINARY calm --controllers 125 --seed 21401`. Three runs each.

| | resting switched off | on |
| --- | --- | --- |
| the limit | 1.7 s | |
| saved | 2.0, 2.1, 2.9 s | 2.4, 1.9, 2.6 |
| half | 6.0, 5.2, 5.3 | 5.6, 4.5, 4.5 |
| 90% | 7.4, 5.9, 5.6 | 6.5, 5.9, 5.8 |
| the last | 7.8, 13.2, 6.0 | 7.4, 6.7, 7.4 |
| in the first run: a board awaits a core; datagrams a second | 24%; 26,000 | 16%; 23,000 |

It takes 17 core-seconds, of which curve arithmetic is 3.6, the kernel about 2.7 and the compiler 0.9. So it is busy, and four whole cores would need over 4 s. **3.4 s needs less work, and no pacing can give that.** The last 1% were on one to five hosts.

## The rule

[The protocol's page](../crates/edge/protocol/README.md#when-processors-are-short-of-time) has it. It is one quantity, the *rest*, which is zero unless some node's timers are late again and again.

The simulator's machine can now be *felt*: each node is told that it is as late as a datagram would be, and a handshake costs 15 datagrams. The grid has 470 gateways and needs 2,100 datagrams a second. These are seconds from a blackout's end until all are served, in one or two draws.

| each row adds to the last | room for 6,000 | 4,000 |
| --- | --- | --- |
| nothing | never in 36 s | never |
| repeats a rest apart, one handshake in each rest, and sites wait for room | 19 | not in 21 |
| standbys' sessions wait for room too, and rests differ by lot | 13 to 16 | not in 21 |
| a site is in only while it has served gateways | 14 to 15 | not in 21 |
| the first host is called at once, and lateness counts from 10 ms | 12 | 19 |
| one controller's word will do for a gateway, and a pole passes requests on at once | 10 to 11 | 18 |
| a rest runs down faster when there is time to spare | 10 | 15 to 16 |

Three more show only on real processes, in single noisy runs:

- **A second permit** stands in for catching up. A leader that has restarted vouches only after a compile, which a full core starves. The share stood at 55 to 62% for 10 to 18 s without it.
- **A resting gateway takes no turn for a sample.** Turns, and not packets, are most of a gateway's cost. That gave 14 and 17 s, against 19.
- **A gateway that waited for a core as it started** calls one host. Without that, all five handshakes are begun before any timer is late. It gained nothing that could be told from the noise at the end, but the first sites were served after 4 s and not 7.

## The share that is served, against the load

Simulated and calm, with the cores limited for 32 s. Each figure is the mean of the last 21 s in one draw.

| load | resting switched off | on | its worst fall, in points | all are served after the load has gone, s: off; on |
| --- | --- | --- | --- | --- |
| 50% | 100 in all four | 100 in all four | 0 | |
| 70% | 31, 21, 0, 31 | 100 in all four | 0 | 2 to 4; 0 |
| 83% | 0 | 87, 72, 100, 99 | 98 | 3 to 5; 0 to 1 |
| 100% | 0 | 43, 100, 62, 62 | 100 | 4 to 5; 0 to 4 |
| 120% | 0 | 49, 37, 37, 33 | 69 | 5 to 8; 2 to 3 |
| 140% | 0 | 31, 30, 24, 20 | 53 | 6 to 7; 2 to 3 |
| 200% | 0 | 16, 20, 15, 19 | 12 | 6 to 7; 3 |

A stop reached 99% in 0.3 to 1.7 s up to 140%, and in 1.4 to 2.0 s at 200%. From 70% up it then ends every lease for 5 s or more, since each gateway is given it five times. On the real core it took 2.3 to 4.9 s to reach the last inverter.
Whether the keepers keep their leader was not measured, and the curve was not drawn on real processes. A test that 83% costs no lease failed in one draw of six, and was left out.

## 600 controllers on 19 idle cores

AMD EPYC, seed 31102, release builds in turn. 314f9862 also has quiet stops and cheap changes, so **these are not resting's gains alone.** A run marked * is void for the plant's lag.

| | d9c0dde5 | 314f9862 |
| --- | --- | --- |
| `field-faults`: healthy p99, ms | 57, 58, 57 | 58, 58, 57 |
| hit by a failure | 88, 115, 111 | 83, 83, 85 |
| fail-safe, inverter-seconds | 0, 0, 0 | 0, 0, 0 |
| the busiest board, kB/s | 267, 274, 275 | 278, 272, 264 |
| its start, s | 7.7, 7.0, 8.0 | 7.5, 7.8, 8.6 |
| `stops`: fail-safe, inverter-seconds | 31,654*, 5,576*, 25,235* | 3*, 0*, 7* |
| the plant's lag at p99, ms | 583, 398, 663 | 293, 223, 248 |
| the deploy in force, s | 5.7, 3.8, 4.6 | 3.3, 3.6, 3.2 |
| the fact | 11.4, 8.1, 9.8 | 5.3, 5.6, 5.9 |
| the stop's p99, ms | 387, 374, 397 | 331, 290, 282 |
| a gateway, B/s | 2,090, 1,905, 2,057 | 1,101, 1,087, 1,092 |
| `in_force` broken for | 234, 2, 43 | 0, 0, 0 |
| its start, s | 7.7, 7.9, 6.7 | 7.5, 7.4, 9.7 |
| `calm` with a deploy: in force, s | 2.8*, 2.7*, 2.9* | 2.6*, 2.0*, 2.4* |
| the plant's lag at p99, ms | 37, 29, 33 | 46, 55, 59 |
| its start, s | 8.0, 8.1, 7.4 | 7.9, 7.6, 8.1 |

Since then, served edges go on hedging during a change of plan. Without that, a stream of facts on slow boards had fail-safes in four draws of six. `stops` has not been timed again.

## Wrong guesses, and what failed

- **That a gateway's own lateness would do.** On a full core gateways were 6 ms late, poles 25 and depots 80. The scheduler favours those that do little, so the word must come from the controllers.
- **A rest in proportion to the last delay** recovered as well, but one hiccup of 30 ms then cost 4 s.
- **Longer waits for large sites, and steeper odds,** did not end the falls. One site of 74 gateways is a third of what the machine holds, and nothing puts it out again.
- **Putting a twin's offer of a stop off by half a rest** brought control back about 3 s sooner after a stop. It would delay the stop by 2 s where the first host is dead, so it is left out.

## What it costs, and what stands in the way

- In the simulator, a start on cores with fourteen times the calm need takes 4.7 s, against 3.6. With five times it takes 10, against 20.
- A gateway that starts in an overload may have no session with a standby for a minute. If its host dies meanwhile, it calls another after three rests.
- Under a long rest a standby takes over up to 1.5 s later.
- No timer was deleted. Those that answer to late replies also serve slow links, on which no node is late, and a full network is still only theirs to relieve.
- Nothing sheds a site that is served, so a sudden overload ends every lease before any returns.
