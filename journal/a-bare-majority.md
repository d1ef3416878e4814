# A leader from three keepers of five

## The problem

A keeper cannot tell that its disk is old, so [a new era](keeper-recovery.md) needs four of five. A tester (a model) lost two keepers and rebooted a third for a second. There was then no leader until a board was replaced,
and every gateway that restarted stayed in fail-safe to the end of the run.

## The design

The fourth keeper stands in for one fact: that no disk has forgotten anything. An administrator can supply that fact, with `keeper recover --disks-intact A,B,C`. The founding is then the usual one, with a majority of those who have the word.

- **Each keeper is told directly,** and keeps the word in memory for a minute, or until it has a leader. So no keeper speaks for another, a disk that is swapped afterwards has none, and a revoked administrator must get past a majority.
- **An empty or abandoned disk never counts,** whatever is said.
- **If a controller has seen a revision that the best of their logs lacks, the word is wrong,** and they wait. To go on would overwrite the only good copies when those return.
- **The old leader saves nothing more,** since a majority of its members have ended their incarnations. The others rejoin as after any restart.

A setting that always trusts disks was not built, since it would be wrong on the one day that it mattered. Nor was a forced change to fewer seats, which would let the two absent keepers and the old seats disagree.

## What the model found

I expected a majority with true disks to be plain Paxos, and the scripted tests and 120 random trials passed. The model found a loss in 32,475 states, with three keepers:

1. A calls for era 2. X pledges, and confirms.
2. B calls for era 3. X pledges to that, and B and X save a change.
3. B loses its disk, and so its promise. It pledges to A, late, and gets a seat.
4. A founds era 2 on X's confirmation, and A and B are a majority in it.

Before, an era shut the earlier ones out at two seats, so one that forgot did no harm. My first idea was to give seats only to those who have the word. By hand, that still fails when era 2 is an ordinary founding by four, and the fifth comes late.
The general rule is that **every seat goes to one who pledged before the second round began.** So a late pledge begins that round again. It costs a start about half a round trip.

| model, with the word | states |
| --- | --- |
| three keepers; two changes, an election and two foundings | 1,008,668 |
| five; a change and a founding | 143,628 |
| five; a change and two foundings (`KEEPER_MODEL=1,0,2,1`, not in CI) | 7,462,709 |

The flaw is planted in the model, and must be found. The real code's cure has no test of its own, since the race needs a founding, a save and a lost disk within another founding. The random trials give the word to any disk but the damaged one, at any time.

## Where `init` puts keepers

No substation gets a second keeper before each has one, and `init` now warns whenever two share one. With three or four substations it still chooses five. This is by counting, and not by runs:

| four substations | any two boards lost | a site lost, and then a restart | cost |
| --- | --- | --- | --- |
| five keepers, two at one site | survived | by itself at three sites, and by the command at the fourth | |
| four keepers | no leader until a board is replaced | by itself | |
| three keepers | the same | always by the command | |
| five, one of them a pole | survived | by itself | A box on a pole can seal any plan, and may lead over its radio. |

The last is the best if that pole is safe, which `init` cannot know. So the warning names it, and `--keepers` chooses it.

## What is left

A scenario cannot give the command, so the simulator and its search never do. The history has no record of the word, which is only in each keeper's log.
