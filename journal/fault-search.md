# The fault search, and what it found

`poletop search --seeds 0..20000`. A seed gives a grid, programs, facts, changes to the grid model, moving readings, links, and up to
eight faults, half of them just after another fault or a save. Then all heals and the readings freeze. It must keep every promise,
converge, have its keepers recover, and have no valid request refused. One seed in five is *gentle*: standard links with only changes,
or only one failure, and then no fail-safe at all is allowed. At most one keeper's disk is harmed, which is what the promises assume.
`--write DIR` turns a seed into a scenario, and `poletop sim --log` tells what each controller did. A seed takes about 0.2 s.

Of the first 5,000 seeds 17 failed. None had a stale, mixed, phantom or out-of-order setpoint, or a lost save. All but one were
about *getting there in time*.

## Fixed

| found by | cause | fix |
| --- | --- | --- |
| 1915, 2487, 2995, 3455 | After a power cut, several keepers called for pledges at once, gave up at once, and did so again without end. | Each waits a time of its own, counted from when founding became possible. |
| 742, 2195 | The leader died amid a change of seats. The others counted a new incarnation as a voter in its predecessor's seat, and waited 20 s for an election that could not be won. | Count incarnations. |
| 543, 3680, 3770 | A push of slices was lost. The first poll of each restarted depot was then used up in greeting it, and polls are 1.2 s apart. | Poll again when a session begins. |
| 4802 | In a stalled device link: A, then B, which expired on the way, then A again while the first A still ran. | A write that comes too late ends the running lease. |
| 464 | A scope of exactly 65 sites was headed by a pole: 30 kB/s on a link of 32. | A substation heads it, even if the tree gets deeper. |
| test: keepers down, empty disk | With its depots down too, a controller knew nobody to ask. | It asks whoever sends it heartbeats. |
| test: a flapping cut | The home took its site back between any two cuts: six moves in twelve cuts. | It first needs 3 s of unbroken heartbeats. |
| test: all hosts dead | Three poles, cut off together and from their devices, decided that their neighbours were dead. Their claims waited in the stalled links, landed at the healing, and put an *untouched* feeder into fail-safe. | With no word from the devices, a host bids too low to displace anyone. |
| test: each level of a tree | A root that had been cut off heard pings answered before any heartbeat, took over a relay site that has no devices to ask, and answered it from its own stale root. | After long isolation a host waits for a heartbeat's time. |

**Wrong guesses on 4802.** First, that an answer to an earlier choice came after the node had answered a later one alone. That can
happen, and is now prevented, but the seed still failed. Second, that a controller should not shorten a lease on a silent link. It
cannot know of the silence for 600 ms, so the seed still failed, and that was taken out.

## A limit: two levels on harsh links

Seeds 150, 2020, 2422, 2461, 2712, 3514, 3641, 4447 and 4918 all have a scope of more than 64 sites on harsh links. At first a pole
had some 40 children and its link overflowed, so we tried at most 8 under a pole. The overflow went, and with no fault at all seed
4447's grid was still in fail-safe for two thirds of the time. The cause is age. A reading is 200 ms old when chosen, each of four
hops takes up to 200 ms, each level waits a tick, and with no common clock each hop adds its least delay, 100 ms, as doubt. That is
1.8 s before any loss. `explain` had left the doubt out and called such plans late; it now says that they fail safe.

So the search was wrong to demand convergence there. Where `explain` says so of a plan with more than two hops, the seed must now keep
every other promise on harsh links, and also pass in full on standard links. The limit itself stands, and it covers `backstop.rules`
on Lakeshore. Timing the ticks as a wave might win 200 ms; it was not tried.

## The second round

After the standbys changed, 4 of seeds 0 to 19,999 failed (640ba5e): 1143, 6201, 7035 and 15095. The machine was shared and busy.
A seed that fails once can be played with other draws of the links (`poletop sim --seed N`), which tells a flaw from bad luck.

| found by | cause | fix |
| --- | --- | --- |
| 7035 | A keeper pledged to an era and was killed. Restarted, it could not pledge to that number again, and the founder waited 9 s for it. | The founder calls again at once. 5 of 40 draws failed before, none after. |
| 15095 | The leader died just after ending a change of seats. By its seats the others could elect; by theirs they could not; only it had the log to found. All waited 20 s. | A keeper that cannot be elected by its own seats says so at once. |
| 1143 | The leader died after a save, and on harsh links the other two needed a second round of voting: 6.4 s with no leader. | Keepers stand in turn, as far apart as the timeouts allow. One seed is all the evidence: 40 other draws passed before and after. |
| 3530 | Every substation was paused, so a pole held a head with 29 children and its link overflowed. Its heartbeats were never steady, so the head took 4 to 10 s to take the site back. | A large site goes back from a pole at once: 1.2 s. 11 of 12 draws failed before, none after. |
| 3424 | A head took its site back with no connection to one child's holder. | It must hear from every neighbour's present holder; after 10 s, from half. |
| real machines | One link, from a pole to its head, was dead. The pole's heartbeats went on, so no standby looked. | A holder that has been out of touch for 1 s says so in its heartbeats. `Options::dead_link` tests it. |
| real machines | A pole that was cut off with the old head still heard it, and took a site whose home was only waiting for the new head. | It must also reach half the depots, or wait 600 ms. With only two depots, one of them the old head, this does not help. |
| test: links too slow | With the two fixes before, links of 1.1 s made every site move to its substation. | An answer that takes over 1.5 s does not count. |

**Wrong guesses.** On 3530, that the overloaded pole would know: we had it report any neighbour that was long out of touch, and 11 of 12
draws still failed, because its patience grows with the round trip. On the pole that was cut off with the head, that the old head
could refuse to answer once out of touch: it finds that out later than its children do.

## The third round

Failures in other draws of the links: `poletop sim out/SEED/scenario.toml --seed N`, for N from 1.

| found by | cause | fix | before (b838533) | after |
| --- | --- | --- | --- | --- |
| 6201, 8242 | The leader died or was wiped just after a save, and nobody else knew it was committed. | A save is confirmed before it is answered (`keeper-recovery.md`). | 9 and 33 of 200 | 0 and 0 |
| 14388 | After a power cut, the one keeper with the save had to found an era first. | It publishes from its disk. | 66 of 200 | 3 of 200 |
| 14388 | One lost request for a slice cost 1.4 s or more; and word of a new plan went nowhere if there was no session yet. | The source says that it is coming, or is asked again after a round trip. A new session is told. | 6 of 400, after the fix above | 1 of 400 |
| 6116 | The leader was a pole. Raft sent a 5 kB entry again at each heartbeat, some ten times, and the slices queued behind the copies. | An entry of more than a packet goes by the courier, once. | 4 of 200 | 0 |
| 12245 | A device that was leaving a site was taken by a dead rival's stalled claim. The holder outbid it only on the other devices. When a later revision kept the device, its writes went to a closed channel for ever. | A closed claim is forgotten at once. | 29 of 40 | 0 |

The *computed* values of 6116 and 8242 were right for the older revision that those devices still had. **A wrong guess:** that the
keepers were slow to *found an era* in 6201. Two of its three could still elect, and the election was what took too long.

**Those fixes made seed 9358 worse:** 30 of 400 draws failed, against 10 before. Its keeper is a pole whose link is full of handshakes when it
restarts. Asking again for a slice now brought second copies, and publishing from its own disk made the controller think that it had caught up.
A source now sends a slice once however often it is asked in 2 s, and publishing counts for nothing. That gave 25 of 800, against 32 without
(other changes had landed meanwhile), which is within the noise. Asking for offered slices 300 ms sooner on a new session gained only 90 ms, and was not kept.

## The last searches

After the changes to rehoming and resends, none of seeds 0 to 19,999 failed, and none of 20,000 to 39,999, which had never been run (`e7aa140`). All 40,000 pass at `6ceee7e` too.
The seeds with a very large feeder and reordering had been lapses after [false takeovers](takeovers.md), and [a lack of slack](#deep-trees-on-links-that-hold-packets-back).
The tail on harsh links that is described above remains.

## Still failing after the second round

With all but the last two of those fixes, 3 of seeds 0 to 19,999 failed, all in convergence. **The goal of none has not been met.**
Those three pass at d2f5fb8, but nothing was aimed at them, so we take that for a shift in timing.

**At d2f5fb8, 6 of seeds 0 to 19,999 fail:** 314, 6116, 6201, 8242, 12245 and 14388, each first in convergence. The run checked 705,310 cases of
convergence, 14.7 million of age, 11.4 million each of revision, order and duplicates, 96.6 million of phantoms and 81,156 saves.
All but 314 were fixed in the third round.

- **314** (at d2f5fb8), **12796, 12873 and 13485.** Each has a very large feeder, and links that hold back one packet in five for up to 400 ms. In 314 and 13485 the tree has four hops,
  and leases lapse long after the last fault. In 13485 standbys also take sites from live holders, several times a run, as they did before
  this round. We have not shown that this is what makes the leases lapse, and have not looked closely at the other two.
- **5548** was the only one of seeds 0 to 19,999 to fail with the third round's fixes (4f3a341), and fails in 1 of 40 draws with or without them. On
  harsh links a head takes its site back, and the feeder's leases lapse a second later. No keeper is involved.
- **19378 and 9358** each failed alone in one later run of all 20,000, and 14388 is of their kind. On harsh links, after a power cut, the only keeper
  with the last save is a pole that returns last. It takes about 2.7 s to reach a depot through the handshakes on its link. Until then hosts with different revisions
  take sites from each other, and they need 1 to 3 s more to settle. They fail in 2 of 600, 25 of 800 and 1 of 1,000 draws; at b838533 in 9 of 100, 10 of 400 and 66 of 200.
- With all of these fixes, 2 of the 20,000 failed: 12796, and 13148, which looks like it: 81 controllers, reordering, and a lapse long after the last event.
- **5731, 5807, 8728 and 10480** stopped failing when the standbys changed, and were never diagnosed.

## Two more, when the timing shifted

The changes for [held-back packets](held-back-packets.md) and [deploys](deploy-burst.md) moved every seed's timing, and two of 40,000 then failed. Both flaws were old.

- **6528: a budget that was spent on a dead parent.** On harsh links a device was right 0.26 s too late. It looked like the slow tail of 9358, and was not.
  A root had been dead for 18 s, and its child had spent all its resends on it. When the root came back, a long burst of loss met a child that could send only ten packets a second, and the lease ran out.
  A child now gets its budget back with the first answer after a lease's silence. In 1,500 draws of that seed's links, those with a lapse after the root's return fell from 59 to 32.
- **31803: a leader with no majority led for 16 s.** Three of five keepers restarted, so their seats were dead. Raft needs two timeouts to see that, cuts had made the links seem four times as slow as they were,
  and nobody founds an era while there is a leader. Saves waited so long that no lull was left to check. The times came in steps of 5 s, so we first suspected the client's retries.
  A leader now steps down as soon as a majority of its seats have been heard as other incarnations. In 400 draws the last save came 1 to 3 s after the last fault, where it had mostly taken 11 and up to 16.

The simulator's disk then had to learn that copies of slices are written late. With that (`ca20edf`), seeds 0 to 19,999 pass, and 25047 failed: on harsh links, after a power cut to all just after a deploy, one device was right 0.55 s too late.

**We first blamed a pole that had taken a site on a guess.** That did no harm. Printing every message showed that a child's site and its parent's had gone home within 0.3 s of each other. Each home had checked that it reached the other
site's *present* holder, but the two had no connection to each other yet. On slow links a home now also waits, for 10 s at most, until it has a session with each neighbour's home.
With that, seeds 0 to 39,999 passed.

Later changes shifted the timing, and **23830** failed on `52f1e90`, by a fraction of a second on harsh links. It is 6528 again: a root went home, its child spent its resends on finding it, and then met a burst of loss.
On slow links the budget now also comes back when the parent has moved.

Each shift in timing has turned up about one such seed in 40,000, so on harsh links promise 1 holds with that sort of probability, and not absolutely. The tests of these two seeds are weak for the same reason: 25047 now passes without its fix.

## The busiest controller

The 493 frames a second at 24,000 controllers cannot be keepers answering depots: polls are not counted as frames. `poletop explain`
shows substations with 61 to 64 children, at 355 to 365 frames a second before any is sent out of turn. At 2,400 controllers it gave 358
for `s41a`, and a simulation of 21 s gave 409 for the same board. Preferring a substation with under 48 children took the busiest from
358 to 338 there, and left 365 at 24,000, so it was not kept. A lower bound on fan-in would do it, but makes trees deeper; see above.

## Deep trees on links that hold packets back

We had taken 314, 12796 and 13148 for false takeovers alone, since they passed in 24 other draws each once those were rare. **That was too few draws.**
Made into a test, 12796 failed one commit later. With 12042, they failed in 8 of 400 draws. Four hops have some 700 ms of slack, and each can take 400.

To see the tail without thousands of runs we shortened the lease by 300 ms, and played 12796's grid and links with no faults for 200 s, three times:

| a frame goes twice if it is older than, going up / down | inverter-seconds in fail-safe |
| --- | --- |
| never | 8, 8, 24 |
| 700 / 1,100 ms | 13, 10, 21 |
| 600 / 900 | 7, 1, 2 |
| 500 / 800 | 0, 0, 0 |
| 450 / 750, and only on a quick link whose frames have lately been late (kept) | 0, 1, 1 |

Age alone would double the answers of every deep tree on sound links. As kept, `backstop.rules` costs the same on standard links, and 28% more at the
busiest board under reordering. The four seeds now fail in none of 400 draws.

## After the fixes of the third round's wrong answers

These were run on `3f570fe6`. The first two ranges were also run on `ca7f9eb1`, which lacks the checks `reversal` and `in_force`. Neither of those failed any seed.

| seeds | failed | relapses on harsh links | late otherwise | promise 2 | on `ca7f9eb1` |
| --- | --- | --- | --- | --- | --- |
| 3,910,000 to 3,911,200 | 6 | 4 | 3911047, by 0.6 s; and a needless fail-safe in 3911175 | | 3, with 3911175 |
| 20,910,000 to 20,910,800 | 6 | 3 | 20910303, by 0.2 s | 20910237 by 35 ms, and 20910725 by 523 | 6, with both breaches of promise 2 |
| 30,910,000 to 30,910,400 | 4 | 3 | 30910350, by 0.3 s | | |
| 40,910,000 to 40,910,400 | 6 | 5 | | 40910204, by 522 ms | |

Each breach of promise 2 shrinks to a pause in which clocks stand still, with links that then hold packets up. That fits [the known limit](bugs/n-clock-that-stands-still.md), and they were not traced further. Nor were the late seeds.
