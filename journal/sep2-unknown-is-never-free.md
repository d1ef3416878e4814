# What the IEEE 2030.5 server remembers

The server used to store nothing but its readings, once a minute. The idea was that a lease makes memory needless: whatever a client holds ends by itself.
Testers showed six ways in which that is false. A default control never ends. A future control lasts hours, and must be cancelled by name. A subscriber does not poll.
A client that gets a 404 forgets its default. An aggregator that is hung up on for one home reads no other. And a reading that is a minute out of date lifts a cut.

So the server now keeps all that a client can see or has said: each device's default and list of controls, its usage points and forms, its readings, its enrolment, and subscriptions.
Setpoints are not kept. Until a gateway has written them again, the device is told what it was last told.

## Where

| option | |
| --- | --- |
| In the keepers, so that a new machine has it too | Rejected. Under the shortest lease 100,000 clients make 1,700 controls a second, and control must go on with no keeper. |
| A file for each gateway, rewritten each second | Rejected by arithmetic: 500 files of 60 kB a second. And a post would be answered before it was written. |
| A log of our own, with compaction | Rejected. It is what SQLite's log already is. |
| redb, which the keepers use | Rejected. Its commit is either synced or lost in a crash. An aggregator that posts in turn would wait for a sync each time. |
| **SQLite, with a log that is written at each commit and synced each second** | Chosen. |

One thread writes whatever has gathered, as one transaction. An answer that changed something waits for that, which takes no sync. It waits a second at most, and not at all while writes fail, since a stop must go out whatever the disk does.

One run each of `load --clients 20000 --server-cores 2 --settle-s 30 --seconds 60`, on a busy machine. The new code was a development build and 0.6.0 a release build, so the gap is not all the store's.

| | cores as they register | cores after | p99 of a steady poll | most memory | disk |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 0.66 | 0.34 | 9.8 ms | 692 MB | |
| with the store | 0.81 | 0.50 | 14.1 ms | 752 MB | 131 MB, and 33 MB of log |

Both passed. Neither 100,000 clients nor a start from so large a store has been run.

## When the disk may be behind

A crash loses nothing that was answered. A loss of power can lose a second, and a full disk any amount. We first thought an older default better than none, but [it can undo the stop](bugs/a-servers-old-disk-undoes-the-stop-in-a-dark-area.md).
An older reading is a wrong one too. So a small file names the machine's boot while the store is whole. It is removed when a write fails, which a full disk allows, and says "stopped" after a clean stop.
If it says neither that nor this boot, the readings are dropped.

Recalling readings only after a clean stop would have been simpler. But an `optional` input that is missing lifts a feeder's cut as surely as an old one, once the neighbours have posted.

## A client that is shut out

| option | |
| --- | --- |
| 404, as before | `py20305` forgets the default, and leaves the equipment at its last control for good. |
| Hang up on that device's paths | The aggregator's poll ends there, and its other homes get nothing. |
| **Keep the device on its list, with the default alone** | Chosen. |

A client that has no device left is still hung up on: it runs out its control, and the conformance procedure S-ALL-05 wants that. A device that its client never read gets a 404, since there is nothing to forget.

## What is not solved

A new machine knows none of this. A home in a dark area then gets no answer for its default and its controls, and the old server's future controls cannot be cancelled.
