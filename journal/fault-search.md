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

## Still failing

Before the last of these fixes, 6 of seeds 0 to 12,499 failed; 20,000 have not been run on one commit. All are on harsh links, and all are late or broken convergence.
Such seeds come and go with any change of timing, so they are not in the tests.

- **6201 and 8210** (and 5336, until founding got shorter). A revision is saved, and the keepers lose their majority before its slices
  have spread. Founding a new era takes over 3 s on those links, so devices get the revision more than 5 s after the restart. Until then
  they hold setpoints of the revision before. A restarted leader now says at once what it has, which took seed 5336 from 5.49 s to
  5.02 s. A fix would be for a keeper to hand out the last revision that it knows to be committed without waiting for a leader, which
  needs the commit index on its disk.
- **3424**, which no longer fails only because timings moved. A restarted head took its site back while it had no connection to one
  child's host. Bursts then took 14 of their handshake packets, and the feeder was in fail-safe for 6 s. A hand-back asks only that
  half the neighbours answer, from any of their hosts. It should ask for each present holder.
- **5731, 5807, 8728 and 10480** have not been diagnosed.
