# A queue of changes, and a keeper's memory

An independent check sent ten changes in 11 s to 1,000 processes. Seven were answered at the same instant, up to 29 s after they
were asked, though some had long been in force. A keeper's peak was 539 MB.

`benches/saves GRID examples/programs/curtail.rules` shows both with five real keepers and nothing else, on
`poletop generate lakeshore --seed 7`. **Every figure here is one run on a shared machine, at a load of 80 to 240 on 32 cores.**

## Answers

Twenty puts at once were answered after 0.4, 0.7 ... 2.9 s, and then the other thirteen all at 8.7 s. The cut at 3 s gave it away: that
is when the client hangs up and asks again. The first answer went to a closed connection, and the copy waited at the back of the
queue. Now a copy is answered as soon as its first is committed, and the twenty come 0.4 s apart.

The first version answered from the ledger of any leader. Seed 7 of the keepers' fault test caught it: a founder's ledger may hold
a change that is on its own disk alone. A leader now answers only once it has committed an entry of its own.

## Compiles

Followers already compiled only the newest revision, but they are as fast as the leader, so that was every one. Now a follower rests
four times as long as its last plan took, 3 s at most. Over the twenty puts its CPU went from 15 s to 4 s. The price is that during
a queue its slices are up to 3 s older than the leader's.

Slices are now sealed in parallel. A put still takes about 0.4 s here, nearly all of it the compile.

## One compile for a queue

On real machines the keepers fell behind two saves a second (`real-machines.md`, run 13), where an earlier commit had kept up.
We suspected a regression, and found none: 4148f6c is no faster than b838533 here.
One compile for each fact leaves no margin. `benches/saves`, at a load of 180 to 270:

| | one after another, ms | last of twenty at once | last of fifty at five a second | leader's CPU in all |
| --- | --- | --- | --- | --- |
| 4148f6c | 380-600 | 9.5 s | 12.6 s, and growing | 59 s |
| b838533 | 230-410 | 7.2 s | 6.9 s, and growing | 45 s |
| facts share a compile | 390-480 | 0.73 s | 0.82 s; all took 0.40 to 0.85 s | 28 s |

The first column follows the machine's load. At first we had ruled batches out, because "each change must be refused if the program
would be refused after it". That asks too much: a state that is never planned need not compile. So the facts that are waiting are applied
together, compiled once, and logged as one entry, so that no keeper can plan a revision inside it.

- If the compiler refuses them, they are halved until it takes them, or one is left to be refused.
- A second change to the same row waits for the next batch. Otherwise a bad row would be called saved.
- The first fact is never held back to wait for company.

A fact now waits for two compiles at most, however many come. **That is under 1 s only while a compile takes under about 0.4 s.** On run 13's
leader one took about 0.75 s, going by its 1.3 saves a second. Compiling only the scopes that a fact reaches would mend that, and is not built. We looked for something cheaper with
`perf`: 93% of a keeper's time is the compiler's, and no function has over 6% of it.

## Slow links

The check also saw saves stall for 13.8 s, until 5.6 s after slow links had healed. Its schedule, made again, did not stall, so
that very case is not explained for certain. Slowing the leader's links does give such a stall: 90 processes, 900 to 1,400 ms each way
for 7 s, and a put every second. Seconds until each put was answered:

| | 1st | 2nd | 3rd | 4th | 5th | 6th |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2.4 | 6.3 | 5.4 | 4.4 | 3.4 | 2.4 |
| copies answered at once | 2.5 | 3.8 | 5.0 | 4.1 | 3.2 | 2.4 |
| and the next change judged while the last is committed | 2.3 | 2.4 | 2.5 | 3.8 | 2.9 | 2.1 |

Each change used to wait for the round trip of the one before. Now up to eight (since [raised to 32](keeper-links.md#a-queue-of-programs)) are on their way. A leader's entries are committed in
order or not at all, so a change can be judged as if those before it were saved. The fault test passed seeds 0 to 1,499 after this.

With all five keepers slowed, saves all but stop until the links heal, and the last came 1 to 3 s after that. We guessed that
elections stayed slow after slow links (`pace.rs`). They do not: in 40 simulated seeds a put was saved within 0.7 s of the healing.

## Memory

Nothing leaked. A compile ran on a new thread and on one more for each core, glibc gives threads heaps of their own, and it kept
what each had freed. MB resident among the five keepers, 3 s after:

| | the deploy | 5 puts | 25 puts | peak | a put, ms |
| --- | --- | --- | --- | --- | --- |
| before | 98-106 | 242-272 | 337-457 | 457 | 390-650 |
| four threads | 85-91 | 172-227 | 189-243 | 243 | 380-420 |
| and `malloc_trim` after each compile | 32-41 | 59-73 | 75-102 | 199 | 380-420 |
| and one heap for all threads | 31-40 | 34-39 | 36-40 | 133 | 620-950 |
| instead, fixed thresholds for trimming and mapping (chosen) | 29-34 | 33-35 | 33-36 | 119 | 410-500 |

`malloc_trim` does not shorten the threads' heaps, and glibc raises the threshold at which `free` does so whenever a large block is
freed. These two calls are the only `unsafe` code. Another allocator would need none, but would change every pole too; it was not tried.

## Still slow

The check's storm, made again on 1,000 processes at a load of 240: answers came one by one, and a keeper's peak was 189 MB. But a revision
still took 2 to 3 s, so the wait reached 21 s, with an election in it. The same program compiles in 0.35 s beside less work,
and the busiest keeper used a third of a core, so it was probably short of CPU. That was before facts shared a compile.
