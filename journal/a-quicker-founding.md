# A founding takes fewer trips

**The problem.** When every controller restarts, outputs that have long lapsed wait for the leader's word, and the keepers must first found an era. Promise 1 allows 5 s for all of it.
In seed 5336 the links are harsh and the founder is a pole, whose 256 kbit/s the restarting trees fill. Each one-way trip then takes 300 to 500 ms, and the word needed eleven after the handshake:
one to meet, four for the two rounds of pledges, two for the snapshot, two for the era's first entry, and two for a read. The seed missed its deadline in 3 of 48 draws.

## What was changed

Each row is that change alone, in the same 48 draws of seed 5336. Times are means, in ms from the restart. The last word is the last reply that any gateway had.
The first save is from the cold start at the beginning of the seed. A mean moves by about 100 ms by chance.

| change | founded | first commit | last word | first save | draws that miss |
| --- | --- | --- | --- | --- | --- |
| none | 2,560 | 4,031 | 4,913 | 3,367 | 3 |
| Each step is taken when its report comes, and not at the next tick. | 2,368 | 3,884 | 4,776 | 3,315 | 1 |
| The second round of pledges answers the questions from before it. | 2,560 | 4,041 | 3,895 | 3,367 | 3 |
| A snapshot brings the entries that follow it. | 2,407 | 3,051 | 4,430 | 3,046 | 2 |
| A pledged keeper asks nobody, and a new leader asks about stops twice a second, not ten times. | 2,451 | 3,789 | 4,729 | 3,375 | 1 |
| A question goes upstream under the number that is needed, and 32 stay open, not 4. | 2,588 | 4,089 | 4,808 | 3,367 | 3 |
| **all** | 2,474 | 3,149 | 3,854 | 2,973 | 0 |

**Why the second round is a read.** Those who confirm it were still pledged to this founder after it began. Any later era needs one of them, so none had begun by then, and no earlier one can save.
The founder's log therefore has all that was saved before the round. The reply still waits for the manifests, and those for a ledger that is known to be committed.

**Questions that never ended.** A pole with a keeper asks its depot, and the depot asks that keeper's board. Each question made the other ask a new one, 14 times a second. The numbers then overflowed the list of open questions,
so an early question waited for the reply to a late one.

**Every keeper asked every depot.** After a start each keeper delivers its plan, and each of its questions made each depot ask each host. In seed 110000005 that was 334 questions a second among 12 controllers.
A depot now asks about one slice at most once in 150 ms. That was not measured by itself.

## What was not done

| option | why not |
| --- | --- |
| Send the keepers' short messages in the links' datagrams, twice. | It would save QUIC's handshake and its repeats. But the links do not know a peer's role, and the queue costs more than either. |
| Let a leader reply on a lease, with no round trip. | A clock that stands still would stretch the lease. Hosts already use the second that the design allows. |
| Prove the lead with a round of reports while the snapshot is on its way. | It is a third kind of read, for about 400 ms in the draws whose question comes just after the founding. |

**A wrong guess:** that the keepers' own chatter filled the link. It is a quarter of the founder's bytes, and notes and mirrors are most of the rest.

**What is left.** The worst of the 48 draws has 62 ms to spare, and the median 2 s. The rest of the tail is that queue.

**Test.** `a_founder_replies_to_a_question_as_soon_as_a_round_that_began_after_it_has_ended`.
