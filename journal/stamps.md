# Stamps: which copy of a `kept` row is the later

## The problem

A `kept` row was on its gateway's disk and with the keepers, and nothing in it said how old it was. Both ends inferred that from the number of the last permit. That took
two permits for each jump, so that a word could be dated, and five wrong values were still open:

| what went wrong | what had to be guessed |
| --- | --- |
| With no leader, a latch that tripped on an old or empty disk was lifted by the next restart. | Only a permit could date a row. |
| A busy row's last jumps were lost with its disk. | The keepers' copy was the only other one, and their log needs a budget. |
| A late restore tripped a latch that had been reset. | Empty keepers use the lost log's numbers again. A row at its starts might have been reset, or never set. |
| A state that was dropped and declared again kept its old row, at a gateway that missed both and restarted. | Only the keepers' copy told of a drop, and the gateway forgot since when it had had the state. |
| An empty disk could not find the hosts that remembered it. | Only a permit named them. |

Of the last round's bugs, 23 were of this family, and each had been mended by a condition. Earlier entries turned a count of jumps down because it changes a stored format.

## The design

**A stamp is a dotted version vector** (`plan/src/kept/stamp.rs`). It has the change that made the row, and the last change by each other author that the row has replaced.
A device has one writer and permits' numbers rise, so a whole *series* of permits is one author, and a stamp usually has one entry: 12 bytes. A start with no permit is an author of its own.

**A jump is reported once the disk and one host have it.** The hosts and the pole keep the gateway's signed *record* in memory. A start takes in its disk, then its hosts' records, then the keepers' copies.

**Every assignment lists the last drop of each `kept` state,** and a row has the revision under which it was last changed.

### What names an author

| option | why, or why not |
| --- | --- |
| Each start | An entry for every start, so the list must be cut, and a disk from before the cut then looks concurrent and wins. |
| Each era of the keepers, as first planned | An era begins whenever the keepers all restart, so a ramp's stamp grows by 8 bytes at every upgrade, and has to be cut too. We sketched a floor for what was cut, but a floor by permit number brings the late restore's bug back. |
| **A series, which begins with an empty log and at each roll call** | It changes just when numbers may be used again. If keepers have lost log and do not know it, a gateway finds its row ahead of its permit, and stamps it as a start would. That also keeps a thief's row with a huge number from shutting later ones out, so the keepers need no check of their own. |

A start's entry is replaced as soon as it has caught up. Without that, a rule that always says `next x(I, 0)` would leave an entry at each restart, and an image of the disk could outlive its entry.

### Rows that no stamp orders

The one nearer to the gateway stays, with two exceptions that are known and not guessed:

- A change in the keepers' present series is later than one in any other.
- If either was made with no permit, one from a revision before the device last moved is the earlier. We first let the higher revision win in every case. But a trip in an island with an old plan would then be undone by an older copy.

A released gateway may run on under its old permit, so the keepers put the row ahead of that at the release. We first had each start stamp all its rows, which does the same for free. But then a row that an empty disk has merely found
counts as set, and beats the trip in a backup that is restored later. For the same reason a row that nothing has set has an empty stamp. The first `next` of a start stamps the row even if it changes nothing.

### Where a drop is written

| option | why, or why not |
| --- | --- |
| In the permit, as before | It needs a leader, and a gateway must ask whenever it skips a revision. |
| In the site's manifest, as first planned | That can come after the assignment which declares the state again. The state would have to be missing in between, or run on from a void row. |
| "Declared since", in either | Keepers with an empty log would date every state from their stopgap, and void every sound row. |
| **The last drop, in the assignment** | It comes in the same step as the state's return, and keepers that know of no drop void nothing. It costs 9 bytes or so for each declaration that has ever been dropped, in every assignment, and a deploy that drops one makes every slice new. |

An assignment that lacks a state no longer has to be explained, so the rows "in doubt" have gone, with the permit that each drop and each skipped revision drew.

### What a busy row costs

| option | bytes to each host for a jump | why, or why not |
| --- | --- | --- |
| The whole record, signed | about 520, and 45 for each row of the gateway | 135 kB for a jump among 3,000 rows. |
| Each row with a keyed hash | about 60 | The cheapest, with no signature. But the secret comes from the gateway's key, so a board that is replaced during a rotation could not read its record. |
| **A patch, with the first 64 bytes of a new signature** | about 125 | The certificate is a piece of the record, and goes once. Rows that nothing has set are left out. |

The first two are reckoned from the sizes of the parts, and were not built. A patch names the record that it changes by a hash, so it needs no counter, does no harm late or twice, and cannot replace a record that the gateway has not read.

| for each jump | before | now |
| --- | --- | --- |
| Signatures at the gateway | 1 within the budget, and none beyond | 1 more, always |
| Datagrams to and from each host | 0 | 2, of about 175 and 60 bytes with their headers |
| Permits, and entries in the keepers' log, within the budget | 2 and 3 | 1 and 2 |
| Time until it is reported | a sync | the longer of a sync and a round trip |

Over 300 jumps a second apart, a gateway draws at most 65 permits, where the test allowed 130. The pole is patched once in 20 s at most. A gateway with no `kept` row and no write-only command sends its hosts nothing. If its pole is no host,
that gets one record of about 600 bytes at each start, unless it has the same already.

The devices that a gateway may write to were to be in the record too. They stay in the check-ins, unsigned. They count only if two hosts agree in any case, and they carry the plan's revision, so every fact would have cost every gateway a signature.
A jump that an older plan makes in an earlier form of a redeclared state is still reported first, and saved at once afterwards.
Of its commands the record has only the newest stamp, which is all that a start uses.

### Rows of earlier releases

Each takes the number by which that release dated it, under an author that every later change follows. So old rows are ordered among themselves as they were. A gateway's row has the revision of its disk's assignment.
The keepers' drops become the list that assignments carry, and the copies that those had voided are left out.

## The model

`gateway/src/models/rows.rs` runs the real stamps, rows and records through jumps, restarts with any disk, hosts that restart, lost keepers, late restores, moves, releases, drops and a retired key. That is 1.06 million states, and six planted flaws each break a property.

It found two holes in the design. A start with an old assignment set a row early, over a later one that its host had kept from after a drop. The newer assignment then voided the result, and the later row had gone.
So a `next` before the first permit now waits until the hosts have been read, and is not obeyed if the row is from a later revision.
And if the keepers had no copy at a release, nothing put the new gateway's early jump ahead of the old one's permit. The rule about moves had looked only at whether the nearer row lacked a permit.

## The search and the outside check

Of 260 new seeds from the ranges 2, 20, 40 and 50 million, four miss promise 1 by under a second, and none fails otherwise. None of the four has a `kept` state, and three fail on `1dd232bf` too.

The outside check's `known`, with seed 1966, ran once on a crowded machine. It counts as void, since its recorder was 0.16 s late. Empty disks with no keeper wrote their fail-safes in all 237 cases, and no `kept` count fell in 4,040.
Old disks still wrote one fail-safe after the new gateway, in 50 cases of 400. They reach nobody, and the device shows a running lease. A sound disk that is cut off sees just the same, and promise 2 then demands the write, so no record can help.

## What went wrong on the way

- A state that an assignment drops is still saved while an older plan serves, in case its device is leaving. We dated that row just before the assignment, which can be after a drop that the gateway skipped. So the void row came back. It has the revision of the last assignment that had it.
- The gaps between repeats of a patch doubled without regard to whether the host was heard. After a cut of 9 s a jump waited several seconds more.
- Splitting `permits.rs` turned up an older bug. A start looked for its assignment after that had been taken off its copy of the disk, so every disk that had had a permit passed for an idle one, and ignored what its hosts remembered.
  A disk from before a device came then wrote no fail-safe to it until a leader answered. The plain mend would have had a sound disk that has let go of a device believe two hosts that missed that. So a remit counts only if it is later than the disk's assignment.
- An empty disk with no leader wrote its fail-safes as soon as two hosts had vouched for its devices, one round trip before it had read their records. So a latch was lifted for 50 ms, which a tester (a model) saw.
  A gateway with a `kept` state now acts on their word only once it has read them.

## What no design can cure

With three faults the model fails, always with a disk that is put back. No leader is in reach in either of these runs until the last start.

| | run 1 | run 2 |
| --- | --- | --- |
| first | A start on disk A trips the latch, and A is set aside. | A start on an empty disk B resets the latch, and B is lost. Only the host H has that. |
| then | Every host restarts. A start on an empty disk B resets the latch, which H has. B is lost. | A start on disk A, cut off from H, trips the latch. The hosts that have that then restart. |
| last | A start on A hears H. | A start on A hears H. |
| right | reset | tripped |

In both, the last start finds a trip on its disk and a reset at H, each made with no knowledge of the other. Only a clock could order them, and no promise rests on one. The disk wins, which is right whenever it is the gateway's newest.
**So empty a disk rather than put an old one back.** The test is `known_issue_a_disk_that_is_put_back_undoes_no_jump_of_an_empty_one_whose_hosts_had_restarted`.

A jump is also lost if the disk and every host that had it are lost before a leader has heard of it. That start looks just like one in which there was no jump.

## Tests that changed

| test | what changed, and why |
| --- | --- |
| The three `known_issue_` tests in `rules/copies.rs`, and the stories `an_empty_disk_cannot_find_the_hosts_that_remember_it` and `a_late_restore_trips_a_latch_that_was_reset` | They are plain tests. |
| The two stories of a late restore | The poles also restart when the gateway's disk is lost. Otherwise they give the row back, and the situation never arises. |
| Those in `rules/copies.rs`, `moves.rs` and `states.rs` that restart with an old or empty disk | They also wipe the hosts' records, so that they still test the keepers' copy. |
| Those that drop a state | The stub's plan now lists the drop, as the keepers' does. One that skips a drop must now start afresh at once, with no leader. |
| `a_restart_is_a_jump_to_the_starts_or_to_the_row_that_was_kept` | An empty disk just after a jump has the jump, where it had the starts. |
| `the_keepers_hear_of_a_rate_each_minute_and_of_endless_jumps_within_a_budget` | It allows 7 and 65 permits, where it allowed 12 and 130. |
| `a_kept_state_outlasts_a_move_that_is_rolled_back_before_it_is_handed_over` | A gateway that has run on shows its tripped row as soon as the state is back, where it was missing until a permit. Nobody else can have had the device. |
| `a_kept_state_that_a_program_has_dropped_starts_afresh_here_or_at_the_next_gateway` | No row is handed over, where an empty one was. |
| `a_holder_that_has_missed_a_drop_does_not_hand_the_old_row_over` | It is now `…hands_over_no_row_that_counts`: any row that it hands over is void by its revision. |
| `rows_are_handed_over_only_once` | The stub keepers forget their copy, since they send it whatever the terms are. |
| `a_device_that_has_left_since_an_upgrade_is_followed_for_the_earlier_release` | Deleted with going back a release. |
| The keepers' three tests of copies, in `cluster/permits.rs` | They use stamps. A word with a number far ahead is now taken, and must not keep a later one out. A dropped state's copy is left out, where it was marked. A release must also beat what its holder goes on to do. |
