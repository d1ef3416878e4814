# A model of site ownership and the device link

`cargo test -p poletop-controller --test model -- --nocapture`; `SITE_MODEL=2,2,3,2,0` gives other bounds.

It has no clock. Any step may wait for any others, which covers pauses and stalled streams, and any write may land late. A host may
take over, give way or raise its epoch at any moment, so safety does not rest on heartbeats or on `standby.rs`. It may guess, bid from
memory or peek first. A restart forgets everything, and what a dead connection had sent may still land.

It checks one writer, rising versions, no second actuation, and that one host at most still holds the site once all has been heard.

| hosts | connections of each | bids | setpoints | restarts or broken connections | states | |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 1 | 3 | 3 | 0 | 594,667 | in the tests |
| 2 | 1 | 2 | 3 | 1 | 437,415 | in the tests |
| 3 | 1 | 2 | 2 | 0 | 33,919 | in the tests |
| 2 | 2 | 2 | 2 | 1 | 996,104 | in the tests |
| 2 | 1 | 3 | 2 | 1 | 1,644,489 | |
| 2 | 2 | 3 | 2 | 0 | 1,717,439 | |
| 3 | 1 | 3 | 2 | 0 | 1,365,940 | |
| 2 | 1 | 3 | 3 | 1 | 7,849,489 | |

All hold. On two threads of a busy machine the tests take 8 s, and the last row 41 s. Seven planted flaws each fail: no fence; writing before the claim is
answered; versions that restart; actuating again after a claim; a late write that leaves the lease running (the real bug of seed
4802, in nine steps); a late write that is forgotten; a host that never yields.

The first version finished nothing in a minute. It always had two connections, and queued replies that the host would ignore. Those
replies are now dropped at once. The deep bounds use one connection, since all that a second can make a host do, it may do anyway.

It is written by hand from the code, and shares none of it. It leaves out revisions, devices that move between sites, revocation, and
how soon anything happens: the fault search has the first two and the last.
