# Changes to tests, reviewed

A fault test that fails is not loosened. If the test itself is wrong, it is replaced by one as strict, and someone who did not
write the change checks it. This is that check, of the changes that `git log --diff-filter=M` shows in the tests of faults and in `verify`.

| change | was the old test wrong? | was the new one as strict? |
| --- | --- | --- |
| (a) The search excuses two-level trees on harsh links | **No** | **No**; narrowed, and the rest is a broken promise |
| (b) `with_all_its_hosts_dead…` names its feeders | Yes | Yes |
| (b2) The same test, after standbys were chosen anew | Yes | **No**; restored |
| (c) The keeper model seats only the first to pledge | Yes | Yes |
| (d) A late write ends the running lease | It fixed a faulty design in place | Yes |
| (e) The deadlines of `convergence` | | Good links: yes. Harsh: **no**; tightened |
| (f) `duplicate` excused A, a late B, then A | **No** | **No**; already undone |
| (g) `lost_save` counts 4 cases, not 3 | Yes: the refusal is a case | Yes |
| (h) The textbook peer's test holds the feeder over its limit | Yes: the spoiled total was unused | Stricter: it has a control |

The others are formatting, renaming, or more seeds and cases.

**(a)** The brief's first promise has no exception for slow links, and the design excuses six harsh hops, not four. So the old
search was right, and the system does not keep promise 1 there. That is not fixed, and `docs/promises.md` says so. Also, the
excuse comes from the system's own `explain`, which was changed in the same commit. And it was too wide: one deep scope excused
every device of the grid. Now only the devices of scopes with a second level are excused.

**(b)** `f5` has no inverter, and the function that it calls refuses an empty list. `f2` to `f4` are all the other feeders that have any.

**(b2)** With the new standbys, killing the hosts of `p3` also kills all those of `p10`, so `f4` is rightly touched. But `f2` and
`f3` are in other areas, where nothing could go wrong. `f4` is the one that shares an area with the victims, as a feeder must for
a late claim to harm it. The test now loses each of the six poles of `f1` in turn, and requires that `f4` be judged at least once.

**(c)** The old model seated any restart of a keeper that pledged. `count_pledge` keeps the first incarnation that it hears
(`or_insert_with`) and ignores later ones, so the counterexample could not happen. The new model says the same, gained pledges
that go unheard, and its four flaws are still required to fail. The change was made before the model's first commit, so it was
checked against the code, not as a diff.

**(d)** The old test held the gateway to a rule that caused a real double actuation (seed 4802). The system was changed, and the
new test again lists every reply and actuation exactly. The model of the link finds the duplicate under the old rule in nine
steps, and none under the new.

**(e)** "Still for 2 s, then right within 3 s" is 5 s from the last change, or 3 s if read harshly. `verify` takes 3 s after a
reading and 5 s after a fault or a save, so it is never looser than the brief, and on good links a device must *stay* right. On
harsh links it had to be right at one moment in the second before the deadline, and nothing after that was looked at: it could
then fail safe for ever. It must now also be right at some moment in the lull's last 5 s. That is still less than the promise.
On mesh radio nothing is checked, and the cases are counted as unchecked.

**(f)** For a while the check was loosened to pass seed 4802, and a review accepted that. The device really was set to A
while it held A. (d) is the fix, and the check is as it first was.

**Seeds kept out of the tests.** `fault-search.md` lists seeds that fail and are "not in the tests". They are open bugs.

## The SunSpec test, the browser test, and the independent checker

| change | was the old test wrong? | was the new one as strict? |
| --- | --- | --- |
| (i) SunSpec: regulation must hold for 1.2 s | Yes | Stricter |
| (j) SunSpec: a fail-safe that crosses a reversion is no repeat | Yes | **No**; narrowed |
| (k) The browser's links went from 20 to 120 ms | Not the kill test | **Not the same test**; it now runs on both |
| (l) `fence`: a restart ends a pause | Yes | Yes |
| (m) `lease`: a lease may end as it begins | Yes | **No**; narrowed |

All but (k) were made before their first commit, so they were checked against the code and their description, not as diffs.

**(i)** One good look could be met by a limit that nobody was renewing. 1.2 s is longer than the device's timer.

**(j)** The device can revert between a controller's read and its write, and no client can prevent that. But the new count excused
the first fail-safe after a reversion however late it came, even from a controller that had read the reversion. It is now excused
only until a controller reads the limit. Driven by hand, a device counts 0 repeats without that read and 1 with it. The test
passed, in one run.

**(k)** The delay was raised for another test, which must see a feeder over its limit. Slower links hardly make rehoming easier,
but they change its races, and nothing was wrong with the kill test. It now also runs on a fresh cluster at 20 ms, and passed on both.

That run failed elsewhere: a used login link did not say that it was used. The fault was the page's. It asked for its session a
second time, and the later refusal replaced the first. With each answer held for 400 ms, the old page showed the wrong reason.
The page was mended (1b19fed), and the test is unchanged.

**(l)** The timeline forgets a pause at a kill, and sends no `resume`. The kill's own span covers the time until the restart, so no
moment at which the controller could not write is let off.

**(m)** `docs/device-link.md` says that a late write ends the running lease at once, and both can come in one microsecond. But the
correction did not look for the late write, so it would also pass a write that was applied just as it expired. It now requires an
`expired` write to that output at that instant. This was tried on two made-up records, with and without one. The real record was
not found, so `checks/independent/first/result.md` still counts by the looser check, which let off one case.

## The last keeper, full disks, and merged histories

Checked by reading the diffs and the code around them.

| change | was the old wrong? | is the new as strict? |
| --- | --- | --- |
| (n) `the_last_keeper_can_still_look` expects `p1`, not `s1c` | Yes, once standbys were chosen anew | Yes |
| (o) `full_disks_refuse_saves…` waits for seats, not the alarm (eea8b7a) | **No** | **No**; restored, and now stricter (6105207) |
| (p) `merge` takes only the first machine's history (4d6828f) | Yes | **No**; a lost history shows, but only in part |

**(n)** Since abcba77 a substation's second standby is a pole, so `s1c` is no host of `s1a`. The test stops the same two keepers,
still names one exact holder, and `s1c` is still the only keeper that can answer. It must now ask a pole about that site.

**(o)** The old test was right: two disks were full and `status` showed no alarm, because the keeper that answered had never tried
to write. eea8b7a stopped asking for the alarm, and so would have passed that bug. The system was mended (fd0c4a3: with no leader,
`status` has every keeper's alarms). 6105207 restores the old condition word for word, after the new one. Each wait has its own
90 s, so the alarm could now come later than before; nothing else is looser.

**(p)** Revisions are worked out on the first machine, from its own history. With another's history beside them, saved revisions
were called "never saved" (run 13 in `real-machines.md`). That was wrong. But the new code decides less. With no history:

- `lost_save` counts every answered request as unchecked. `verify` prints that, and `run` and `merge` print the total. Before, it
  was judged against the other machine's history, which was sound for that check.
- `mixed_revision` skips its "never saved" test, yet still counts a traced write as **checked**. That is silent.
- `convergence` leaves out the time from an unanswered request to the next answered save, and counts **nothing** as unchecked for it.
- The exit status is still 0, and the JSON report has no unchecked counts.

So a run with unchecked `lost_save` cases must be read as void, as run 13 is. No test covers this line of `merge`. Not done, and
as strict as the old: work the revisions out again after merging, from whichever history there is, or make a missing one an error.

Since that review, `merge` calls a run void if a request went unanswered and there is no history. That has no test yet.

## After saves began to be confirmed

**(q)** `four_of_five_come_back_from_a_power_cut_with_one_disk_old_empty_or_corrupt` made a disk old by dropping its last record.
That record was the save. Now it is the save's confirmation, so the test would have passed with the save still there. It now drops
every record from the save on. Seeds, limits and the rest are as they were. Reviewed below.

**(r)** The planted bug `acknowledging-before-the-sync` escaped 400 seeds, because it no longer did what its name says: a keeper writes one
record at a time, so by the time a save is confirmed it is synced, even with that bug. The patch now also answers without waiting for the
confirmation. The search and its checks are unchanged. Reviewed below.

### Review of (q), (r) and all else since `b838533`

By someone who wrote none of it. No limit, seed or check was loosened. One benchmark had lost part of its point.

- **(q): as strict.** The disk again lacks the save itself, and the test panics if the save is not found on it.
- **(r): sound.** The risk was that the search now catches the added half, and not the missing sync. `poletop search --seeds 0..40` fails
  0 seeds with no bug, 0 with the added half alone, and 11 with both. Those read say "acknowledged before it was synced to two disks".
- **`in_force_ms`: faithful.** It runs from the fact's own sending, and borrows only from a later revision, which holds the fact, that was
  asked for before the fact was answered. A gap: the record does not say which facts were batched. So one that reached no device at all
  gets a time, and not infinity, if such a later change reached some.
- **`largest_feeder`: faithful.** A tie needs the same inverters and the same number of hosts. Lakeshore has none (1,000 controllers,
  seeds 1 to 3: the next has 17 hosts against 52 to 60), so only the copies in `largest` are pooled. That grid is not the benchmark's, and
  its figures should say so. In `largest-harsh` four holds in five start no episode, so it times only feeders that had recovered.
- **The limit on starved controllers: accepted.** No check changed, and those runs still fail. Their plant was some 400 ms late, so the
  benchmark calls them void anyway. It excuses no run whose plant kept time.
- **Small scopes rooted at a pole.** The tests that fail a root use `probe.rules`, whose root was already `p3`, or the village's `f1`,
  which has seven sites. `each_site_of_a_small_feeder_that_a_pole_heads` covers the new shape, and `root_and_child` got a bus so that its
  root stays the root. But **`faults-heads` no longer hits the root of most feeders**: its fault-hit p50 is 2 ms. The new `faults-roots` does.
  Simulated, seed 8, p50 / p99: 150 / 466 ms in 156 episodes at 1,000 controllers. At 200 it has 180 / 515 in only 87, too few to count.
  That scenario is the reviewer's own. Someone else has read it: it counts devices as the compiler does, but may break a tie otherwise.
- **`backstop-readings`** steps every 1.5 s, not 2. A setpoint later than the next step is charged to that one, so figures over about
  1.1 s are not to be trusted. That is still beyond the deadline. `thermal-readings` only became heavier.
- **`--no-traces`** is off by default. A run with it has not been checked for phantoms.
- The rest add cases, rename, or move code: `pass_in_draws` keeps seed 7035's draws, and the count of hosts is still exact.

## After poles were given a reserve

`each_site_has_two_standbys_in_its_area_and_no_pole_has_many_duties` asked for three distinct hosts. It now asks for distinct hosts, four
for a pole and three for a substation controller. The tests that stop "every host" of a site are unchanged, and so now stop four.

### Review of that, and of all else since `b9231f8`

By someone who wrote none of it. No limit or seed was loosened.

- **The count of hosts: as strict.** It is still exact, the hosts must still be distinct, and a pole's duties are still at most four.
  With three of four stopped the "every host" tests would be about something else. That case has its own test, `…goes_to_its_reserve`.
- **`substations_that_are_cut_off…` (6a45440): stricter, but on another workload.** It keeps its assertion and gains a deadline, but it
  now has less sun and a surge. The test as it was before also still passes, in one run.
- **`seeds.rs`** only gained seeds.
- **`a_head_stays_with_a_feeder_that_is_whole_on_its_side` did not test its fix.** With `keeps_a_tree_whole` taken out of
  `Standing::review`, it passed, as did every other test in `crates/sim`. It is kept. Beside it is a cut that f4's poles cannot follow,
  the only one of the 127 cuts among s1b and p1 to p6 that failed f4 without the rule (seeds 1 and 2). The new test fails without the
  rule and passes with it. **The rule has a price**, as this shows of seeds 1 to 12:

| cut off | with the rule | without |
| --- | --- | --- |
| s1b, p1, p2, p5, p6 (new) | f1 fails safe in 9, f4 in none | f4 fails safe in 9, f1 in none |
| s1b, p1 to p6 (old) | f1 fails safe in all 12, until the cut heals | no fail-safe |

## The third independent check's own corrections

By someone who wrote none of it. They were made before the first commit, so they were checked against the code and `results.jsonl`.

| correction | is it as strict as the promise? |
| --- | --- |
| `init` gets a folder of its own | Yes. It is set-up, and no check changed. |
| A fact's life runs to the first write after it | The old was wrong, but **no**: that is the *first* device's, and the rest could stay under the fact for ever. |
| The doctored lifetime is tripled | Yes for an early end. Nothing doctored a late one. |
| `standbys` fails all four hosts | It fails every host, as before. But **the reserve is not judged**: `living_host` still excuses any three controllers out, so `rehomed` and the deadline say nothing of a site whose fourth host lives. |
| Seed 3 is run for its spare substation | Yes: `keeper_replaced` was checked once. Seed 2, which ran on the earlier commit, was not run again. |

No case has two results on 6ceee7e8, and none has none, so nothing was played until it passed.

`timed_fact_ends_everywhere` now asks that every device be down by the same limit, and stay down, and a doctored record with one
that lingers must fail it. `operators.py` then passed with seeds 1, 2 and 3, in one run each (4705ceb8).
This and the new test of a head are the reviewer's own. They are reviewed below.

## Review of the changes that came with stand-ins, and of three before them

By someone who wrote none of it. No limit or seed was loosened. Where a piece was "taken out", the simulator's tests were run once without it.
All else was judged by reading.

| change | verdict |
| --- | --- |
| `a_slice_that_a_pole_sealed…` lets 1 s pass after each offer | **As strict.** The assertions are the same. Without the wait, a forged slice that was only being kept back would look refused. |
| `each_site_has_two_standbys…` gives a substation controller a reserve | **As strict.** The count is still exact, and is worked out from the grid. |
| `age-restarts-at-each-hop.patch` | **The same bug.** Only a line of context changed, and every planted patch applies. |
| `a_holder_keeps_a_slice_back…` (new) | **Sound.** It asks for each of the three waits exactly. No standby in it offers an older revision. |
| `a_feeder_that_straddles_a_split…` (new) | **Sound.** It fails with stand-ins taken out. |
| `a_stand_in_says_nothing_until…` (new) | Only adds seeds. They were not run against the faults that they found. |
| `a_retired_inverter_is_let_go_within_four_seconds…` (new) | **Sound, with every host alive**: 3.50 s. It has no lower bound. With p2 dead it takes 3.77 s, and with p2 and s1a dead **4.16 s**. |
| The console's test names its field exactly | **As strict.** Only the way that it finds the field changed. |
| `a_head_stays_with_a_whole_feeder…` (e3b43ed) | **It tested its rule when written, and no longer does.** It fails with both stand-ins and `keeps_a_tree_whole` taken out. With stand-ins, every test in `splits.rs` passes without the rule. |
| `timed_fact_ends_everywhere` (4705ceb) | **Stricter.** The old check stays, and a doctored record fails the new one. A fact's *start* is still judged at the first device alone. |

### The fourth independent check's correction

`save_in_force` asked for a new revision at a feeder's inverters even after a put of the value already in force. It now asks that only where
the feeder's facts changed. **It is as strict as the promise.** Deploys and all saves that change a fact are judged as before, a doctored record
hides a fact from it, and `save_kept` still finds every acknowledged save in the history. As before, it looks only at the end of the run,
so it says nothing of how soon a save takes effect. Saves that change nothing still count as checked.

Two other things changed with it. `convergence` now also counts writes after the end, which is no looser. And a missed deadline on
reordering links is now labelled so. The miss is still counted, but that label is **not a limit that the documents state**.

After that review, the two tests in which a head stays with its whole feeder also run with a link for each device, where there are no stand-ins. Their old cases are unchanged.

## Review of all since `09b83cf`, and of three tests before it

By someone who wrote none of it. No limit or seed was loosened. Each test in the table passes, and was run once with its fix taken out.

| test | without its fix |
| --- | --- |
| `f4_goes_on_without`, with a link for each device | **Stricter.** Without `keeps_a_tree_whole`, `…standbys_could_not_follow_it` fails again. Its sibling passes, as it always did. |
| `a_substation_controller_that_fails_with_both…` | **Sound.** 112 fail-safes with no reserve, and as many if a stand-in does not start the reserve's watch. |
| `a_host_that_is_cut_off_alone…` | **Sound.** 18 fail-safes without `is_alone`. It judges fail-safes, and not who holds what. |
| `a_pole_that_is_cut_off_while_packets_are_held_back` | **Sound, but thin.** It fails without the standby's part of 9c48341, but passes without either `is_swollen` or the earlier `confirmed`. |
| `a_parent_that_was_long_away…` | **Sound.** It fails, but only in the seed's own draw, so a shift in timing may blunt it. |
| `followers_plan_after…`, and the two new tests of `disk.rs` | **Sound.** Each fails. |

**The held-back pole can still miss its second.** In seeds 25 to 124, which the test does not play, 1 cut in 600 waited that long
(seed 45, p5, 1.07 s), against about 20 without the fix. The test was drafted wrongly twice before its first commit: with a program whose
writes `spells` cannot read, and cutting a pole again before it had its site back. As committed it does neither.

The rest were only read. They add cases, or let `benches/trade-offs` and the OpenDSS test write over their own grids.

The two fixes of 2d32471 had no test. These are the reviewer's own, and nobody else has read them yet:

- `a_host_that_is_cut_off_gives_up_a_site_that_follows_its_own` has 33 fail-safes without the fix.
- `a_reserve_starts_its_stand_in_once…` counts starts in the log: up to 11 in 9 s without the fix. Fail-safes were too rare to test by:
  1 of 440 random cuts had any.

The test of the substations' reserve now shares `Stage::example_village` with the first. Its scenario is the same.

## Review of 2b50cef, d39daca and the two tests of 08d8c62

By someone who wrote none of it, by reading only: nothing was run. No test's limit, timing, workload or seed was changed.

- **The simulator's disk is harsher for one deploy, but not everywhere.** A replaced copy stays old for 5 s, where it was 1 s, and the daemon waits 1 to 4 s. It is **softer in three ways**, which want fixing:
  (1) a put-off copy is never torn, where a crash in its first second tore one in three (the daemon renames, so it tears none);
  (2) a second change that joins a waiting copy is safe 5 s after the *first*, so perhaps at once, where the daemon may begin a new wait; (3) a waiting copy lands even if the disk has filled since.
  Its wait is also fixed, so a crash never leaves the daemon's random mix of one deploy's old and new copies.
- **The step-down is sound.** It is what Raft does on missing a quorum, keeping term, vote and log, so no acknowledged save is lost. Incarnations never return, so true reports depose only a leader that could not commit. Stale ones for a majority of seats could depose a sound leader, but expire in 2 s, so not again and again.
- **31803's test is sound, but may be thin.** It does not assert the step-down, and d39daca changes the draws at a crash. It should be seen to fail without its fix again.
- **The two tests in `splits.rs` are sound.** The first judges fail-safes, not who holds the site. The second needs exactly one start, so an empty log fails it.

The three softer ways were fixed in `ca20edf`, which has not been reviewed. Nor has `shared_pole.rs`, beyond a reading, and 31803's test was not run again without its fix.

## The second check's `splits:56`

It fails on `ab3ee58` and `ca20edf`, with a reaction of 1.9 s, and the check is unchanged. By the record, the over-voltage lasted 250 ms on links that hold packets back. One pole's cut never came before it had ended, and the
check waits for that pole's next cut, in a later episode. The benchmark's definition counts such episodes apart.

On `52f1e90` that seed passes and `splits:18` fails, at 1,245 ms, in the same way. The reading is over the limit for 200 ms in every 600. The first such moment fell in a head's takeover, the second did not reach one pole, and the check
waited for the third. It is again unchanged.

## Review of ca20edf, and of the changes up to a529f0b

By someone who wrote none of it, turning each fix off in turn. No test's limit, timing, workload or seed was changed.

- **The simulator's disk is acceptable, not exact.** It is harsher than the daemon, but for one way: a crash just after a deploy keeps the new copy one time in three, where the daemon keeps the old for at least 1 s.
- **`shared_pole.rs`,** the two tests of the late dial, the tree's and the reserve's all fail without their fixes.
- **31803's test** fails without its fix, but in one draw of 21. **25047's** does not.
- The review found that sites [could take turns](takeovers.md#the-slowest-reactions-had-one-cause) in a split of many parts. `hosts_that_can_do_no_better…` is the reviewer's own scenario, on the three seeds that showed it.

## Review of the tests of one-way cuts

By someone who wrote none of it, taking each fix out in turn. Every test that was new by `ec1935c` failed without its fix.

- **`two_substation_controllers_that_hear…`** first demanded that the third controller take both sites, and was wrong: at seed 5 one site is small enough for its pole to keep. Its first replacement asked only that
  the sites be given up, and **a reviewer refused it as less strict.** The second allows the pole only a small site. That failed at seed 1, which showed [a real flaw](swamped-poles.md). It has been checked, and is as strict.
- **`…a_dropped_output…`** replaced a test that passed without its fix. It has the same limit.
- That a host stops discounting its own old claim after 3 s has no test.

The two tests of `80d5634` fail on the code before it. They and the last two of `seeds.rs` have not been reviewed.

## The sixth check's `let_go`

Its author corrected it after seeing results. A reviewer agreed that the old rule was wrong, and **refused the new one as less strict** in two cases. The second replacement closes both, and another reader
found it at least as strict as the first. It has judged only simulations so far. [Its result](independent-checks.md#the-sixth) has the details.

## Idle connections

The first form of `idle_connections_make_room_for_a_revocation` also passed on the code from before the fix, since it was content with any
one of 256 connections being open. It now asks that an early one still be open, and fails on that code. It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core).

## Guarded deploys

No limit, timing, workload or seed changed. In `tests/run/inspect.rs` and the tutorial, each `deploy`, `promote` and `rollback` on a
live village now has `--yes`, since its effect is large. One of those tests has a fault: `why_says_where_the_break_is_when_a_lease_lapses`.
`a_deploy_warns_of_what_it_leaves_behind` reads the warnings from `--json`, since standard error now has the preview too. The console's
test of a dropped output sees the same refusal in the dialog, before anything is signed.

## Inspection through gateways

No limit, timing, workload or seed changed. It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core).

- **`why_says_where_the_break_is_when_a_lease_lapses`** failed on the new core, and is now `…when_the_root_is_lost`, with the same program and fault. A part
  that has lost its parent now writes fail-safes itself, so no lease lapses. The test still demands the fail-safe's value and the name of the lost site, but as a
  missing reading. `a_lapse_is_shown_with_the_sites_that_are_not_heard`, in the crate `inspect`, asserts what the old one did, on a gateway that gets no answers.
- **`sites_and_why_follow_a_rehoming…`** no longer asserts that the epoch rises, since there is none. It asserts that the standby hears every gateway.
- The controller's `stock/tests.rs` speaks over real sessions in place of hand-made packets. Its cases and assertions are the same.

## The plant's process, with real gateways

It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core). The TCP device link is gone, and with it the subject of three tests in `tests/plant/main.rs`.

- `a_caller_that_stalls_talks_nonsense_or_never_reads_holds_up_nobody` is replaced by `a_flood_of_nonsense_at_one_gateway_holds_up_nobody`.
  Datagrams cannot stall or go unread, so it floods one gateway, from a stranger and from a controller's address, while every gateway must go on calling.
- `a_controller_drives_an_inverter_and_the_record_says_so` is deleted. Every test in `tests/run` does that with real controllers.
- `only_a_controller_of_the_area_reaches_a_device` is deleted. The plant no longer decides whom to trust: the product's gateway does.
- `python/test_gateway.py` went with the Python gateway that it tested.

In `every_kind_of_fault_is_carried_out_and_survived`, the count of traces now leaves out those of gateways. Its faults, timings and seed are
the same, but its `link = "per-device"` no longer means anything. `whole_areas_on_real_links…` counted three areas' clock offsets, and now
asks for the device traffic of every controller.

## Gateways as the one writer, and control in Noise sessions

It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core).

| test | change, and why |
| --- | --- |
| `tests/plant/revocation.rs` | Deleted with the device link that it spoke. `tests/sunspec/thief.rs` plays a thief with a pole's real key against real gateways. Lists of the revoked under a keeper's seal are gone too; `only_an_administrators_signature_revokes` covers what replaced them. |
| `curtailment_drives_stock_inverters_through_faults` | Now has gateways. Its faults are the same, plus a paused gateway. The feeder must now be regulated while a pole is paused, where that had to cause a fail-safe. It waits for no takeover in the log, since there are none. The timer is 3 s, not 1, and regulation must last 2.2 s, not 1.2. The nominal voltage is 100. |
| The daemon's `links/tests.rs` | Deleted with the device link. |
| The daemon's `tests/transport` | Frames go through `Links` and Noise, with the same limits, faults and seeds. A frame's 60 bytes now include its kind and length. `a_message_held_up_by_a_cut…` failed, because frames no longer open the connection that it assumes. For a while it opened one first, and it has been [restored](#what-was-restored). |
| `a_replayed_or_altered_packet…` | The altered packet has a new counter, and replays and forgeries are now counted apart, exactly. |
| `a_revoked_controller_is_cut_off…`, `a_controller_at_anothers_address…` | Must now hold for both sessions and QUIC. |
| `either_end_can_restart…` | Is about sessions. `a_message_for_a_peer_that_has_restarted…` covers QUIC. |

## The simulator's tests on the new core

It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core). Every schedule and seed is as it was, and every run is still held to every promise. Nobody holds a site now, so a test that
named the holder cannot be kept word for word. *Undisturbed* is new: no fail-safe, and every reading reaches every setpoint of its feeder within 1 s,
counted from the first reading that would move `oldest` by over 1%. The old tests timed only a standby's first write.

| test, by its old name | it asserted | it now asserts, and why |
| --- | --- | --- |
| `a_pole_that_hears_but_is_not_heard` | a standby within 1 s, then home | Undisturbed, and home at the end. That pole is the root and still hears its children, so it goes on serving its own gateways. |
| `a_flapping_cut`, `a_crash_loop` | no fail-safe, at most 5 writers | Undisturbed, and home at the end. **The count is gone**: the computing host follows each flap, and the gateway is the only writer. |
| `a_site_whose_standby_is_down_too` | exactly the third host | Undisturbed, the third or fourth host, then home. The reach doubles, so both are asked. |
| `a_standby_that_is_cut_off_with_the_old_root…` | the site never moves | Its inverter is undisturbed, and home at the end. |
| `a_pole_that_is_cut_off_while_packets_are_held_back` | a standby's setpoint within 1 s | That, or the pole's own setpoint from readings after the cut, for the same reason as the first row. |
| the two of `a_child_that_cannot_reach…` | the child loses its site | Undisturbed. The child now keeps its site, and a standby of the root answers it. |
| `heartbeats_that_are_held_back…`, `a_lost_heartbeat…` (twice with `unwitnessed`), `controllers_that_are_all_held_up…`, `a_root_that_comes_back…` | no site ever moves | **Looser in that**, since hedging on a late reply is the design. Standbys may serve a pole for under 2 s at a time. New: no fail-safe, or undisturbed, wherever the outage is shorter than a lease. A first draft asked instead that a pole compute 90% of its setpoints, a number with no reason behind it, and failed at 57%, 83% and 88%. |
| `with_every_keeper_down…` | home, a standby, home before second 25 | The same, and a later hedge is allowed if it ends at home. |
| `shared_pole` | a third host between 4.8 and 6.1 s | Every reading from 4.8 s on arrives within 1 s. s1a still computes the site, though another standby may answer first. |
| `a_bus_moves_to_another_controller` | exactly p2, then p5 | Undisturbed; p2, then p5, never p2 again, and p5 at the end. |
| `the_old_plan_outlives_a_root_or_a_leaf…` | a retired inverter is served past 4.5 s | Every inverter that stays is undisturbed. The retired one was only a witness of the old plan, and its gateway now stops taking answers for it at once. |
| `a_retired_inverter_whose_plan_has_died…` | a fail-safe write, not a lapse, by 3.6 s | The fail-safe value by 3.6 s. A lapse is now a write by the gateway. |
| `links_that_are_too_slow_do_not_multiply_traffic` | under 2.5 times the packets of standard links | Under the same number of packets as that came to on 88b231a, 9,952. Standard links are now calm, and send half as many. **As a ratio it was looser**, and the old test has been restored. |
| `a_crowded_parent_gets_fewer_frames…` | under 4.7 frames a child | Under 4.7 when calm, and under 400 / 64 when busy. **That was looser when busy**, and the old test has been restored. |
| `a_reserve_starts_its_stand_in_once…` | no fail-safe, and one start of a stand-in, since a restart left a gap in the readings | Undisturbed, which measures the gap itself. A first draft asked for one waking, and failed: a part that nobody wants now sleeps, by design. |
| `each_level_of_a_tree` | found a site's controller by its row | Takes its first host. There are now more sites than controllers. |
| `hosts_that_can_do_no_better…` | at most 5 moves of a site | At most 5 wakings of each of its parts, from the cut on. |
| `two_substation_controllers_that_hear…` | who holds their sites, and that they take few | No fail-safe, and a third host computes each. **What they take is not counted**: computing a site takes it from nobody. |
| `f4_goes_on_without`, `unwitnessed.rs` | ran also with a link for each device, or with no witnesses | Neither option exists. The cases remain. |

`cases.rs` gains the eight cases with states or `hold`, and plays every case with `readings_only`, as the reference reads it. Two of the new ones may have no leased output, so
they need no convergence case. Their final commands must still be exactly the expected ones.

## History through failures

It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core). `history_and_alarms_come_through_failures` was corrected before it was first committed.

It first compared the recorded energy with the plant's, to 1%, and failed by 1.85%. Part of that was a fault of the system,
which [was fixed](history.md#what-went-wrong), and it then failed by 1.03%. The rest is the gap that a gateway's restart is
allowed to leave: the killed gateway has 4% of the village's rating, and the sun shines for only 20 s. The faults, their
times, the seed and the 1% are unchanged. That one gateway's energy is now taken to be in proportion to the rest of its
feeder, and the test also demands that **every other gateway has every period, exactly once**, which it did not before.
Before that failure, the two faults that must raise alarms had been lengthened from about 10 s to about 15 s, to suit a slow machine.

## The six independent checkers

It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core). `checks/independent` is deleted: it judged holders, fences and a device link that no longer exist, and no test ran it. So are `benches/held-back`, which timed
takeovers under faults, and `benches/trade-offs`. All are at `88b231a`. In their place `scripts/test` runs `testbed/checks/black-box` on real processes, and sixteen scenarios in simulation.
[independent-checks.md](independent-checks.md) says which schedule went where. **These are not as strict.** They are smaller, their victims are mostly fixed, and
nothing black-box now checks roles, revocation, timed facts or that a save is on two disks. The project's own tests still check those four.

No write can now arrive too late to have effect, so `Outcome::Expired` is gone. `versions_and_revisions_never_go_down` forged such a write. It now forges a fail-safe, with the same four cases and verdicts.

## The tests of the old controller, the device link, the plant and the checks

It is reviewed [below](#review-of-the-changes-that-came-with-the-new-core). The old tests are at 88b231a. `rules` is `crates/edge/gateway/tests/rules`, `models` is `crates/edge/gateway/src/models`,
and `edge` and `link` are the tests of those modules in `crates/edge/protocol`.

### Deleted with the old controller

| old test | why it went | what covers the property now |
| --- | --- | --- |
| The model of site ownership, with its seven flaws | There are no claims or epochs. One writer is now so by construction. | `models`: order, no second actuation and leases, with six flaws. `edge::tests::model` has "it settles". |
| `devices/tests.rs`: three tests of claims and bids | There are no claims. | Nothing needs to. |
| `a_heartbeat_for_anothers_site…` | There are no heartbeats. | `readings_for_another_gateway_are_refused_and_counted` is the new way to speak for a site. |
| `a_holder_keeps_a_slice_back_until_its_standbys_have_it…` | No slice is kept back. The old plan goes on serving instead. | `rules`: `a_new_plan_takes_over_for_good…` and `a_new_plan_that_covers_less…`. **No unit test has a first host die in mid-rollout while its standby lacks the slice.** |
| `a_frame_for_anothers_child…`, `an_answer_for_anothers_parent…` | Ported under the same names. | They now also try a gateway, and a part that is asleep. "Heard" is a reply, where it was a count. |
| `a_slice_that_a_pole_sealed…`, `a_sealed_slice_that_cannot_be_run…`, `a_host_that_asks_again_and_again…` | Ported under the same names, with the same times. | The slice is broken at a gateway's output. Two datagrams of one small slice count as one copy. |
| `a_resend_fills_the_gaps…`, `endless_demand…`, the two tests of `time.rs` | Moved with their code. | `link::fragments`, `budget`, `link::clock`, and `a_message_that_was_held_up_is_dated…` |
| `a_first_round_trip_that_was_held_up…`, `links_have_slowed_after…` | There is one estimator, and no state of having slowed. | `a_round_trip_that_was_held_up_is_soon_forgotten…`. It keeps the bound after four quick trips, but not the exact value after one. |
| `steps_stand_out_from_noise…` | Bands replaced the step detector. | `endless_news_costs_each_host_a_few_packets…` bounds oscillation. |

### Deleted with the device link

| old test | what covers the property now |
| --- | --- |
| The three of `codec.rs`, and `the_worked_example…` | There is no stream. `link`: `no_altered_shortened_or_reflected_datagram…` and `a_long_message_goes_in_pieces…` |
| `only_a_higher_epoch…`, `a_holder_may_claim_again…` | `an_answer_from_a_controller_that_is_no_host…`, `a_host_that_is_cut_off_from_the_tree_does_not_fight…` |
| `the_fence_and_the_lease_outlive_their_channel` | `a_failover_and_a_failback_write_nothing`, `a_lease_runs_from_the_oldest_reading…` |
| `repeated_and_backward_writes_are_not_hidden` | The gateway makes the versions, and the plant records all that it writes. `versions_and_revisions_never_go_down` shows that the checks would see it. |
| `a_renewal_only_lengthens…`, `a_write_may_end_sooner…` | `a_new_value_may_end_sooner…but_a_renewal_never_shortens_a_lease` |
| `a_late_write_is_the_last_write_and_ends_the_running_lease` | **The rule changed.** It kept a controller from writing one value twice. A late answer is now never written, and the lease runs on: `an_answer_that_comes_too_late…`, and `models`. |
| `the_holder_gets_the_columns_that_it_asked_for` | `a_sample_is_missing_once_it_is_old…` reads the second of two columns. |
| `what_no_controller_would_say_is_a_violation` | `a_command_that_is_no_setpoint…`, and the fuzz target `datagrams` |
| `what_a_revoked_controller_wrote_lapses…` | `what_a_revoked_host_asked_for_lapses_at_once…`. For a while only a weaker test did. |
| `revoking_a_dead_controller_leaves_alone…` | `revoking_a_dead_host_leaves_alone_what_its_standby_has_renewed` |
| The fuzz target `device_link` | `datagrams`, which is the old `controller` with gateways added; `edge`; and `assignment` |

### The plant and the checks

The plant's rig now writes by hand. No figure or tolerance in a test of the physics or of episodes changed.

| test | change |
| --- | --- |
| `each_device_reports_on_its_own_phase…` | A phase is now a gateway's. It asked for 150 distinct phases among all inverters, and now asks for 85% of what chance gives for the buses, and that a bus's devices share one. |
| `the_record_has_writes_and_lapses…`, `a_cut_holds_both_directions…` | One test, with a real gateway and controller. Times are bounded, where they were exact, but a lapse must still be at its lease's end exactly. A cut now loses datagrams, so nothing arrives late. The same is asked after a kill with each disk, a pause and a cut of the gateway. |
| `a_violation_closes_its_connection` | Deleted. There are no connections. |
| `a_feeder_through_two_areas…` | That a controller reaches only its own area is now `a_controller_of_another_area_reaches_no_gateway`. |
| Two comparisons of `clock_offsets` | Deleted. The record has none. |
| `verify`'s honest record | Rebuilt with two gateways. Every doctored case is kept, and breaks the same checks. |
| `only_a_kill_excuses_the_lost_tail_of_a_trace` | It counts 46 unchecked commands, not 1, since the gateway's trace of them survives. A gap in a gateway's trace is never excused. |

## Review of the changes that came with the new core

Reviewed by someone who did not write the change: every section from "Idle connections" on, and the diff of the tests since `88b231a`.
The old `false_alarms`, `rehoming`, `dead_link`, `changes`, `keepers` and `shared_pole` were put back and run on the new core at `92d0042`, and 17 of their tests failed.
The figures are from that commit unless they name another. A verdict with no figure comes from reading.

### Rejected, and since restored

Each of these was looser, and hid a regression. [The last review](#review-of-all-from-88f3375-to-48efb41) checked what they are now.

**The search's old seeds had become other trials.** This was not listed. The draw that chose a kind of device link was deleted, and that
shifted every later draw. So each seed that `seeds.rs` names for an old bug had other faults and requests, and no longer tested that bug. The draw
is restored for seeds under 2,000,000. Six of them were written out, and their events are again those of `88b231a`.
Seed 14388 then broke promise 1 in 3 of 21 draws, until [the system was changed](last-search.md). At `48efb41` it passes in draws 1 to 20, and in its own.

| change | the regression that it hid | now |
| --- | --- | --- |
| `links_that_are_too_slow_do_not_multiply_traffic` | Slow links multiplied traffic by 5.4, where 2.5 was allowed. The bound had been made a fixed number of packets. | Word for word as at `88b231a`, and it passes. |
| `a_crowded_parent_gets_fewer_frames…` | A crowded parent got 5.17 frames a second from each child, where under 4.7 was asked. The bound had been moved to a run with no sun. | The workload and bounds of `88b231a`, and it passes. |
| `a_message_held_up_by_a_cut…` | A failed dial dropped its messages. The workload had been changed to open a connection first. | [Restored](#what-was-restored). |
| The black-box check, in place of six | It had no partitions, bad links, grid deploys or deadlines, and allowed a lapse to be 1 s late. | [It has them](#what-was-restored). It is still small, and does not stand in for an independent check under load. |
| A revoked host's last value | A thief's value lasted up to 2 s after the gateway learnt of the revocation. | [Restored](#what-was-restored). |

### Rejected, and still so

**The search never has harsh links on both hops for a whole trial.** The brief's promise 1 has no such exception, so this is a miss that the search does not count.
With them, 2000318 and 2000377 missed it, among seeds 2,000,000 to 2,000,599. At `48efb41` the first still does.

### Looser than they needed to be, and tightened

| change | verdict |
| --- | --- |
| "No site ever moves" became "standbys serve for under 2 s" | On standard links no standby computes one setpoint in 120 s, so **that is asserted again**. On the others the old assertion fails. Standbys take over for a moment 23 times on unreliable links in 120 s, and 121 times with packets held back in 200 s, where it was never. No device fails safe, and the inverters that were timed reacted within 0.7 s. That is accepted as the price of hedging, but **no test bounds how often it happens**. |
| `controllers_that_are_all_held_up…` | It also began to look only after the last pause, which was not listed. For the two short pauses it now looks at the whole run again. |
| `history_and_alarms_come_through_failures` | The 1% was wrong, since `history.md` allows the gap. But the estimate cancelled the killed gateway out of the sum, so that gateway could have recorded nothing, or double. It must now have from a quarter to all of its share. The longer faults are accepted: they are harder on the history, and the test also passed with both at 10 s, in one run. |
| The search lets a second-edition request be refused | The old demand was wrong for a program that a fact makes invalid. But the excuse covered any refusal, for any reason. [Narrowed](#what-was-restored). |

### Accepted

| change | verdict |
| --- | --- |
| The search spares a gateway's disk if several controllers lose theirs | Promise 4 used to assume that the gateway never forgot, so nothing is taken back. That rule [is gone](#boot-records). Without it, 2000121 and 2000937 used a version twice. **It is wider than the assumption**: it applies to any two controllers, in any area and at any time. In 2000121 only two poles and the gateway lost their disks, while the area's substation controller was down with its disk whole. |
| `a_flapping_cut`, `a_crash_loop` | The count was of a mechanism that is gone. The host now changes twice in each flap, with no fail-safe, and every reaction is timed, which is new. |
| `a_standby_that_is_cut_off_with_the_old_root…` | The old assertion passed at `92d0042`, and failed at `e8447c3`, where a standby answered for a moment in seed 3. It now depends on luck, so it was not restored. The new one times the device. |
| The rest of the simulator's table | They named a holder. The replacements time every reading, which is stricter for a user. `hosts_that_can_do_no_better…` is looser by the number of parts, and counts wakings, which write nothing. |
| `why_says_where_the_break_is…` | As strict. It asks for the same value and the same lost site, and the lapse has its own test, though not on real processes. |
| `sites_and_why…`, guarded deploys, the daemon's other tests | As strict, or stricter. |
| `idle_connections_make_room_for_a_revocation` | Stricter than its first form: the oldest must be closed, and an early one open. |
| `curtailment_drives_stock_inverters…` | Stricter. The steady time is still longer than a lease, which the gateway now enforces, a paused pole must cost nothing, and every inverter must end at its fail-safe. |
| The tests deleted with claims, heartbeats and the device link | Those mechanisms are gone. This was judged from the tables above, and not by reading each replacement. |

Seed 2000566 then missed promise 1. At `48efb41` it passes in 21 draws of 21. It is in no test.

## Boot records

These are reviewed [below](#review-of-all-from-88f3375-to-48efb41), where the excuse for promise 4 is narrowed again. [The entry](boot-records.md) has the seeds.

| change | why |
| --- | --- |
| The search no longer spares any gateway's disk. | Stricter. No other draw changes. |
| It does not demand promise 4 if a gateway and all its hosts and contacts lose their disks, each within 2 s of the gateway's outage. | The promise assumes that a copy survives. This is **looser in an area with one controller**, where the old rule spared nothing and four seeds failed. Such a seed must keep the other promises, and all four when it is played again with one disk kept. |
| That rule has been replaced. The simulator notes which disks have each record. A gateway is excused from promise 4 only from when it chooses a number after faults have destroyed the record that it needs on every disk that had it, and those were at least two. | **Looser** where a host never had the record, because it was down or full: the old rule counted that host as a surviving copy (4006561). **Stricter** in that it excuses one gateway and not the whole seed, and goes by the disks and not by a guess of 2 s. The seed is no longer played again with a disk kept. |
| A count may begin again at 1, once, after its gateway takes up a device that a deploy had removed. | The language keeps a state only while its row exists. In 3700962 the inverter is in revision 5, not in 15, and in 20 again. |
| A kill does its damage to a disk once. | The plant names most gateways twice, so the damage was repeated at the gateway's next kill, even one with `disk = "keep"`. Some seeds now lose fewer disks, as their scenarios always said. |
| The simulator takes 15 ms to sync boot records, and a crash before then loses them. | Stricter. It took no time. The drivers of three other rigs now report the sync. |

## What was restored

These are reviewed [below](#review-of-all-from-88f3375-to-48efb41).

| test | what it asks now | what changed in the system |
| --- | --- | --- |
| `a_message_held_up_by_a_cut…` | Word for word what it did at `88b231a`. Its rig now tells the transport when a session last heard the peer, as the daemon does. Two new tests try 40 lengths of partition, and a peer that never returns. | A dial to a neighbour that was heard in the last 30 s is kept up until those 30 s are over, and pinged twice a second. |
| `what_a_revoked_host_asked_for_lapses_at_once…` (new) | A lapse at the instant of the revocation, as the old test did. Other new tests ask that a thief's renewal prolong nothing, and that a controller drop a revoked child's or parent's frame. | A gateway remembers which hosts have granted each lease. Every edge forgets a revoked host. |
| `the_highest_claims_of_a_stolen_host…` | What it did, and the lapse as well. | The same. |
| `revoking_a_dead_host_leaves_alone…` | The standby renews *before* the revocation, as it did at `88b231a`. It had been moved after, which passed only because the thief's lease ran on. | The same. |
| The search's refusals | One is excused only if the reference finds the program invalid with the facts of some revision that may have been in force. A new test has a right refusal and a wrong one. | Nothing. |
| The black-box check | A second cluster has partitions, bad links, grid deploys and a deadline. A lapse may be 50 ms late, not counting time in which the checker itself stalled. The first cluster has the same faults as before, but its packets pass a relay, its meters count from different numbers, and its program has a second output. | See below. |

**The first fix for revocation broke another test.** `a_pole_that_is_revoked_does_not_fight_its_standby` failed in 10 runs of 20: the root dropped the pole's frame, and answered
the whole feeder with its fail-safe for 120 ms. The test was left alone. A part now waits for the standby, as it does on waking, and a gateway leaves a host as soon as it sees a sealed list without it.
The test then passed 36 runs of 36.

**The simulator now holds a long message as the daemon does.** At first that made seed 14388 fail, by an old fault on other draws, and it was kept back until the system passed.

**The black-box deadline was corrected once, before it was first committed.** It timed every sample, and 90 of 2,070 took over 1 s. Those moved no setpoint by 1%, and [such a change may wait for a
renewal](../crates/edge/protocol/README.md#bands). It now times steps that move a second output.

**That deadline was missed in about one run in four,** by one step in some 85, which took 1.0 to 1.2 s. The check was right. A move that crosses no threshold was not acknowledged on its way
down, so if the last one was lost, or its host failed while holding it, nothing noticed until the next renewal. Since `24a866f` the last move of a burst is asked after. A first form of that cut the misses to 2 runs
in 15, and this page has no later count. No promise was broken in any of these runs, or in 24 rounds of `--only random`.

A new SunSpec test drives active and reactive power over Modbus RTU through a real gateway. The planted bug `writing-while-the-last-start-holds` no longer applied, and was brought up to date.

## Renamed, and not changed

In the simulator's tests `rehoming.rs` is now `failover.rs`, and `pace.rs` is `crowded.rs`. Four tests had names from the first design. Their bodies are as they were.

| was | is |
| --- | --- |
| `a_pole_that_wakes_from_a_pause_believing_that_it_is_in_charge` | `a_pole_that_wakes_from_a_pause` |
| `a_reserve_takes_over_from_a_live_holder_though…` | `a_reserve_serves_a_site_whose_home_is_alive_though…` |
| `a_root_does_not_take_its_site_back_while…` | `a_root_comes_back_while_it_cannot_reach_the_standby_of_a_dead_child` |
| `a_host_that_is_cut_off_alone_takes_no_site_from_a_live_holder` | `a_host_that_is_cut_off_alone_disturbs_no_site_of_a_live_host` |

## Review of all from `88f3375` to `48efb41`

By someone who wrote none of it. Simulations and unit tests were run. The tests of real processes, the black-box check among them, were only read.

### What the system does not pass

**Seed 4209280 breaks promise 4, in 6 of the draws 1 to 8.** Its own draw passes, so a search no longer shows it. The site's hosts are c10, c5 and c1. The gateway, c10 and c1 lose their
disks. c5 keeps the record, and is running, but a deploy moves the site to c4, c9 and c1. The gateway never asks c5, and uses its first number again.
A copy survived and could have been reached, so the search rightly does not excuse it. It is not fixed and is in no test. [The promises](../docs/known-issues.md#what-cannot-be-cured) now list it.

    poletop search --seeds 4209280 --write out && poletop sim out/4209280/scenario.toml --seed 2

### The excuse for promise 4

The old rule was wrong, since it spared disks that no promise spares. The new one was **not exactly the promise's assumption**. It is stricter in that a copy
which survives out of reach excuses nothing. It was looser in four ways.

| it would have hidden | now |
| --- | --- |
| Any later fault of order at that gateway, since all its writes from then on were left out. | Only the one step back is excused. The later writes must rise among themselves, through later restarts too. |
| A version that fell when only the *revision* was lost, and the number survived. | The two are judged apart. |
| A gateway that made only two copies, or never replaced a lost one. The excuse goes by the copies that were made. | The search still would. The new `the_boot_record_goes_to_every_host…` asks for every copy, and for a lost one within 21 s. It fails without routine check-ins. |
| A gateway that ignored a copy in the memory of a controller whose disk is full. | Unchanged. Only disks are noted. |

Seeds 3708047, 3716720, 3736906, 3742321, 4019249 and 4006561 were each played in nine draws. Of those 54, 44 need the excuse, and all pass its narrower form.

### The rest

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| A count may begin again | Yes. A state lives only while its row does. | Yes. It is allowed once, only at 1, and only if a saved grid in between lacks that inverter. |
| The black-box deadline times only steps | Yes, by [the design](../crates/edge/protocol/README.md#bands). But the target said "a change", so it now states the 1%. | **It is less than every change**: one sample in eight is timed, and the rest are held only to the 2 s of promise 2. It times `echo`, and does not look at `highs`, the output that the step moves. Stalls of the checker are taken off with no cap, but are printed. |
| `Unsecured` tags each message with its pair | Yes. It took another pair's message, as no key would. | Yes, and packets are the same size. It still cannot tell two sessions of *one* pair apart, which only the tests with real keys do. |
| `a_frame_is_dated…`: a rival must want us | The rule changed. | Stricter. It asks for both cases. |
| `a_worse_host_must_be_much_fresher…` sets the reach | The rule changed for a standby that is no longer asked. | Yes, with the test beside it. That allowed any margin from 10 to 310 ms, and now asks for 290 to 310. |
| `wanted_until` | Only the method changed. | It was the same assertion. It now asks for the exact time. |
| `a_dropped_output…` in 1 s | The rule changed. | Stricter. The lapse comes sooner, and is still timed to 30 ms. |
| `the_frame_of_a_revoked_child…` | Its rig was: a part that nobody wants now sleeps. | **No.** It still caught a frame that was kept, but a sleeping part passed it too. A gateway now keeps the part awake, and the old assertions are back. It fails if the frame is kept. |
| The three restored tests | No. | Yes. The two of traffic have the bodies of `88b231a`, but for a message. So has `a_message_held_up_by_a_cut…`, whose rig calls `note_silence` as the daemon does. |
| Refusals, revocation, the sync of boot records, damage done once, long messages in the simulator, panics | Yes, or they are new. | Yes, or stricter. |
| The planted bugs | Only their context changed. | They are the same bugs, and each patch applies. |

The tightened tests and the narrower excuse are the reviewer's own, and nobody else has read them.

### The independent check's changes to its own judge

Two were to its rig, after runs that were void because its relay was over 1 s late, and both records of the repeated seed were kept. One added doctored records.
The fourth moved "a lapse has the last version that was sent" from `order` to a check of its own. **That is as strict**: the two conditions together are the old one, and either fails a run.
It is also right, since in the cases that were read the version rose.

Its nine findings are **a gap in the documents, and no bug**. The socket's driver does not send a value whose lease has already ended, as promise 2 requires, and then sends that value's
lapse. `clients_are_told_what_is_in_force…` asks for just that. But the page promised every write to a client that keeps up. [It now says what happens](../docs/driver-socket.md#slow-clients-and-dead-gateways).
