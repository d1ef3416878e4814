# A proof of order that cannot overflow

This was the design, with [a model](models/order.py) of it and its rivals. [What was built](floors-and-marks.md) differs from it, and has the product's figures. Every figure here is the model's unless it says otherwise.

**The recommendation.** Let no host ever go back on a reading. A host's newest frame then stands for all its earlier ones, so there is no history to keep. A proof is one number for each twin, and is sent only when the path changes.

## The problem

A value must not change on a cut that has an older reading than one of its last write. [Today's proof](no-older-cut.md) lets a host go back, and has it start a new *route* when it may have.
Routes multiply with news and with depth, and four fixed lists name, remember and mirror them. These figures are from the simulator, at 1dd232bf:

- Under a grid-wide total on cellular links, 300 controllers spent 0.97% of their time in fail-safe, and 0.011% with longer lists. With a 10 s lease, longer lists still left 0.23% on one seed.
- A dark gateway holds back the dates and stamps of every answer, so only routes can prove anything. Each doubt asks the whole scope for readings: 4.8 notes a second to each gateway, with a 10 s lease.
- Passed routes were 104 of such an answer's 219 bytes. Courses are 41% of calm traffic between boards, and 67% on an ordinary day.

`explain` leaves the courses out of its usual bytes, and so gives 0.60 to 0.70 of the busiest board's traffic with `local` gateways. Adding them, at 15 bytes and 8 for each child in each batch, gave 0.70 to 0.74.
But it then predicted 233 kB/s for a board of 120,000 inverters and 294 for a hub, against the budget of 200. So an honest `explain` would refuse plans that it accepts today, until courses go.

**What no design escapes.** Say that a host answers and then dies. Its twin can know what it used in only three ways: the answer says, the host told its twins, or each of its children says what it last sent.
The first grows with the scope, and the second can be lost. So the third must exist, and the work is to make it rare and shallow.

## The options

| name in the model | how it proves order |
| --- | --- |
| `routes-16`, `routes-64` | Today's routes, courses, stamps and dates, with lists of that length. |
| `vector` | Each answer has every gateway's frame number, and the receiver keeps them as its floors. It is exact, so it shows what any proof could do while hosts may go back. |
| `shared-stamps` | Stamps leave out a late frame that both cuts share, so a dark gateway pins nothing. There are no courses. The model is kind to it, and always leaves out the right frames. |
| `fetched` | Hosts never go back. One that is doubted fetches its twins' *marks*. |
| `marks` | The same, and a host mirrors a mark with each frame that it sends. |
| `marks-on-news` | The same, but only with a frame that goes to every host. **This is the one to build.** |
| `marks-oldest` | As `marks`, with today's date in place of `settled`. |

### The rules of `marks-on-news`

Say that a gateway last wrote on frame 90 of pole `p7`, which then dies. `p8` has had `p7`'s mark for frame 90, and has that much or more from each child. So its answer says "I have passed `p7`'s 90", and the gateway writes at once.
If the mark was lost, the gateway sends `p8` its floor. `p8` asks the twins, and then its own children, and answers again.

1. **Each node keeps one floor for each neighbour:** the host, start and number of the last frame that it took, and when that came. It takes only a frame that meets the floor. Gateways and hosts use the same rule.
   While one host sends, a higher number meets it, and no proof travels.
2. **A frame from another host meets the floor if it has passed that frame.** A host keeps one number for each twin, so there are at most three. It sends them when it answers out of turn, or when the receiver names another host's floor.
3. **A mark is a host's floors and what it has passed.** A twin whose table meets all those floors has passed the same. Only each twin's latest mark is kept.
4. **A frame also meets the floor if it is `settled` after that came.** `settled` is a time: the frame has no older reading than any that its part had made by then. A gateway's frame is settled when it is sent.
   A host's is settled as late as all its children's frames, *or* as late as the marks that it has passed of all its twins. A dark gateway pins only the first, and a dead twin only the second.
5. **A missing child keeps a floor,** which is only a date. It rises with each mark that the host passes without that child, and with `settled` as the children give it.
6. **A host that has started again speaks for its last start only once it is settled after its own start.**
7. **A doubt goes to the sender alone.** That asks its twins, and after a pause only those children that are not settled enough. A child that is a part does the same, so the question stops at each part whose twins reply.

It is sound by induction from the gateways. If every child's frames never go back, a host that takes only what meets its floors never does either. So to pass its latest mark is to pass all that it ever sent.

## The numbers

`python3 journal/models/order.py 5` prints these and more, in about three minutes. Each cell is five runs of 7 s, with three twins for each part and three outputs under a total.
Hops take 10 to 50 ms, 2% of packets are lost, and 1% are held for up to 900 ms. Gateways send every 200 ms.

| weather | what happens |
| --- | --- |
| steady | 16 sites of 3 gateways. Values move, with no news and no loss. |
| twins | There is news 12 times a second, which every twin answers at once. |
| dark | Also, every 700 ms a gateway goes dark for up to 2.5 s. Held packets bring its older frames back. |
| both | Also, every 500 ms a host in use dies with what it has not mirrored, and starts again empty. |
| deep | As *both*, with three levels. |
| wide | As *dark*, with 40 sites of 2, and news 40 times a second. |
| plans | As *dark*, and every 2.5 s all routes and marks are lost at once. |

**The share of changes that are proved at once, in %, and the median and p99 wait of the rest, in ms.** In *steady* every design proves all at once.
Even `vector` misses some, since twins that answer at once make cuts which really are out of order. A wait ends with the next answer that is proved, from any twin.

| | twins | dark | both | deep | wide | plans |
| --- | --- | --- | --- | --- | --- | --- |
| `vector` | 84: 16, 76 | 82: 17, 99 | 85: 17, 123 | 82: 16, 443 | 53: 14, 54 | 79: 18, 111 |
| `routes-16` | 50: 38, 175 | 48: 31, 190 | 51: 44, 393 | 34: 92, 876 | 27: 30, 219 | 48: 35, 1,308 |
| `shared-stamps` | 25: 85, 265 | 22: 123, 472 | 26: 113, 597 | 4: 306, 907 | 13: 131, 342 | 26: 94, 858 |
| `fetched` | 46: 19, 98 | 46: 18, 102 | 53: 20, 417 | 48: 19, 345 | 37: 15, 58 | 43: 21, 1,240 |
| `marks` | 58: 16, 66 | 58: 16, 76 | 66: 19, 251 | 65: 17, 108 | 38: 15, 56 | 58: 19, 1,204 |
| **`marks-on-news`** | 62: 18, 85 | 57: 19, 97 | 67: 19, 340 | 65: 18, 171 | 36: 15, 63 | 58: 21, 1,292 |

**From news to the first write that has it: median, p90 and p99, in ms.** This is the fairer measure, since a host that refuses a frame moves the wait up the tree.

| | twins | dark | both | deep | wide | plans |
| --- | --- | --- | --- | --- | --- | --- |
| `vector` | 77, 98, 129 | 76, 99, 155 | 80, 106, 188 | 101, 128, 271 | 81, 104, 124 | 78, 109, 220 |
| `routes-16` | 90, 173, 232 | 90, 173, 276 | 97, 207, 502 | 166, 436, 982 | 115, 212, 277 | 114, 933, 1,369 |
| `shared-stamps` | 142, 250, 330 | 163, 333, 505 | 156, 334, 611 | 297, 628, 1,006 | 165, 299, 559 | 153, 337, 832 |
| `fetched` | 97, 129, 169 | 95, 131, 175 | 102, 214, 583 | 135, 209, 507 | 96, 125, 154 | 113, 954, 1,369 |
| `marks` | 84, 108, 147 | 84, 110, 150 | 85, 117, 299 | 109, 141, 215 | 89, 115, 142 | 98, 916, 1,343 |
| `marks-oldest` | 81, 107, 154 | 84, 108, 149 | 86, 123, 693 | 111, 144, 280 | 90, 117, 140 | 98, 988, 1,403 |
| **`marks-on-news`** | 89, 121, 150 | 94, 129, 185 | 96, 145, 420 | 124, 171, 380 | 93, 122, 158 | 109, 976, 1,358 |

**Costs, in *steady*, *deep* and *wide*.** Bytes are counted at assumed sizes: 7 for a passed route and 3 for a passed twin, and for each child 8 in a course and 4 in a mark.

| | proof in an answer, B | proofs between a part's twins, B/s | requests to each gateway, a second |
| --- | --- | --- | --- |
| `vector` | 48, 48, 80: one for each gateway | 0 | 0, 0.14, 1.74 |
| `routes-16` | 7, 81, 97 | 435, 1,668, 3,345 | 0, 0.20, 1.24 |
| `routes-64` | 7, 110, 99 | 435, 1,905, 3,476 | 0, 0.20, 1.25 |
| `shared-stamps` | 11, 26, 47 | 0 | 0, 0.16, 0.98 |
| `fetched` | 0, 7, 7 | 0, 111, 235 | 0, 0.02, 0.01 |
| `marks` | 0, 7, 8 | 176, 510, 974 | 0, 0.00, 0.01 |
| `marks-oldest` | 0, 7, 8 | 174, 504, 882 | 0, 0.11, 0.27 |
| **`marks-on-news`** | 0, 7, 8 | 0, 375, 842 | 0, 0.01, 0.01 |

Those bytes leave out upward frames, in which `settled` would take about two bytes, and the frames that a fetch brings. `marks-on-news` fetches 4 to 8 times a second for each part when there is this much news, and the model sends the whole table each time. That could cost more than the courses did, so a real fetch must bring only what the asker lacks.

## Counterexamples

The judge compares each write, and each frame that a monotone host takes, with the true readings. Two more weathers have tiny trees, 30% loss, half of the packets held, and hosts cut off from their twins. Each has 100 runs.
None of the sound designs went back in any weather. Nor did `marks-on-news` with four times the seeds, in 71,006 changes. These three did.

| flaw | what happens | caught |
| --- | --- | --- |
| Sums of news order cuts. | One twin has news from `a` and another from `b`, and the sums are equal. | 2,271 times in those 200 runs |
| A missing child has no floor (no rule 5). | `p8` lacks a gateway, and passes `p7`'s frame, which had its reading 8. A held packet then brings `p8` reading 7. | 84 times |
| A new start speaks for the last (no rule 6). | `p7` answers on a reading that only it has, and restarts. Its empty mark is passed at once, so `p8` takes itself to be settled. | **Never at random.** A short script shows it. |

So random runs alone are weak evidence here. Step 1 below is an exhaustive check for that reason.

These cost time, and no value:

- **A host dies unmirrored while one of its own children is dark.** Nobody can know which of that child's frames it used. Its branch stands still until the child is given up. Other branches go on, unless the part is the root.
- **A branch that stands still ages every answer.** In *both* and *deep*, the last write's oldest reading was beyond the lease for 0.57% and 1.54% of the time with `marks`, and 0 and 0.02% with `marks-on-news`.
  It was 0 and 1.31% with `routes-16`, and 0.41% and 0 with `vector`. With four times the seeds, `marks-on-news` had 0.14% and 0.12%. These are a few spells each, so **the model does not rank the designs by fail-safe.**
- **A change of plan is no better than today.** New hosts have no marks, and one dark gateway pins `settled`, so p90 is nearly a second. That reading was beyond the lease 8% of the time, as with `routes-16`, against 5% with `vector`.
  Step 5 is meant to end that, and is not modelled.
- `shared-stamps` cannot prove news, since the other gateways' frames are then neither late nor later. It is the best of the cheap proofs across plans.

## Why this one

It is the only kind that has no list, and so nothing to overflow. Of that kind, `marks-on-news` costs nothing in *steady*, and takes a fifth off the p90 of `fetched` in *deep* and a third in *both*.
`marks` is 4 to 15 ms quicker at the median, for about 40% of today's bytes when nothing happens. They differ by one condition, so measure both in the simulator. `vector` is quickest, but a scope's bytes grow with the square of its gateways.

By itself, `settled` takes requests to gateways from 0.27 a second to 0.01 in *wide*, and p99 from 693 ms to 299 in *both*. It costs up to four times the fetches, and gains no time in the other weathers with one plan.

**Wrong guesses.** That the model would show today's overflow: lists of 16 and 64 did almost the same, so its runs are too small or too short for that, and it flatters today's design. That a proof on demand would be enough: it costs a round trip just when a host has died.
And [the first attempt](no-older-cut.md#what-was-tried) found that being slower to change hosts made things worse, but also that a host which refuses unproved frames for 250 ms ended bystanders' fail-safes. Rule 1 is a stronger form of both, so the first is a warning.

## What it would delete

- `part/src/routes.rs`, with `MOST_REMEMBERED`, `MOST_PASSED` and the searches among routes.
- `Course`, `COURSES_KEPT`, `COURSES_OWED`, `LONG_COURSE` and the rules for when courses are owed. A mark is about the size of one course, and only the last matters.
- `Frame::route` and the list `Frame::passed`, and the special cases of `edge/heard.rs` that guess whether a twin's frame will be slow to prove.
- The gateway's list of writes in `trail.rs`, which becomes one floor for each plan, and its request to the whole scope.
- `Digest` and `Stamps`, if the simulator does as well without them. The model's marks use neither, but stamps are what orders two plans on slow links.

## The steps

1. Write `Floor`, `Mark` and rules 1 to 6 as pure types in `protocol`. Check them exhaustively with two children, three twins and one restart, and plant the three flaws above.
2. Make hosts monotone: apply rule 1 in `Heard::yields_to`, with today's proofs. Each host then has one route. Refusals will be slow until step 3, so land the two together.
3. Replace courses and `passed` with marks, and add rule 7. A fetch names the asker's floors, and gets only newer frames. Its rate needs a budget like the other kinds of packet.
4. Add `settled`, and stop asking the scope for readings on a doubt.
5. Let a host keep its name and floors under a new plan that leaves its children alone. That goes with naming upward frames by their content. A device that changes gateway still needs dates.
6. Make the deletions, count marks in `explain`, and run the total on cellular links with reversals checked, on new seeds.

## What the model leaves out

- **The way down.** The root answers outputs directly. A real host passes its parent's answer on, and may add readings in lower lanes. The intent is that the parent is one more neighbour with a floor, and that `stands_for` stays.
  A host also joins an answer with an earlier choice, and not with its newest table, so a mark must describe that choice. **This is the largest risk, and should be modelled first.**
- **Errors in dates.** Its clock is exact. Real ages can only err towards old, so `settled` would lag by that error at each level. A floor's date must err the other way, also when it travels in a mark or a doubt.
- Two plans that run at once, changes to the tree or to a part's twins, and a gateway's restart. Its gateways only go dark.
- Calm scopes, budgets, full links, hops as slow as cellular ones, and the rules for a child that is known to be alive. Outputs hear every answer that is not lost, and every new reading changes them.
- Today's digests, and its care over when to mirror a course or change hosts. `routes-16` is a sketch of the real code, and has not been checked against it.
