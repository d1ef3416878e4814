# Judging values that lack an optional reading

**The problem.** The second edge sent a silent gateway's neighbours to their fail-safes, in case it was only slow. With twins the rules simply go on without it. So the judge must allow some short values that it
used to forbid. And an edge could now look quick, and never fail safe, by leaving slow gateways out. Only `convergence` would have noticed, and only while all readings stood still.

| option | outcome |
| --- | --- |
| Excuse a value whenever none of the gateway's frames reached a host | It would excuse an edge that never sent one. |
| Fail every cut that lacks a gateway | A cut rightly lacks the readings that its outputs cannot depend on. |
| **Put back the readings that have no cause to be missing, and run the reference again** | Chosen, as the check `omission`. It costs a second run only for a cut that lacks something. |

A cause is a gap in the device's samples, an outage of that gateway, or a *silence*: eight packets or more that it lost in a row on all its links together, over half a second. Those are the
numbers that already excuse a fail-safe. In a lull on harsh links, a silence excuses just the value that the reference gives without that gateway.

**A second reader found five holes in the first version,** three of them with failing tests.

| hole | now |
| --- | --- |
| Any controller's outage, or any save, turned the check off for the whole grid. | Only two of the scope's own controllers do, or a change to that scope. |
| An outage that began after the value excused it. | A cause must come before the write. A renewal has no time in the record, so it still has until its lease ends. |
| Eight packets lost at once, and then no more tries, counted as a silence. | A silence lasts only while the gateway goes on trying. |
| A fail-safe was excused by the losses of a gateway that the rules can do without. | It is not. |
| A stall of 50 ms excused five seconds. Half a second of silence excuses a reading that should last a second. | An outage counts from 200 ms. The half second stays, since a calm gateway's last frame is already that old when it begins to try, and the record does not show frames. |

The second edge passed the new check in all of the simulator's tests, but failed it in 10 of 20,000 seeds of the search. Three of those had [a cause that the judge did not know](giving-up.md).
