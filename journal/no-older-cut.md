# How a gateway knows that a cut has no older reading

Routes and courses have since given way to [floors and marks](floors-and-marks.md). Dates, stamps and digests stay.

**The problem.** Twins answer independently, and sums of news cannot order their answers. `trail.rs` guessed from the values, with four exceptions, and [outputs went back](bugs/output-steps-back-on-an-older-reading.md).
The rule is now that a value changes only on a cut that has no older reading than its last write's. It is easy to obey. The work was in proving it soon enough, since a change that cannot be proved waits, and may lose its lease.

## The proofs

| proof | what it needs | where it is the only one |
| --- | --- | --- |
| Dates: every reading was taken after the write. | Nothing. It lags by an answer's whole age. | For 2 s after a gateway starts. |
| Stamps: every gateway's frame is later than all of the write's, by a hybrid logical clock. | 4 or 5 bytes in each frame. It lags by the spread of a cut. | A new plan, a host that died before it mirrored, slow links and slow meters. |
| Routes: the host has used, of each neighbour, a frame no earlier than the write's host did. | Twins mirror each frame's *course*, at about 8 bytes a child. Each frame lists up to 16 that it has *passed*. | One dark or calm gateway holds dates and stamps back. |

Equal cuts have one digest, which proves them equal before any course has come. A part that adds no readings passes its parent's place on. A gateway that is given up breaks no route, unless it comes back with an older frame.
Routes and digests are named in 32 bits, so about one comparison of unrelated frames in four billion proves what is not so.

## What was tried

All is simulated. With the first form, 19 of the 308 tests of whole clusters failed, for a wait of over 1 s, a fail-safe or traffic, and none for a value. Nearly all have `local` gateways, and so trees of several levels.
Each row adds to the last, and was run on those 19.

| form | failed | the longest wait among the first failures |
| --- | --- | --- |
| courses go only with batches that are due anyway | 19 | 1.54 s |
| they go at once while another twin is at work, what was passed is passed on, and a gateway asks for younger readings only after a pause | 11 | 1.15 s |
| a part that adds nothing stands for its parent | 10 | 1.04 s |
| digests, with the lease's new reserve | 9 | 1.15 s |

Then each course was mirrored twice, and stamps were added. Nine of the hardest tests were played with two lucks each, leaving one thing out at a time.

| | failed, of 18 |
| --- | --- |
| **everything** | **3** |
| no digests | 6 |
| no courses | 8 |
| no stamps | 10 |
| everything, and nodes are slower to change to a twin's frame | 7 |

[Under a hub](bugs/proofs-of-order-are-lost-under-a-hub.md), one area of four was then cut off, in twelve draws of 600 inverters. Before these, 5 draws of 8 had a bystander's fail-safe.

| | draws with a bystander's fail-safe | writes in 3 s |
| --- | --- | --- |
| courses give the true age of what they have passed | 6 | 3,581 |
| and a frame names 16 routes, for 300 ms longer | 2 | 4,028 |
| **and a host remembers 16 routes and 48 courses** | **0** | **4,085** |
| in place of that, a host refuses for 250 ms a twin's frame that has neither proof nor news | 0 | 4,336 |

**Wrong guesses.** That an idle twin has batches for a course to ride on: it has none, so its answer pinned gateways to it for 1.2 s. That an exact proof would make dates needless: it is lost with a mirror or a host.
And that changing hosts less often would help.

**Not built.** Each gateway's frame number in each answer is exact with no mirror. But its traffic grows with the square of a feeder's gateways.
