# A second reading of the tests and judges since a79917ef

The changes to judges, existing tests and checks were read by a reader (a model) who wrote none of the changes, and who ran nothing, so each case below is reasoned from the code.

| test or judge | what changed | as strict? |
| --- | --- | --- |
| `reversal` | It judges every change of value, the rules' fail-safes too, and goes on under overrides. | Stricter, but for 7. |
| `duplicate`, `stale`, the probe | An override excuses only its own bound, or one repeat as it comes and one as it goes. A lift ends that. | Stricter. |
| `convergence`, `duplicate` | An alarm excuses a withheld command only with a restart or a move. | Stricter. |
| `overrides` | An old disk is excused only until the override must have come again. | Stricter. |
| The plant's unnumbered fail-safes | Equipment takes a late one, and the excuse ends sooner. One that replaces another gateway's `hold` command is no longer late. | Stricter in the first, **not in the second** (4). |
| The search and its tests of seeds | Failures of `order` from an old disk are set apart as `old_debt`, which most tests pass over. | **No** (1). |
| Simulated stories, scenarios, the black box | Those with `local` gateways are played on flat trees too. | Stricter. |
| The judges' own tests | They count more cases of `reversal`, and a withheld command has a restart. | Yes. |
| The outside check | It takes exit status 4 for success. | **No** (2). |
| `traffic_stays_under_the_ceiling...`, seven `explain` snapshots | The test is the same, but the model that gives its limit allows more. | **No: a higher limit** (3). |
| `a_lost_disk_never_repeats_a_command...` | 12 kills for 8, so that some still fall after the command. | Yes. **Its workload changed,** but has all the old kills. |
| `a_child_that_replies_to_no_call...` | It sets the limit to 1,700 ms, and used the default. | **Its timing changed** (5). |
| Two counts of a calm gateway's frames; the size of a note | 19 or 20 frames in 11 s for 10 or 11; 16 bytes for 12. | As narrow. **The limits rose** with the design, and the journal has the costs. |
| `a_second_gateway_is_done_without_like_the_first` | Its host goes on answering. | Yes. **Its workload changed,** since the old one demanded a bug. A new test forbids that. |
| The gateway's tests of undoing a change | Those that demanded a change on readings that may be older now forbid it. | Stricter on values. They ask less of speed (6). |
| `a_value_that_returns_just_as_a_new_plan_comes...` | It is no longer a known issue, and its answers have stamps. | The same assertion, on **other input** (6). |
| The test of routes, and their planted bug | A table became a property test. The patch follows the new code. | Yes. |
| Two tests of overload | One is deleted with its function. The other said that one pause overloads a node, and now says that it shows no queue. | **Reversed** with the design. A new test covers queues. |
| The drivers' and the gateway's tests of confirmation | They wait for evidence, and the fake's power is 0. | Yes, but for 7. |
| SCADA's repeated off and repeated stop | An off saves 1, 0 and 0 times for 2, 2 and 1. The later stop comes from a second outstation. | Yes. The old figures demanded a bug. |
| The protocol's fingerprint, an old period's bytes, the console's mock and tests, the keepers' bench, the planner's property test | They follow new fields and signatures, or ask more. | Yes. |

No seed was changed, and no scenario file.

## What is weaker

1. **`old_debt` hides more than the open bug.** A check keeps its three earliest examples, and the search takes its failures from those. So three old debts hide every later failure of `order` in that seed. (The bug has since been fixed, and the exemption deleted.)
   They are matched by time alone, and include a fail-safe of no lower revision that cuts a lease short, which used to fail. Seeds 3714647, 31201941, 41300046 and 70000002 pass their tests only by this exemption, which nearly all other seeds get too.
2. **The outside check no longer tests a confirmation.** Its clients never say what they hold, so no device confirms, and a bound is owed only once it is seen or has settled. "A stop is confirmed" passes on status 4, which means that it is not. A lift may exit with 4 too.
3. **The ceiling on traffic has doubled:** from 773 kbit/s to 1,620 for `curtail`, and from 706 to 1,643 for `islands`, while the busy traffic that is foretold rose by 5 to 7%. The test would now pass a storm twice as large.
4. **Any other gateway's unnumbered fail-safe may replace a `hold` command** without failing `order`, if its revision is no lower. The plant does not check that the device has moved to the writer.
5. **The test of giving a child up no longer uses the times that are shipped.**
6. **A cut may wait, and a deploy may cost a fail-safe,** where tests forbade both. That is the stated price of the new rule. The known issue on slow links was closed on a stub whose cut has one stamp, while a real cut's stamps are spread.
7. Small ones. A change whose earlier cut is unknown counts as checked by `reversal`, and was unchecked. The test of a device that is off forbids `Seen`, but not `Acknowledged`.

## What the new judges still let by

- **J1: any override blunts `reversal`,** even one that bounds nothing. A write may then be put down to any unexpired answer with its value, and one innocent choice clears it. So A on cut 1, B on 2, A on 5 and B on 3 passes.
- **J1: the cause of an alarm may come after it.** A move, addition or removal of the device in any later revision counts. So does any restart since the last write, however long ago, even if the device can be read.
- **J1: `reversal` compares with writes, and not with renewals,** as the promise does. It also judges a fail-safe for want of a gateway, which the gateway exempts, so it may fail a run that keeps the gateway's rule.
- **J2 is mended only in the plant.** The black box's equipment still drops an unnumbered write of a lower revision. The outside check's judge of bounds excuses every unnumbered write after a harmed disk, for the rest of the run.
- **J2: the excuse rests on the gateway's own assignment,** so one that fails to catch up stays excused. And after a late fail-safe the plant drops the rightful gateway's lapse, even if its value differs.
- **J3: the flat replay is judged only on the promises.** A story's own limits on delay, fail-safes and traffic are not applied to it. Tests that call `simulate` directly get no replay, and seeds below 50,000,000 are still `local` or wired.

Since this reading, the outside check's clients say what they hold.

# The next reading

Another reader (a model), who wrote none of these changes either, read the commit that put the stricter judges into use, and each change to a judge or an existing test since then.

## What became of the items above

| item | now |
| --- | --- |
| 2, status 4 | `override_doors` demands 0 of a stop and of its lift. The stories of bad luck take 4 only from `stop`, `override` and `overrides`. |
| 3, the ceiling | **The higher limit hid a real rise.** With `local` gateways five boards of 13 passed their ceilings of `a79917ef`, the worst by 31%, and by 63% once frames named more routes. On flat trees none does. The test now holds each board to its old ceiling on flat trees. With `local` gateways that is a known issue, and only the higher limit is kept. Two limits in between were tried, and both fail under 40% loss: 1.5 times each old ceiling, and their sum, by 6%. |
| 4, a `hold` command that is replaced | The first mending asked whether the gateway is wired to the device. That holds of every gateway that any grid model of the run gives it, so it forbade nothing. The fail-safe must now be of a later revision than the command, and the writer's assignment must have the output. |
| 5, the pinned limit | A second test uses the shipped times, in steps of 10 ms. |
| 6 | It stands, as the price of the rule. |
| An override blunts `reversal` | A write may be put down only to the value that the rules gave last. The case of A, B, A and B is a test. |
| The cause of an alarm may come after it | Only revisions that were asked for before the alarm count, and a device that is merely added is no cause. **Left:** any restart since the last write still counts, even for a device that can be read. |
| The black box's equipment | It takes an unnumbered write of any revision, and `order` then judges that with no excuse. |
| The outside check's judge of bounds | A harmed disk excuses until it has room, and its gateway has numbered a write. |
| The flat replay | It must put convergence to the test. A story's demands of no fail-safe, of reactions within 1 s and of saved requests now apply to it. **Left:** limits on traffic do not, and tests that call `simulate` get no replay. |

## The changes since

| test or judge | what changed | as strict? |
| --- | --- | --- |
| `duplicate` | It lets a repeat by if that changes the reversion value. | Stricter, in that an override alone excuses nothing. **But any number passed at any time,** so a gateway that flipped its reversion value could write for ever, and three cases that forbade that were deleted. Both conditions are now demanded, and the cases are back. |
| `stale`, of a fail-safe that a schedule bounds | It asks the reference, on the rows that the gateway says it had. | Yes, since `schedules` judges those rows. A gateway that wrongly has no row is seen only once that check's 5 s are over. |
| `old_debt` | It names only a lower revision from an old disk. | Stricter. |
| `with_harsh_links_only_a_long_run_of_loss_ends_a_lease` | It became a known issue, in a commit about something else. | **It bounds nothing now.** The README lists it. |
| The properties of bands | No move may matter, where one in a hundred might. Values move together too, in 1,000 programs for 300. | Stricter. A view that is not sent is compared only by whether it has rows, and a new test covers views that are counted. |
| `failsafe_exceeds_envelope`, `tag_without_take_lets_go` | They look at the equipment, and at a deploy. | Stricter. |
| The keeper's tests of restored schedules | They compare saves, and not whole editions. | Yes, with the gateway's new test of which rows it follows. |
| A piece that comes back after its lift; a kept state on a full disk; a stale model after a patch; an output that is dropped during a stop | Each demanded a bug, and now forbids it. | Yes. |
| The probe's trials, a command that a fail-safe has overwritten, a rollback under a schedule | Their fakes and requests follow new guards. | Yes. The assertions stand. |
| `pass`, in the tests of seeds | Unchanged. | It passed over a relapse to a wrong computed value, which `all_pass` forbade. Both now forbid it. |

# A reading of what was put back

A third reader (a model), who wrote none of them, read the five commits that answered the reading above. It ran none of their tests, so each verdict is reasoned from the code.

| commit | as strict as what it replaced? |
| --- | --- |
| Let each excuse of the judges last only while the record shows its cause | Stricter in `duplicate`, `reversal`, withheld commands, the plant, the black box and the outside check. **Weaker in `omission`:** near an override or a lift, a write no longer dates its answer unless it has a new command's exact value. So a new value that an override clamps is dated by the end of its lease, and an outage up to 2 s after it excuses a missing reading. The old rule failed a sound run, but only an unchanged command needed sparing for that. |
| Put back what tests of failover, bands and traffic had given up | Stricter. Every old case and assertion is kept. Four of the new demands fail, and are known issues. |
| Hold a story's flat replay to its limits on fail-safes and delay | Stricter. A story that takes `record` out of its outcome still judges only the first run, as the test of a stop within a second does. |
| Search for cuts that are lifted while the judge cannot tell | Stricter. But a trial keeps only its first relapse, so a relapse to a fail-safe still hides a later one to a wrong computed value. The two are told apart by the words `(rule) until` in a message. |
| Hold only flat trees to the released ceilings | **No.** The limit of 1.5 times the released ceiling for `local` gateways failed, and was deleted. The known issue's test passes at any excess, so only today's doubled ceiling bounds a further rise. Flat trees are held as before. |

The second reader answers that a changed command needs sparing in `omission` too: an override may write its bound, and the next answer then be clamped to the same. The test of that fix is such a case.

# The later changes

The second reader read these too, and wrote none of them.

| test | what changed | as strict? |
| --- | --- | --- |
| `an_idle_gateway_soon_has_new_work...` | It is plain again, but passed over any relapse in seed 41300046. | **No.** It now forbids one to a wrong computed value. A relapse to the fail-safe is a known issue. |
| `inverters_that_could_be_served_are_in_failsafe...` | A larger grid took the place of its second draw. | **Its workload changed.** That draw is back, and passes. |
| `an_outage_well_within_the_lease_lifts_a_cut` | The story is unchanged, and is set aside, since load can decide it. | **CI no longer plays it.** Deterministic tests cover its cause. |
| Two known issues of chance | They try more draws, and one no longer names its seed. | Yes. |
| `an_assignment_is_no_leave_to_write...` | A moved device needs a fresh answer, and has a fail-safe until then. | Stricter on values. **It now demands a fail-safe,** which is that fix's cost. |
| SCADA's lift of a twin's stop | The first "off" is refused, and the second lifts it. | **Reversed** with the design. |
| A flood of calls | Challenges are bounded apart from welcomes. | Yes. Replies in all are more, of 20 bytes each. |
| The stores of earlier releases | A covered row's time left has the allowance that others had. There are more fixtures. | Yes. |
| The keeper's trials of divergence, and a log that is set aside | They skip no case. Keepers are down for 2 s between releases. | Stricter. The wait mends the rig. |
| A stop that is given with no leader; unwritten outputs; the protocol's fingerprint; a disk that lists no debts | They follow new behaviour or fields. | Yes. |
