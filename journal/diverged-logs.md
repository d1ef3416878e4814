# Choosing between two logs that have diverged

**The problem.** Keepers that lose every disk, or go back a release, begin a second history, and use the eras of the first again. A disk that was away
[could then win a founding](bugs/a-former-keepers-log-replaced-all-since-a-restore.md).

| option | |
| --- | --- |
| A keeper deletes its log when it loses its seat | It may have been dead at the time. Its log may also be the only copy that is left. |
| Pledge only to a founder that has a seat in one's own log | A successor may rightly have the only copy of its own seating, if one keeper lagged and another's disk is old. |
| A restore raises the era as it is applied | A disk that has compacted that entry would have a lower tip than a shorter one that replays it. It does nothing for a cluster that an earlier build restored. |
| Number eras by the calendar | Three empty boards would outrank the real keepers, and one wrong calendar would do so for years. |
| **Compare what each log knows to be saved** | Tips and saves cannot disagree within one history, so ordinary foundings are as they were. |

## Which is the later history?

There are three signs: a higher revision, a later date, and a later date in a log that has no seat for the other keeper. A log is abandoned on signs from two keepers. Two signs from
one keeper do only if they include the seat, or if no other keeper that is heard has a log.
Only keepers that it names count, and successors that the slices name, with one sign each.

Random trials shaped that rule. Half of them are *blind*: the restored keepers hear no controller, so they may begin below the lost revisions.

| rule | failed | why |
| --- | --- | --- |
| A higher revision at one keeper, or later dates at two | 2 of 120 | After a blind restore, one old disk had the higher revision, and the new history gave way to it. That was worse than going by tips. |
| Any two signs, of revision and date | 12 of 900 | With one disk old, a single keeper was left to speak against a former one. |
| The seat as a third sign | 9 of 600 | Former keepers and an old disk founded an era by themselves, and its leader then gave today's keepers its snapshot. |
| Leaders check too | 4 of 1,200 | That second cluster had logged a loss, which gave it the highest revision and the latest date. And members that were holding an election told nothing, so they pledged in vain. |
| Two signs from any one keeper | none | But a tester found that [one spare could outweigh two sound keepers](bugs/one-spares-log-replaced-a-majoritys.md). |

## When two old disks agree

After a blind restore that began below the lost revisions, a former keeper and a keeper with an old disk could agree against the one other keeper that they heard.
They could not tell that from one old disk with a wrong calendar. So each report now says whether a majority of its log's own keepers are heard to have that history.
If so, its later date counts as the seat does. If that depends on a keeper that is not heard, the other log founds nothing and gives it no seat. That costs
availability only between logs that have really diverged, and a board with an empty disk in the missing keeper's place ends the wait.
