# Why versions went back, and what a restarted gateway now waits for

**The problem.** Thirteen of the seeds 3,700,000 to 3,749,999 broke promise 4. We logged whom each start had heard from when it chose its boot number,
and how many copies it counted. We had suspected one cause, the wait of 1.5 s. There were five, and that one explained three seeds.

| seeds | what happened | now |
| --- | --- | --- |
| 3714647, 3734927, 3742368 | **The record was right.** A gateway restarted on an old disk, the newest plan had dropped an output, and the next brought it back. Only outputs that were *in* an assignment had their floors raised, so the old disk's plan wrote first. | Dropped outputs get a floor too. |
| 3719929 | **Hosts with full disks said that they had saved the record.** The daemon also said so before any sync. | The driver reports each sync, and a receipt says whether the record is on the disk. |
| 3726743 | Four of five hosts were down. The wait ran from the start, so it was long over when one host with an old record replied, 0.4 s before the others. | The wait begins with the first reply. |
| 3712903, 3742002 | Half of the hosts replied, with no record. The one that had it was slow. | With no record in any reply, the wait is 10 s. |
| 3724482 | Every copy of a revision was lost. A host with an empty disk replied, and the gateway wrote a fail-safe under its old assignment. | A reply with neither a record nor a slice shows nothing. |
| 3708047, 3716720, 3736906, 3742321 | A gateway and the only controller of its area lost their disks together. | **Not fixed.** No copy survived, so the promise does not apply. |
| 3702699 | The same, by a fault of the rig: a kill that was to keep the disk repeated the damage of the one before. | The rig is fixed. |

By reading, we also found that a check-in which was overtaken on the way could replace a host's record with an older one. A host now keeps the later.

## Options

| option | why not, or why |
| --- | --- |
| Wait for every host, or save at a majority and read from one. | One dead host of two would keep a gateway out of control for good. |
| Take 1.5 s if a *majority* has replied with no record, and 10 s otherwise. | We built this first. A search with many more lost disks found a record that had reached one host of three, which was silent when the other two replied. |
| **Take 10 s whenever no reply has a record.** | It is simpler, and costs only a gateway whose first start finds a host down. |
| Use the calendar as a lower bound on the number. | Not built. It would save the four seeds above, where the clock is good. But versions would pass 2⁵³, which many readers of JSON round. It does nothing for revisions, and it would hide faults of the record from the search. |
| Use a keeper's revision as a lower bound. | Two starts can fall within one revision. |

No rule can be complete, since a dead host and a slow one look alike. [The gateway's page](../docs/gateway.md#starting-and-stopping) now says how long "can be reached" is.

## What is left

The thirteen seeds now pass, four of them only because the search no longer demands promise 4 when every copy is lost. We then tried 4,000 seeds of a search that was altered to lose
many more disks (it is not kept). Four broke promise 4, and we read each. In two, the last record had reached only the gateway's disk and one host, and both were lost.
In two, the gateway's disk was old, one host with an old record replied, and all those with the last were down for longer than the wait. The search then counted both kinds
as failures, though no copy could be reached. A wait of 10 s whenever only a minority replies would have covered the second kind, but a gateway that can reach only one host
would then be out of control for that long, which a test of its rules forbids.

The longer wait has a price. In 3701691, on harsh links, a first start waited 5.5 s for its second host, and missed promise 1. The last host awaited is now tried twice as often.

These changes shift every draw of the links, and two tests of other things then failed. Neither was changed. In `packets_that_are_held_back_cause_no_fail_safe` standbys serve for
2.25 s, where 2 is allowed; the code before failed it in 1 of 16 draws. In seed 1005679 a slice arrives 5.1 s after a burst of saves on harsh links, as the limits of promise 1 describe.

## A second search, and who may vouch

The seeds 4,000,000 to 4,031,999 then broke promise 4 five times, and six times left a gateway without any write by promise 1's deadline. We read every receipt of each.

| seeds | what happened | now |
| --- | --- | --- |
| 4002289, 4007804 | One host had restarted with an old disk. Its old record bought the short wait, while the three that had the last were down or cut off. | Only *witnesses* shorten the wait: half of the hosts, or one that can show that it has the last start's record. |
| 4014894 | A start reached only a standby. The site then moved off that standby, and the gateway lost its disk. | The short wait also needs a reply from a contact, since those never change. |
| 4019249 | No copy survived. The gateway wrote under its old assignment when no host had a slice. | It waits until some host has one. That slice may be old, so it only helps. |
| 4006561 | No copy survived. The search played it again with one disk kept, but that disk had never had the record. | The simulator notes which disks have which record, and the search goes by that. |
| 4000369, 4001629, 4002224, 4024684, 4029542 | A first start on harsh links waited for one host, after 12 to 21 tries at it had failed in a row. | A host that holds up a start is tried every 150 ms, twice. |
| 4015339 | The only controller of an area had a full disk for 5.8 s. | After 2.5 s, the gateway's disk and the memory of every controller will do. |

We had blamed the wait of 10 s for the last six. But it never ran out: the host was alive, and loss comes in runs of *packets*, so only more packets end a run sooner.

| option | why not |
| --- | --- |
| Always wait 10 s for everyone. | It is the simplest and the safest. But four tests of the gateway's rules ask for control within 2.2 s of a restart with hosts down, and a crash should cost no more than that. |
| Save at a majority, and read from one. | A deploy would stall wherever one host of two is dead. An old disk also breaks the overlap without anyone knowing. |
| Let a host say that it has never lost its disk, or let `init` leave a mark. | An old copy of the disk says the same. Only a running process knows that it has forgotten nothing, which is what a witness is. |

Any change shifts the draws, so a seed that passes shows little. Each scenario was played in 50 draws, as below.

| draws that break a promise | 4002289 | 4007804 | 4014894 | 4015339 | 4019249 |
| --- | --- | --- | --- | --- | --- |
| before | 48 | 39 | 50 | 50 | 20 |
| after | 0 | 0 | 0 | 0 | 14, in all of which every copy was destroyed |

The five on harsh links fail too seldom for 50 draws to tell the two builds apart, so their fix rests on the arithmetic: a run of losses goes on with a chance of 2 in 3,
and 2.5 s now holds 33 tries where it held 6 to 12.

A search that was altered to lose many more disks (it is not kept) then failed 1 seed in 8,000. From its faults, a contact had replied and then died, so that the
number reached only a standby. A start now also waits until a contact has its number, which took that scenario from 30 failures in 30 draws to none.

**What is still a guess.** Witnesses may have been cut off when the last revision was recorded. If the gateway then loses its disk, and the others are silent for 1.5 s, its revision can fall.
So can its versions, if every copy is out of reach for 10 s. The search counts both as failures. The rule for full disks trades a little of promise 4's margin for promise 1: the
record is lost if the gateway loses its disk, and every controller restarts before any has room.

A controller also no longer reminds a gateway of a revision that it has already checked in with.

## Reaching a host again

We had thought that seeds 3018358 and 3010908 were slow after a *gateway's* restart. It is the *host* that restarts. The gateway learned of that from one note every
500 ms, sent one hello for each, and then checked in less and less often, because it had a plan and was in use. Loss on harsh links comes in bursts of packets, so few tries
make long gaps. Now it tries every 200 ms with a host that has given any sign of life in 3 s, or that is the only one it still awaits, and each try repeats the hello.

Each seed's scenario was played in 100 draws (`poletop search --seeds N --write DIR`, then `poletop sim` with `--seed 1` to `100`). The time is from the last restart until every output
has had a host's answer under the last plan.

| | 3018358: draws that miss promise 1 | p90 | worst | 3010908: draws that miss it | p90 | worst |
| --- | --- | --- | --- | --- | --- | --- |
| before | 12 | 4.7 s | 9.7 s | 10 | 8.7 s | 20.1 s |
| after | 8 | 2.7 s | 6.1 s | 5 | 5.3 s | 19.1 s |

**So the miss is rarer, and not gone.** In two that were read, gateways had their assignments in about a second, and the tree then took too long.

## The panic

When a source of a slice was given up, the next was to be asked "now", by a timer, and the simulator refuses a timer that is already due. In the daemon it cost one
extra turn. The next source is now asked in the same turn. A panic is also that seed's failure now, and the search goes on.
