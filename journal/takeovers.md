# Takeovers, again: splits, triple failures, false alarms and overload

It follows [rehoming.md](rehoming.md). All is simulated unless it says otherwise. The machine was shared and very busy, so real runs
show behaviour and not speed. "Before" is fa52bfb, the first code with pole-headed feeders, unless another commit is named.

## A substation cut off

`substation-cut` had 4 of 15 fault-hit episodes over 1 s and 3,005 inverter-seconds of fail-safe. **None of it is inherent**: both sides
of the cut reach every device. That run was of b1a79c7, whose simulation shows the cause. The substation took the poles' sites in the same
moment as a pole took the substation's, so each tree was in two pieces again, and they went on swapping. A rule made for another
bug (d2f5fb8: reach half the depots, or wait) had already ended that, unnoticed. Then feeders headed by a pole broke it anew: such a root
still hears most of its neighbours, so it stayed, and lost the sensor at the substation.

| inverter-seconds of fail-safe | seed 303, full size | 150 controllers, `--seconds 100`, seeds 1 to 6 |
| --- | --- | --- |
| b1a79c7 | 2,105 | 524 to 2,786, with 19 episodes unanswered |
| b838533 | 0 (and 0 on real processes) | 0 |
| 4000bc1, with pole heads | 516 (real: 533) | 0 to 322 |
| a pole follows its substation (0bfb6a0) | 0 (real: 9.8) | 0, slowest reaction 738 ms |
| children follow their parent at once | 0 in six seeds; not run on real processes | 0, slowest reaction 427 ms |

At 0bfb6a0 each link of a chain (substation, root, child, that child's own child) took 450 ms to miss its parent, and the last site moved
1.2 to 1.8 s after the cut. We take that for the 9.8, but kept no record. Now a standby that knows the parent to have moved does not wait
for the holder to notice, and the last moves after 0.5 to 0.7 s.

## Any split

We cut a random part of one area off for 6 s: each substation controller with a chance of a half, and a tenth to a half of the poles. There
were 200 seeds on three small grids.

| who may take a live holder's site | runs with a fail-safe | inverter-seconds |
| --- | --- | --- |
| *with substation heads only:* whoever reaches half the depots (b838533) | 50 | 11,585 |
| the side with most depots, or on a tie most of the site's own contacts | 41 | 7,688 |
| the side with most depots, or on a tie the first depot | 54 | 9,158 |
| *with pole heads:* whoever reaches half the depots | 68 | 13,305 |
| **poles follow their substation's site, which goes where most of them are** | 24 | 3,673 |

**Wrong guess:** that what mattered was for all sites to agree on a side. The first depot gives that, but its side is often two boards
that do not act, while the larger side waits. What is kept is in `site/standing.rs`. A wrong first move may also be undone at once, where it
used to wait 3 s.

**Not solved here** (but see [stand-ins](stand-ins.md)): the 24. In those we looked at, a pole served feeders of two heads that stayed on different sides, or, under `probe.rules`,
a site had no host on its root's side. The affected feeders fail safe until the cut heals.

## Reactions over 1 s in the second independent check

| seed | cause | fix |
| --- | --- | --- |
| `reboots:37`, `39` | A pole, its partner and its head were all dead, beside a live substation controller. | A fourth host, the *reserve*. |
| `reboots:31`, `33` | An inverter had just been retired, so only the old plan served it, and a takeover lost that plan. | A new holder also runs plans replaced in the last 3 s. If the old plan dies anyway, the inverter gets its fail-safe without waiting to lapse. |
| `splits:22` | A pole cut off with a head took a sound site. Later, a new holder had only the new plan and its root only the old. | The rules above, and the old plans again. |

`MODE=sim checks/independent/second/run BINARY reboots:{1..60} splits:{1..60}`: 112 passed before, and 120 now. On the way `splits:28` and `43`
failed at 1.2 s, and then passed by a shift in timing. They have two cuts, a deploy and reordering within 1.5 s, so **such a miss can
still happen**.

The reserve is the head's first standby. It gets no heartbeats and opens no device link until the head has lost its own site, so the
median pole's bytes did not move (1,695 to 1,706 before, 1,701 to 1,703 after). So it does not help where the head's site runs nothing, as under
`probe.rules` or `voltvar.rules`. A head's own site still has three hosts.

## False takeovers

A standby took a site if one heartbeat was late, the holder said it was out of touch, and 90 ms of pings went unanswered. Where one packet
in five is held back, each of those is common. On harsh links it was never a problem once started: none in three runs of 49 s at 300 controllers.

| at b838533 | seed 13485's grid, 3 × 100 s | median pole, B/s | busiest, frames/s |
| --- | --- | --- | --- |
| as it was | 43 | 2,270 | 454 |
| ping the holder at every late heartbeat | 1 | 2,690 | 540 |
| wait longer the more heartbeats have been late | 14 | 2,280 | 456 |
| that, with pings and replies sent twice | 1 | 2,460 | 535 |
| **that, but pinging only late in the wait** | 0 | 2,230 | 450 |

On the village with three packets in ten held back (24 × 200 s) they fell from 151 to 2. On standard links the wait is under 100 ms and
overlaps the holder's own. The log now says why each site was taken, which showed a second cause: when a long-absent root came back, standbys
heard it before the holders did. They now leave the holder 310 ms to hear it too.

## Why a starved cluster did not recover

We starved 180 real processes for 20 to 35 s: on one core beside 150 busy loops, and with `SIGSTOP` in pulses. **That never stuck.** In
all seven ways that we tried, the fail-safes ended within about 2 s of the CPU's return. (In one later run, with the machine at a load of 800, the largest
feeder failed safe again 10 s after; we kept no log.) But there were three loops.

1. **Everyone who woke found everyone else silent.** A controller that is itself late now holds no silence against others for 310 ms.
   With 20 s of 0.6 s stops, sites moved 2,483 times before and 4 times after. On the one core they moved about 40 times a second, and now 12.
2. **A swamped pole kept a large site.** This one needs a capped link, and was seen in a starved run of `harsh`. When both substation
   controllers stall, a pole takes the head's site and cannot carry it. Each loss doubles the home's wait, up to 24 s. After four
   stalls the site came back in 21.8 s, and now in 0.3 to 0.4 (six seeds). Either substation controller takes it, within 1.5 s, and knows the
   pole by its epoch if no heartbeat gets out.
3. **Slow links made every standby ask, every 40 ms.** Our own copies of pings made that worse, and a full-size run at a load of 500 then
   never got going. With 15 s of 400 ms links, 100 controllers sent 48,000 packets when calm, 121,000 at b838533 and 207,000 with the copies. With
   questions that back off they send 107,000. That is still twice the calm traffic.

## The rest

- A substation controller stands by for at most 64 sites. With one feeder of 8,000 inverters, `explain` gave the busiest 1,508 frames a second,
  and now 387. Giving the other poles to the other substation controllers gave 522. They have a second pole instead, so a storm that takes
  every pole leaves them no host.
- **The slowest fault-hit reactions did not improve**: 450 to 580 ms in `faults-scattered` and `faults-neighbours` (300 controllers, three seeds
  each), against 410 to 610. Starting the canvass earlier gained nothing. The two slowest that we traced were a standby that had been cut off
  itself taking a dead holder's site. Such a holder now says after two round trips that nobody hears it.
- A takeover on harsh links can still lapse a large feeder, since the new root answers nobody until it has heard every child (seed 5548).

## What the third independent check left open

Its [result](independent-checks.md#the-third) on `6ceee7e` keeps the four promises and misses the deadline 27 times.

- **A holder that alone has the newest slice.** In `sim:keepers:twigs:528` the leading keeper switched its own site's devices to a new revision, and was
  cut off before the slice had left it. A standby took the site and could write nothing. Now each host tells the others when it has a slice, and the holder keeps
  it back until all have (`site/upcoming.rs`): for 300 ms at most if one has, and 1 s if none. The five cases went from 1.4 to 2.5 s to under 0.4 s.
  We chose not to hold back only the writes: the protocol already copes with a slice that comes late, and would have had to learn of one that is half in force.
- **A removed inverter was driven for 6 s.** Its old site serves it for 3 s in case it has only moved, and the last lease ran on for 2 more. That lease now ends 3.5 s after the slice came.
  Our first try wrote the fail-safe then, and traced it as computed, which the check `phantom` caught in one seed of six.
- **Splits:** [stand-ins](stand-ins.md).
- **Changes to the whole grid, one every two seconds** (`run:rollout:full:1004`). **We had guessed wrong** that old plans pile up and multiply the frames by four or five: we had
  compared with another program. Simulated, the median controller gets 37 frames a second, and 16 in the same run with no changes. An old plan lives 1.2 to 1.8 s after a fact or
  a program, and 4 to 5 s where a grid model removes inverters. So dropping unused plans would gain little, and we did not. The keepers' compiles did compete with control for
  the CPU, and now run at a lower priority. That was not the cause either: the fourth check's deploys missed the deadline in the same way. Our 32 cores are half idle in a steady run and
  not idle at all for a second after a deploy, with no one function above 4% of a profile. [On 16 machines](real-machines.md#again-with-stand-ins) neither schedule misses.

## A host that is cut off alone

One benchmark run on `d38f298` (seed 951) had 66 inverter-seconds of fail-safe, and kept no record. A second real run and eight simulations of that seed had none. So we simulated `faults-scattered --seconds 60`
on 335 small grids (`--controllers 90 --inverters 1500 --feeders 8 --largest 800`), and three had a fail-safe. In seed 1169 a pole failed with two other poles, which we take to be its only standbys, as its head was crowded.

In 1069 and 1199 one substation controller was cut off as another died. It rightly took the dead one's site. Then it found its poles' anchors "staying", since it held them itself, and took dozens of sites from
sound holders, **even of a feeder that no failure had touched**. The flaw is older than stand-ins. Now some other host must have answered first, and both seeds have no fail-safe. We do not know that this is what the benchmark met.

## A standby that heard only its own site

The fifth independent check saw a takeover of 1.67 s on real processes (`deploys`, seed 551002), and 47 ms of fail-safe. The substation controller s43a held the dead pole p738's site, and
was then cut off one way. **We first guessed wrong** that the deploy at that moment was to blame: the record shows revision 3 on both sides of the gap. The pole's empty disk only let s43a hold the site for longer.

p738 serves two feeders, and s43a is the head of one. A site that follows an anchor counts no other neighbours, and s43a held that anchor itself. So it told the devices that it was in touch,
though it had lost the other feeder's root. The site could move only after s43a's own had, and that was slow too: one of that site's three neighbours was held by s43a, and another was cut off.

Now a holder whose anchors are all its own, and which has lost every other neighbour, pings the site's other hosts afresh. If none answers in two round trips it says that it is alone (`site/standing.rs`).
If any does, nothing changes, so in a split a site still stays with its anchor.

| simulated; from the cut to the next holder's first write | before | after |
| --- | --- | --- |
| that area and two others, with the same three faults and no deploy (the six seeds of eight in which s43a held the site) | 1.38 to 1.47 s | 0.96 to 1.11 s |
| `cargo test -p poletop-sim shared_pole`, six seeds | no takeover in a cut of 3 s; fail-safe in five | 1.01 to 1.17 s; no fail-safe |

That is still about a second, so a reaction that begins early in the gap can miss the deadline. From the code, a standby that cannot find the anchor's holder waits 600 ms more (`NEIGHBOURS_TAKEOVER`).
We left that alone, since it keeps the two sides of a split from swapping sites. With it, seeds 0 to 19,999 of the search pass, and the fifth check's four real runs had no late reaction.

## The slowest reactions had one cause

A report now names its slowest episode, so we could read the log around it. We simulated `faults-neighbours --seconds 40` at full size on seeds 1001 to 1031. The slowest were 859, 856, 799 and 724 ms, and in all four
a standby that was itself cut off, but still reached the devices, had taken the dead pole's site. In three, a sound standby had claimed it in the same moment and lost. It then gave the winner 450 ms to send a heartbeat, though a new holder sends one at once.
It now allows half a round trip and 50 ms.

We did not make a standby prove that it is in touch before it claims. That would add a round trip to every takeover, to spare a few.

To see rarer cases sooner we used small grids (`--controllers 100 --inverters 1200 --feeders 50 --largest 80`, 60 s) with `SHARE` raised in `benches/scenarios/storms.py`. That showed two more.

- **A reserve that was alive never took over.** With a pole and its partner cut off and their head dead, in an area with two substation controllers, none of the site's other hosts could answer it. So it took itself to be the one that was alone.
- **A holder that said it reached nobody was still given 600 ms,** in case a neighbour was being taken over.

Now a holder that has been alone for two round trips may be replaced by a host that hears anybody, and a reserve may count a neighbour's host as company.

| the slowest reactions, ms | 20% of the controllers, as neighbours, 124 seeds | 6%, scattered, 310 seeds |
| --- | --- | --- |
| before | 898, 897, 838, 701 | not run |
| a winner's heartbeat is due at once | 693, 672, 670, 661 | three never, then 913, 767, 710 |
| and a holder that is alone is replaced (`778ad5f`) | 705, 682, 678, 675 | one never, then 704, 648, 628 |

In the one that is left, all four hosts of a site had failed. A second seed has a fail-safe in all of these builds, which we did not trace. What remains is mostly a second standby, which hears a heartbeat only every 400 ms.

**Two tries that failed.** We first let *any* host count a neighbour's host as company (`a39dfb7`).

1. `a_reserve_starts_its_stand_in_once…` failed: two sites changed sides every 250 ms. A new holder pinged only the site's other hosts, and so called itself alone while its tree was answering it. Two special cases in `site/standing.rs`
   (a new holder; a holder of its own anchor) were really one: a holder must ping if no *other controller's* word shows it to be in touch. With that one rule each site moved once.
2. Then the third check's split 193 reached an untouched feeder: two poles that were cut off together took a third's site. So only the reserve has the wider rule. The same nine of those 400 seeds miss the deadline as before.

**And a third, which a reviewer found.** In 100 splits into three to seven parts, some sites moved ten times in 40 s, held back only by the growing wait. Where no side has the tree, each host in turn took the site
in the hope that its neighbours would follow. A host that has failed with a site must now find their holders first. Runs in which a site moved five times or more fell from nine to two, and the most moves from ten to six.
Fail-safes in the 100 were 2,991 before all these changes and are 1,965, though two of the seeds have more.

At full size, the slowest reactions of seeds 1001 to 1031 are now 703, 682, 662 and 618 ms (`52f1e90`). No test fails without the shorter wait for a winner's heartbeat: it is a matter of speed, and the contest is too rare to stage.
