# A site that nobody held, for ever

## The problem

Seed 10836 of [the search](fault-search.md) failed on `fad0c63`, a change that only shifted timing. We expected one more late tail on slow links. But its links were
perfect, and one inverter was in fail-safe from second 9 to the end of the run, through five more deploys. The log had a host "giving up site c4 to epoch 18", and nobody who had taken it.

Three revisions had reached that host within 40 ms. Printing every `Closed` from the gateway showed two bugs, both needed:

1. **It was displaced by itself.** One revision moved two sensors to the site's [other connection](wake-ups.md), which takes a new epoch. The next dropped one of them. A device that is
   leaving keeps its claim when the epoch rises, so its refusal came late and named a live holder of this site at an epoch that was not ours *any more*. The test was "not our epoch".
2. **It let go of only the latest claim on each device.** The one before, on the first connection, had been left for the new one to replace, and stayed open. A standby keeps its connections,
   and asks on them who holds the site. So the asking itself kept the gateway saying that a holder was alive and in touch, and all three hosts left the site to it.

No wrong setpoint was written, but promise 1 was broken with no end, short of restarting that controller. [The model](site-model.md) could not find it: there a device never changes its connection.

## Options

| | why, or why not |
| --- | --- |
| Revert the change that shifted the timing | The seed passes, and the bug stays. This was our first thought. |
| Release a claim as soon as it is to be replaced | Until the new one lands, the devices would say that the holder has gone, and invite a takeover. Not tried. |
| Close the connections on letting go | Certain, but a standby then needs a handshake before it can ask anything. Not tried. |
| **Each connection remembers its open claims, and releases them all** | Kept. It also covers letting go between a new bid and its claims. |

And only a *higher* epoch now displaces a holder. `devices/tests.rs` has three tests against a real gateway, and each fails without its fix. A reviewer played 1,499 random
sequences of plans, bids, late replies and releases: 406 left a claim open before, and none after.

## Frantic seeds

No search had met this before, because a seed has six requests at most. Seeds from 1,000,000 on now have up to 27, and up to 17 faults, in the same few seconds. They found three more:

| found by | cause | fix | draws of the links that fail: before, after |
| --- | --- | --- | --- |
| 1007482, 1008165 | A bus moved to a controller that had no work. Its devices could speak only of their old site, so it waited 600 ms for a witness, and by then the plan had been replaced unrun. | Such a home starts at once. | 44 and 40 of 60; 0 |
| 1056816, 1080453 | **Shown by that fix.** The new site took a sensor that a plan one revision older had not yet read, and that plan called it missing. | A part waits, for its usual second, for a sensor that a later revision has taken. | 21 and 27 of 60; 0 |
| 1001525 | A report from a keeper's earlier incarnation had been held up, and a sound leader stepped down. Saves waited 15 s. | A seat is not vacant while its holder is heard. | 5 of 40; 0 |

The first two gave a needless fail-safe, and broke no promise. The second fix has a price: a standby that takes over with a slice from before a sensor was moved also waits that second. We have not seen it happen.

**Of seeds 1,000,000 to 1,039,999, 33 still fail** (`7d1b099`), and we have left the search as it is.

- In 31 too little of the lull was left to check convergence. We looked at the 18 of this kind in the first 20,000, before the fixes above: one was 1001525, and the rest were on harsh links. In the two of those that we traced, keepers saved
  about one program a second, and some 25 requests outlasted the lull. That has [since been mended](keeper-links.md#a-queue-of-programs).
- **1028688 and 1033508 miss promise 1,** by under a second, on harsh links, after a power cut to all keepers just after a save. We took it for the limit that 9358 showed, [wrongly](swamped-poles.md).

No other check failed, in 1.4 million cases of convergence, 34 million of age, 27 million of order and 539,000 saves. Seeds 0 to 59,999 all pass.
