# Hosts and mirrors

**The problem.** [The model of twins](twins-model.md) has no values, plans, keys or cost of computing, and its only partition is of one child from one host. This is how its rules 4 to 6 became
`protocol/src/host` and `controller/src/running`, and where they had to differ. [The child's end](twins.md) has a page of its own.

All figures are simulated, and are single runs on trees in which each pole aggregates, unless stated. The tests that are counted share few seeds, and any change of timing moves the marginal ones, so a
difference of two or three failures means nothing. Few changes were measured by themselves.

## Four hosts without four times the work

A host keeps a table of frames, and a *gist* of it: the oldest reading, how many gateways are missing, and counts of news and moves. A frame updates the gist, and its own sender's timer, in two tournament
trees. So a packet costs time in the logarithm of the children, and the controller looks only at the parts that have heard something or are due.

Only a *pass* looks at every child. A host makes one when the gist shows that some edge could use it: once in 180 ms while values move, when readings are much fresher, and at once for news. A twin that nobody
counts on makes one only for news, and frees its evaluator after 6 s. A test shows that it reads no cell for mirrors alone. **The time for each packet on real processes has not been measured.**

| 398 gateways, packets a second, before the last rows of the next table | frames up | answers | mirrors | between levels |
| --- | --- | --- | --- | --- |
| flat, calm | 430 | 552 | 321 | 0 |
| by poles, calm | 448 | 559 | 616 | 173 |
| by poles, `two-teams` | 1,337 | 2,540 | 1,447 | 943 |

A calm gateway gets 1.4 answers for each frame, where the model has 1. In the traces that we read, its echo fell due before the last of the wave had come.

## A twin's choice

An answer names one frame of the child, and an aggregator must join it with exactly the frames behind that one. So the host that sends a frame up also mirrors a *choice*: the id of each child's frame, and one
digest of their whole names. That is about 3 bytes for each child, where whole names would be 8. A twin keeps its children's last 16 frames, and builds the view only when an answer names it.

If timers depend on the part, the choice also says how the pasts were lined up. That rests on dates, which differ from host to host, and the parent's answer picks moments by their place.

Traces needed no change. A mirrored frame keeps its maker's name, and the choice was traced by the host that made it.

## Where it departs from the model

| departure | how we knew | what it did |
| --- | --- | --- |
| **A host that anybody needs calls every overdue child,** and not only its own. A call from the parent makes it needed. | Across a split no mirror comes, and no side had a whole tree. | It was there from the first run, when 30 of the 44 tests of failover and splits failed. |
| **A call holds for 1.2 s,** so the caller gets each frame. A child on an old plan, and a twin that is called, send only to callers. A busy child says that its next frame is due in 250 ms, and mirrors carry that. | With one reply for each call, readings waited 1.25 to 1.54 s. | 22 of 42 failed. One flag and one mode went. |
| **A child whose frames come only by calling is answered too.** | A root that was cut off went on echoing its gateways with older and older answers, until their alarm. | 10 of 42 failed, with the next row. Slow failovers fell from 39 in 60 to 23. |
| A child tells a new host at once that it is chosen. | It chose on an echo, the host did not know, and the lease lapsed. | |
| A frame that was called for is not mirrored. | Three callers fed each other, so the one in use called 600 ms late. | |
| The caller pays for a reply. | Replies emptied the child's tokens, so its urgent frames went only to the useless host. | |
| Tokens for news and moves are each child's, and not the host's. | 17 gateways had news in one tick, and one got 30 answers in 150 ms. | A test holds endless news to about six answers a second. |
| A gateway is waited for if its carrier fell silent too, or if nobody has had reason to call it. | A twin counted a living gateway as missing. | To wait for *parts* in this way sent 453 inverters to fail-safe when an area was cut off with its hub. |
| A host asks for younger readings if an answer cannot be dated for a new session. | A frame from before a session is never sent on it. Starts ended in fail-safe at 0.3 to 0.5 s. | |
| Once a frame is late, another host's must be 100 ms younger to replace it. | A twin's stale, short answer won by 40 ms of dating. | |
| With fewer hosts than a poor link needs, each note goes in copies. | With one host, four lost answers ended a lease. | Relapses in 1,000 seeds fell from 8 to 5, amid other changes. The old edge has 11. |
| **Not built: a child that no output can do without is given up only by the lease.** | Only the compiler can know that, since outputs are computed at gateways. | The model says that it is most of the fail-safe on four harsh hops. |

## Wrong guesses

- **That a host should ignore mirrors of a child that is punctual,** so that a thief could inject nothing. A twin that had sent once then hid the true host's frames for a second. It went. A direct frame
  still displaces a mirrored one whatever its id, and a thief who is a host can answer gateways anyway.
- **That a twin need not tell news to a child whose answer is what it last sent.** The first host may have moved the answer in between. On real processes news then took up to 1.3 s after one failure.
- **That an output should ask for younger readings whenever its route changes.** The calls changed the route, so it never ended: a parent got 16 frames a second from each child. Only a first value asks now.
- **That a table should keep to one of a child's hosts until another is a tick younger,** to save routes. Reactions over 1 s rose from 2 tests to 6, and the fail-safes stayed.
- **That one call should always hold.** False calls made up 30% of a busy scope's frames. A child that has a host of its own now sends copies only after a second call.

## Why `two-teams` is slow

On 300 real controllers `two-teams` had a median of 155 ms, against the old edge's 50, and three times the bytes at the busiest board.

Its cap makes the whole grid one scope, and an answer has one count of news. So one feeder's news is news in every answer, though the cap never binds: three in four answers between controllers had a new count.
That spends every child's tokens, so its own feeder's news waits as a move. And all four hosts of a parent tell all four of each child: 1,280 pairs were talking on 80 edges.

| 80 controllers and 20 episodes, one run each | p50; worst, ms | answers a second: to controllers; to gateways |
| --- | --- | --- |
| the old edge | 48; 137 | |
| twins, under `one-team` | 0; 2 | 425; 984 |
| twins | 123; 260 | 2,695; 3,387 |
| a frame counts only the news of the lanes that go up | 74; 195 | 2,520; 3,441 |
| the same, with endless tokens for news | 1; 58 | 9,102; 12,060 |
| a child's own host counts an answer as news only if it leaves that child's firm band | 29; 57 | 2,609; 3,293 |
| the same, and a twin only if rows have come or gone since it last told that child | **0; 2** | **857; 2,289** |

The last row is the commit "Try telling news only to a child whose firm band it leaves", which is taken back. Its first half is how news is already judged on the way up, and should go in. Its second half would
lose a twin's news that changes only a value, as when a gateway compares the feeder's peak with a limit. For that, mirrors must carry each child's bands, and a twin must know on which side of them the child was.
[That has since been built](news-and-bytes.md).

## A wrong answer on the way

A gateway woke from a pause of 11 s, read old calls, and replied by the channel's one-byte alias. Its host had forgotten that plan, and had a newer one with the same alias, so 61 setpoints were computed from
two plans. An alias was dated by when the note was read, and is now dated by when it was sent. The failure went away with the next change of timing, and only the commit before showed it again.

## What is open

- **The guard on returns ends leases in deep trees,** as the model said that it would. Each change of a child's host is a new route, and younger readings take 600 ms over four levels. Twins could continue
  each other's routes, since each knows the others' choices.
- A mirrored frame has 8 bytes for its maker's start, which the twin nearly always knows.
