# Mending the judges, and bounding known issues

Testers (models, which wrote none of the code) found runs that were plainly wrong and passed every check, and two that were right and failed one. The edge was about to be
rewritten, so the judges came first. Each mended check has a test with the nearest wrong record, in `testbed/verify/tests/checks`.

## Bystanders

One gateway could send but not receive, a fact was saved, and all 600 inverters under a total stayed in fail-safe for 49 s. No check failed, since `convergence` waits for every fault to end.

| option | why not |
| --- | --- |
| Fail a run above some share of time in fail-safe | A share hides one feeder in a large grid, and counts fail-safes that the program asks for. |
| Excuse any device whose scope has a failed node | That is the very case: the deaf gateway is in the scope. What matters is whether the rules *need* it. |
| Take each site's hosts from the traces | Benchmarks and the tester's script run with none, and a standby that never wakes leaves no trace, which would excuse it. |
| **Ask the reference, without the readings of gateways in trouble** | Chosen. It is run twice every 500 ms, and only while some output has been in fail-safe for too long. |

A cause lasts 3 s after its end, and a spell may then last 2 s, which together are the 5 s of promise 1. The tester's four cases now give 0, 0, 599 and 119 violations, as they should.
Of 430 seeds of the search, from twelve ranges, none failed by it alone: their faults overlap too much, and `convergence` already covers their lulls.
It did fail one simulated test, and two runs of [the merit order](timing-any-program.md). Those are known issues now.

My first version counted the 3 s twice, once for the gateway's trouble and once for the reference's finding. The test of the boundary showed that.

**What it still lets pass.** Two controllers out in an area excuse that area, though a site has four hosts. A state that its gateway reports as missing is a cause, since after a fault the language may demand that.
One link that is too slow excuses everybody, since the record has only the worst. Spells of under 2 s in all are only counted, in `failsafe_share`. A run that is void for the plant's lag is unchecked, since its gateways were starved. The peers are not held to it, since all their devices need one centre.

**Four seeds meet the deaf gateway's open issue.** In 140000000, 140000004, 140000008 and 140000012 a deploy comes while a gateway is deaf. They fail `bystanders` alone, at 28, 11, 2 and 4 outputs: 45 of the 50 that it checks, for some 3 to 6 s in the first example of each.
`the_first_seeds_with_rare_faults_pass` still asks of those four all that it did before this check existed, and asks `bystanders` too of the other twelve.
`known_issue_a_deaf_gateway_and_a_deploy_cost_the_others_no_failsafe` bounds their sum at 48, and allows them no other violation. The product's fault is not cured.

## The others

| what was wrong | now |
| --- | --- |
| A stop had no members once a deploy had dropped `limit`, so nothing was checked. Nor was a device that moved before it had confirmed. | A stop covers a dropped output while the device stays at its gateway. The tester's scenario gives 9 violations. So did 8 of 160 seeds with overrides, such as 70000047; the three that I read were that same bug. A moved device is due 5 s after the deploy must have reached its gateways. |
| `omission` dated an answer by the write that it caused. Near an override that write might be another's, so it fell back on the lease's end, and an outage up to 2 s later excused the answer. Every renewal was dated so too. | The plant notes when its gateway obeys each answer. That deleted the guess. I first looked for a bound in the order of the traces, but they give only lower ones. |
| Any restart excused a withheld command. | Only at a device that cannot be read back. |
| `reversal` went through the whole scope for each pair of cuts, and each site has cuts of its own. So a grid-wide total cost sites × pairs × readings. | Cuts are compared lane by lane, and each pair of layers once, so the factor of the sites is gone. On 100 controllers under a cap, the profile of `verify` had 20 s in walking cuts before, in a release build, and 7 s after, in a development build; both include the other checks' walks. Nothing larger was tried. Matching subtrees by a hash of their readings would gain nothing more, since the sites' own lanes cost as much. Only a deploy that moves readings between lanes needs whole cuts; in a scope of over 5,000 readings those cases are counted as unchecked. |
| The plant stopped noting a device's rows once it left the assignment, so a right fail-safe looked wrong (seeds 118800468 and 118800339). | It follows them until the device's lease has ended. |
| A row that changed in the instant of a fail-safe was taken to have come first (seed 118500833). | Either row is right in that microsecond, and only then. |
| A real run sent a schedule as text, which the keepers refused for its size, and the run passed. | It is packed as `poletop schedule` does, and a refused request voids a run. A file of 1.6 million rows, whose text would be a request of 80 MB, was then saved in 2.8 s. The simulator still sends text, since packing would redraw every seed with a schedule. |

## Bounds

A `should_panic` test passed however much worse its bug got, and no open story could fail. Now a test gives a figure to `poletop_known::Issue`, which fails if that is right or is beyond a bound.
`scripts/known-issues` refuses a test with no bound, unless it is of a wrong value, which is to be cured.

For a bug that needs luck, to play every draw would have cost the suite many minutes: one has 1,000. So a few are always played, then more until one shows it, and their mean is bounded. Those bounds are loose, since any change of
timing redraws them: 1.3 to 90 times today's figure, the most for the rarest. They catch a bug that becomes common, and not one that doubles. Where the outcome is all or nothing, as with an inverter at full power, the bound is 1 and adds little.
A simulated story is redrawn in the same way. Six seeds of `living_gateway_given_up…` gave from 1 to 777 violations, so its bound is 1,500.
The cold start's time stops at 20 s, where the simulator gives up, so it now runs for a minute more and measures the mean wait.

## Deleted

`testbed/twins` was a model that no crate used. `Message::Later` and the simulator's next build were for mixed fleets, and every round since has changed the protocol anyway.

## Tests that were changed

| test | change, and why |
| --- | --- |
| Every `known_issue_` test outside "Wrong or missed values" | From `should_panic` to a bound, on the same set-up. Those of the search now also fail if any check but `convergence` and `bystanders` does. Three try more values than before: the paces of a long report, the periods of a noisy reading, and the counts of stale hosts. |
| `a_failsafe_follows_its_rows…`, `the_judge_passes_a_failsafe…` | They were known issues of the judge, and now pass. |
| `the_write_of_an_override_does_not_date…` | Replaced by `near_an_override_an_outage_excuses_only…`, which has the same record and the nearest wrong one. |
| `interrupt`, in the judge's tests of `duplicate` | Its record left a gateway out with no cause, which `omission` now sees. That gateway is now dark. |
| Five tests of `convergence` | Their long fail-safes now fail `bystanders` too, and they say so. |
| `a_command_that_is_not_sent_is_excused…` | Its device is write-only, and a readable one must fail. |
| `a_cluster_is_upgraded_in_waves…` | It is now `…restarted_in_waves…`, with the same faults and no second build. |
| `assert_undisturbed`, `tries_before_its_leases_end` and the test that hosts stop taking turns | They take the worst figure and then compare it, with the same limits. |
| `a_gateway_that_is_moved_to_a_dark_area_is_done_without…` | It asserts that the whole grid fails safe while that gateway is heard, which `bystanders` rightly fails. It keeps its assertions, and is now a known issue. |
| The search's tests | They fail on `bystanders` too. |
| Four open stories | They were set aside, and are now played with a bound. That of the new key waits until the pole is heard. |
