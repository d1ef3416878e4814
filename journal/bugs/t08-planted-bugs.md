# T8: planted bugs no longer applied, and two seeds failed by the rig's own fault

**How it showed.** Some patches of `testbed/checks/planted` did not apply. Seeds 3702699 and 3735366 broke promise 4 through a disk that the scenario had not harmed.

**Found by** a review.

**Cause.** The code had moved under the patches. A gateway that a fault named twice kept that fault's damage for its next restart, which
[has been mended](../boot-records.md).

**Fix.** All the patches apply, and they are hunted from seed 20,000,000. Five are new: a relapse on harsh links, a state whose command lapses in the middle
of a lull, a `hold` output that is written again, an old address, and a clock that has lost time.

**Cost.** None.

**Test.** Both seeds pass. `planted/run` was run once on `9fba6df3`, in four copies with a share of the bugs each. All 22 were caught: none escaped, and none was left out.
The search found 21, each with a seed that passes without the bug. `revision-forgotten-at-a-restart` failed its own test, and was not hunted.

| bug | caught by | first seed, after 20,000,000 |
| --- | --- | --- |
| `acknowledging-before-the-sync` | the simulator's look at the disks | 0 |
| `age-restarts-at-each-hop` | `stale` | 0 |
| `answer-joined-with-the-newest-choice` | `phantom` | 1 |
| `assignment-mentioned-once` | `convergence` | 65 |
| `every-lane-from-one-view` | `phantom` | 24 |
| `frames-of-any-plan` | `convergence` | 0 |
| `lease-short-on-slow-links` | `convergence` | 3 |
| `lease-too-long` | `stale` | 5 |
| `lost-time-is-not-noticed` | `stale` | 124 |
| `missing-data-ends-a-hold-command` | `duplicate` | 14 |
| `no-revision-check` | `order` | 0 |
| `number-from-the-disk-alone` | `order` | 0 |
| `old-address-for-ever` | `convergence` | 3 |
| `old-plan-served-after-a-restart` | `order` | 8 |
| `one-reading-jumps-twice` | the rule that a reading causes one jump | 6 |
| `partial-sum-counted-twice` | `phantom` | 0 |
| `renewal-written-again` | `duplicate` | 0 |
| `slow-failover` | `convergence` | 39 |
| `state-renewed-too-late` | `convergence` | 0 |
| `voting-with-an-empty-disk` | `lost_save` | 8 |
| `writing-while-the-last-start-holds` | `duplicate` | 23 |

**Open.** `revision-forgotten-at-a-restart` escaped about 750 seeds. It lets a gateway write under an assignment that is older than its permit, which is still a bug. The search can hardly reach it:
a permit must arrive, and for 2 s no newer assignment, though both come through the same controllers. So `planted/run` has a test of the gateway catch it. What is left to try is a trial
that gives an area's poles and gateways old disks while its depots are down. The other half of that rule is now planted too, as `old-plan-served-after-a-restart`, and six of the first hundred seeds catch that.

## The hunt after `a79917ef`

Two patches applied and no longer compiled, one because `patch` had put it in another function. So `run` now allows no fuzz. Eight bugs are new, each a fix of the list of `a79917ef` taken out.
They were hunted by hand while the code was changing, on three builds, and `planted/run` was not run whole. Of 35, the search caught 31, each with a seed that passes without the bug.

| row | bug | caught by | seed |
| --- | --- | --- | --- |
| V1 | `timer-on-a-fact-has-no-past` | a cut that does not come | 130000000 |
| V2 | `gateway-heard-under-another-plan-is-dead` | **only a test,** since no simulated gateway can be deaf | |
| V3 | `first-back-from-an-outage-serves-alone` | a lifted cut | 130000006 |
| V4 | `value-changes-on-an-older-cut` | `reversal` | 20000001 |
| O4 | `raising-before-catching-up` | a lifted cut | 130000003 |
| O11 | `old-disks-debts-are-paid` | `order` | 20000000 |
| A1 | `rows-compared-by-bare-cells` | `convergence` | 130000004 |
| F1 | `dark-area-casts-doubt-for-ever` | a bystander's fail-safe | 130000002 |

Of the 27 earlier bugs, 23 fell within the first 15 seeds of their range, and `assignment-mentioned-once` at 20000138. But `no-revision-check` and `voting-with-an-empty-disk` first failed `convergence`, which may be only a shift of timing.
`revision-forgotten-at-a-restart` failed its test. So did `serving-before-the-overrides-come`, which escaped about 40 seeds. **`lost-time-is-not-noticed` escaped** about 180, and no more were tried.
