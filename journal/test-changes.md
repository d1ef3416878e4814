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

**(b)** `f5` has no inverter, and the helper refuses an empty list. `f2` to `f4` are all the other feeders that have any.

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

**Not yet reviewed.** `full_disks_refuse_saves…` waited for an alarm in `status`. Alarms are each keeper's own, and once the one
that answered had never tried to write, though it showed the other two as `disk_failed`. The test now waits for two in that state.

**Seeds kept out of the tests.** `fault-search.md` lists seeds that fail and are "not in the tests". They are open bugs.
