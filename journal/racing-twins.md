# Racing twins

**The problem.** Three simulated tests failed under [floors and marks](floors-and-marks.md), and others had failed in earlier draws. A pause of every controller cost 11 fail-safes, standbys served a pole for 2.84 s
on links that hold packets back, and a reading waited 1.04 s in the slowest failover. We logged each note, mirror and refusal of the worst draws of five stories.

One lost packet puts a site's standbys to work for half a second, so in a tree of 90 sites some are always at work. Their cuts are each younger in some readings and older in others.
**Whoever takes one twin's cut must then wait about 500 ms for any other's to be proved.** That is one more sample, a mark at each level, and the way up and down. No tuning shortens it, so the aim is to change route seldom.

Every figure is simulated. *Age* is that of the oldest answer that any gateway replaced in a draw, and a lease ends at 1,995 ms. *Away* is the longest that standbys served a pole. Both are means over the draws, in ms.

## The causes

1. **A twin's choice named its frames by their ids, and a pole and its standby count at much the same rate.** A twin then picked the wrong host's frame, the digest did not match, and it could not join the answer.
   With 27 children, some id clashed in nearly every choice that a standby made. This was older than the new proof, which only made parents keep to a standby for longer. A choice now has two bytes of each frame's whole name.
2. **Only replies to calls were mirrored with a choice.** Copies, urgent notes and frames that had been put off were not.
3. **An answer that overtook the mirror of its choice was dropped.** A node that has been held up mirrors only once a tick, so every answer overtook one.
4. **A standby kept its own turn going.** Each value that it changed had the gateway refuse its own host. The gateway then asked for younger readings, and the standby was first with those.
5. **A part kept to a standby's old answer until 1.7 s,** while its own host's were 600 ms younger.

## Each change by itself

*All that was kept* is from before the last change, which has [a section of its own](#which-answers-a-gateway-lets-wait).

| a host fails at each of five levels: 12 draws of 19 s | age | answers replaced at over 1.5 s | answers not joined |
| --- | --- | --- | --- |
| before | 1,659 | 25.2 | 454 |
| tags in place of ids | 1,640 | 7.9 | 316 |
| all that was kept | 1,641 | 8.7 | 293 |

| 30% of packets are held back: 12 to 24 draws of 20 s | age | away, and its worst | answers refused |
| --- | --- | --- | --- |
| before | 1,496 | 1,070; 2,114 | 218 |
| an early answer is kept (37 more are joined in a draw) | 1,485 | 1,045; 2,929 | 219 |
| a choice goes with all its frames | 1,479 | 1,167; 2,562 | 209 |
| a standby gives only an echo, after a pause or not | 1,456 | 933; 1,648 | 189 |
| a gateway keeps to its own host (an early form, which dropped the other's answer) | 1,472 | 737; 1,259 | 191 |
| all that was kept | 1,446 | 711; 1,285 | 113 |

The first two changes gain nothing in that story. They are for harsh links, where all that was kept took unjoined answers from 1,370 to 811 in a draw, and the age from 1,901 to 1,844.
Trying a better host with each frame while it is heard, and letting no answer wait that is 500 ms younger, were measured only with the others.

In the slowest failover, over 200 draws, refusals fell from 72 to 14, and the worst wait from 982 to 895. **The mean wait rose from 731 to 772,** since a gateway now lets a standby's answer wait.

Mirroring every frame of every choice cost 12% of the bytes between controllers on a cellular day, and 11% on harsh links. So a host does not do that while its parent is keeping to a twin. The costs are then 0.2% and 3%, and a gateway's bytes on that day fell by 5%.

## Which answers a gateway lets wait

At first every move of a standby's waited while the gateway's own host was keeping up. Two other tests then failed. A pole that was heard by nobody went on getting its parent's answers, and so kept up for half a second on old readings.
And a standby that was cut off with the old root changed a value with an answer that was no younger, just before the first host's came. That second fault was older, and showed in 2 draws of 60 with no wait at all.

Each column is the worst draw. The bounds are 2,000 ms for the first, and 1,000 for the rest.

| which of a standby's moves wait | away, packets held back (16 to 48 draws) | a pole is not heard (12 to 16) | the old root is cut off (60 to 100) | the slowest failover (200) |
| --- | --- | --- | --- | --- |
| none | | 899 | 1,106 | |
| each | 1,285 | 1,128 | 1,097 | 895 |
| each, unless it is 300 ms younger than its own host's, and any that is no younger | 1,771 | 942 | 931 | 933 |
| only while its own host's is refused, and any that is no younger | 2,081 | 827 | 931 | 933 |
| the same, for the 600 ms of a proof even if the lease is older | 1,163 | | | 1,106 |
| **any within a second of the last, and any that is no younger** | **1,380** | **823** | | **933** |

A move that is no younger waits only in a deep tree, where its mean cost is 60 ms in a calm scope whose host has died. While each move waited, a pole that was back had its site for good from its first setpoint.
It again takes turns for a moment, so that known issue stays.

## What failed

| option | result |
| --- | --- |
| A part never puts off its own host's answer. | No lapse in 60 draws of pauses, but on links that hold packets back refusals rose from 65 to 295. |
| The same, only once its answer is 800 ms old, or only while a gateway is asking for younger readings. | Together they had no lapse in 140 draws of pauses. The first raised the age from 1,449 to 1,529 on those links, and the second alone did nothing. |
| A part waits for its own host as a gateway does. | One lapse in 80 draws of pauses, as without it. Dropping the other's answer raised the age from 1,402 to 1,527. |
| A parent stops taking a standby's frames while the first host's are waiting for a proof. | The age in five levels fell by 66 and 57 in two trials, and rose by 13 in a third. That is within the noise, for one more frame in each row of the table. |
| A gateway waits until its answer is 1.3 s old, and not 1.1. | Away fell to 517, but three failovers in 200 took a second. |
| A gateway lets an answer that is no younger wait for the echo that its host owes. | No change in a crowded feeder, where its own host had taken the same answer. A move on a flat tree took 800 ms in place of 660. It was later kept for deep trees. |
| A node that wakes from a pause calls nobody, and is not urgent, for 100 or 250 ms. | 9% fewer bytes at gateways, and the same lapses. |
| A standby's choice is mirrored twice, with all its frames. | The first host failed to join 2 answers in place of 16, for 9% more bytes between controllers. |

We first guessed that the cause was a wait for a proof on a slow timer. With no wait at all for answers, refusals doubled.

## What is open

- **Five pauses of 0.6 s in 5 s still cost a lapse in about 1 draw of 40,** against 1 of 20. A gateway must take an answer in each gap of 450 ms, and one change of route can use a gap up.
- A gateway stamps nothing for its first 2 s, so only marks and dates prove its answers then. The worst ages on links that hold packets back were all in that time.
- A calm deep tree replaces an answer at 1.75 to 1.85 s whenever one renewal is lost, since nothing asks for it before the alarm.
