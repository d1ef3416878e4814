# Brief facts were saved, and missed their latches

**Found by** a tester (a model) who wrote none of the code. They are what [the first fix](a-brief-fact-was-never-in-force.md) had left.

**How it showed.** A fact that trips a latch was put and at once deleted. Both were saved, and the latch never tripped.

| when | cause |
| --- | --- |
| It was the fourth in a row. | Only three batches can wait, if the last is to be in force within 5 s. |
| The leader died. | The put's plan was waiting on the leader's board alone. The others planned only the newest revision. |
| Another gateway of the scope was dead. | The put's plan lacked that gateway, so the state stayed with the plan before until the deadline. The delete's plan needed no other gateway, and overtook it. |

**Fix.** What has been saved cannot wait, so the leader does not save a row's next change until its last has begun (`desk/turns.rs`). The end of a timed row waits likewise.
And at a gateway a state or a `hold` output takes each plan in turn, until that plan's deadline and while its lease allows (`rollout.rs`).

**What failed.** At first every program's saves waited. That shifted a stream of values, and failed a test with slow links. It is of use only if the program has a state or a `hold` output.
And a plan's turn first ended just before its deadline, which is the very moment at which a state takes a plan that lacks a gateway.

**Tests.** `sim/brief_facts.rs` has one for each, and so have the stories.

**Cost.** Such a save is answered up to 1 s later, and 3 s with a dead site. Six pulses in a row take 5.6 s to save. With a dead gateway, a state takes the second of two quick changes only at the first one's deadline.

**Limits.** A request does not wait once a later one for its row has come, nor beyond 6 s before its deadline, nor if it is the fourth in one row's burst. The queue then does what it can, as before.
