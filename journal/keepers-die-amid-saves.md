# Keepers that die amid saves of facts and schedules

**The problem.** On real processes, [115 inverters failed safe](breaking-the-fourth-round.md#feeders-fail-safe-until-the-keepers-are-back) from 3 s after every keeper was killed until they came back. Control is meant to outlast the keepers.

**Reproducing it.** The simulated village saved facts and schedules in turn, and the instant of the kill was swept. With saves 0.15 s apart and at most five of them, none of 45 runs failed.
With a longer burst all 113 inverters failed safe, for any kill in a window of over a second. The guess had been that a plan lacked a part of its manifest. That was only the second of three causes.

A site's changes wait in a queue, a second apart, and bundles of rows did not. So rows reach the field that go with a plan which has yet to begin, and with no keeper it never does.

| cause | cure |
| --- | --- |
| Hosts told gateways that they were owed those rows. A gateway that is owed rows began no new plan, though that plan's own rows were there. At its deadline it failed safe. | A plan that reads no schedule but those of the plan before it does not wait. It sends no row that was not being sent. |
| Each node keeps only a site's newest bundle. A later one replaced the one that the begun plan needed, so that plan could raise nothing. | On a keeper's board, a bundle waits until its slice leaves the queue, unless that is next and the last bundle has reached every gateway. A follower's waits until its slice has begun. |
| A host drops the frames of a gateway that returns with replaced rows. Under a long lease every frame looks like a return. | A bundle is not owed while only the manifest of a later slice names it, if the gateway has shown the last that is due. |

## Each rule by itself

These are single simulated runs, counted by whether any inverter failed safe. The sweeps differ, so compare only within a row.

| sweep | with the rule | without it |
| --- | --- | --- |
| The first rule: 96 runs with steady values. | 0 | 41 |
| The second: 30 runs in which every row rises after the kill. | 7 | 17 |
| Its part for followers: the same 30. | 5 | 7 |
| The third: 6 runs under `lease 10 s`. | 0 | 2 |

One of those last five was traced to the gateway. It keeps four manifests that it awaits, and dropped the second oldest, which named the only rows that came. It now drops the middle one. That sweep was not played again.

## What went wrong

- The third rule was built first, as the cure for the first cause. It left half of the inverters stuck, since a host often never sees the manifest that names a bundle. The gateway's rule needs no such knowledge.
- The second rule seemed to gain nothing, because a plan that lacks its rows still renews equal values. It showed only once the rows rose after the kill.
- It first looked only at the leader's board. In the village the followers are depots too, and gave out their own newest bundles 1.2 s later.
- It also held back a site's first bundle, which [could then never go out](the-search-of-the-last-round.md#faults-of-the-product).

## What is left

A plan's rows go out as it is delivered, and are slower than it. If every keeper dies in the few tenths of a second between its beginning and their arrival, its outputs can rise no further, and fail safe when they should.
To close that, a change would have to wait for word of its bundles before it begins, which would cost every such change a round trip or more. It has a test that is expected to fail.
A plan with another tree, as after some deploys, still waits for rows that it is owed. The real episode was played once more, on a machine so busy that the run was void.
