# A lease as IEEE 2030.5 controls

An inverter polls for *controls*, each with a start, a duration and some values, and falls back on its *default control* when none is running.
A control cannot be edited. poletop renews a lease many times between two polls, and promises that no value outlasts its lease, that a renewal
leaves no gap, and that values never come out of order. `crates/control/sep2/src/controls.rs` is the whole mapping, and has no I/O.

## How to renew

| way | what `py20305` 0.16.1 did | |
| --- | --- | --- |
| Lengthen the control | Not run. The standard forbids it, and by its source this client keeps the end that it first read. | |
| A new control that starts where the last ends | **It went to its default control at 2 of 21 boundaries,** for under 10 ms. The timer of one's end races that of the next one's start. | lost |
| A new control that has begun already, and supersedes the last | It never went to its default in 11 renewals, alone or with three outputs and a ramp. | chosen |

The samples are small, but the race is plain in the client's source, and the chosen way has no timer to race. Periods of a schedule do follow one
another, so they have that dip.

**A renewal is not quite "no actuation" at this client.** It writes the same value to its equipment again, and posts three responses. No way of renewing avoids
that. So a control is renewed as seldom as is safe: when it would not survive one missed poll. With polls each minute, a lease of 15 minutes takes 5 controls an hour, and the shortest lease takes one for each poll.

## The rules, and what each is for

- **Controls are made when the client polls,** and not when a lease is written. A write costs one insertion, and the list never has a control that was out of date before anyone could read it.
  By its source, `py20305` ignores the status *superseded* and runs a list in order, so it would apply each of those for a moment.
- **The control in force starts no later than any that is listed,** which [puts it first](#the-order-of-the-list).
- **A control ends `clock_error_s` before its lease, and starts at least that long ago.** A slow clock would hold it too long, and would wait for the new one after dropping the old.
- **A leased control has no randomisation.** Polls are spread already. A period of a schedule may have some, and is shortened by as much, so that the latest start still ends in time.
- **At most one decision a second.** Clients order controls by `creationTime`, in whole seconds. Dating them ahead would make a restarted server's controls lose to the old one's.
- **One control has all of a device's outputs.** `py20305` takes any two controls of CSIP-AUS limits to supersede each other, whichever limits they have. An output with no lease rides along at its fail-safe.
  So a lease that is running out would end the control for all. It is given up early, by at most a poll and a half and twice the clock's error, if another output's is healthy.
- **The shortest lease is 2 × (poll + clock error + 1 s),** which is 132 s for a minute and 5 s. It leaves no gap if a lease is never more than half a poll old, and no poll is more than half a poll late.
- **A withdrawn control stays listed until it ends, or until the client says that it has dropped it.** The standard would keep it to its end. Only this client can read the list, and under a lease of an hour it would otherwise read 60 dead controls each minute.
- **An mRID is a digest of the content and of the device.** A server with an empty disk repeats none with other content, and can tell a late response to its predecessor's control from one to nonsense.

## The order of the list

The standard lists controls by start, and those with one start by the newest creation. Each renewal used to start just before it was made, so it stood behind all that it had superseded. A client that read one short page missed even a stop.

| way | |
| --- | --- |
| List the running control first | This was the first cure. It is safe, but against the standard, and a client may rely on the order. |
| Leave out what has ended | That was always done. A superseded control has not ended: it has minutes of its lease left. |
| Leave out what is superseded | The standard keeps it to its end. A client that resumes it when its successor ends would outlast a lease that had been cut short, and one that takes absence for a cancellation dips to its default. Not built. |
| **Give each leased control the earliest start on the list** | Chosen. The tie goes to the newest, so it is first in the standard's own order. Only its end bears on safety, and it has begun either way. |

A page of one now also shows the *newest* cancellation when no control runs, where it used to show the oldest. The price is that a device which is controlled without a break keeps one start until the server restarts, so its durations grow.
A query for controls `a`fter some time would then have lost it, so that goes by when a control takes effect: the later of its start and its creation.

At first only leased controls were given that start. A tester (a model) who wrote none of the code found that when a lease ended early during a schedule's row, the row was listed with its own start, behind the control that it had superseded.
Now a row that has begun takes the earliest start too, and is published again if it was published ahead and something withdrawn stands before it.
It then loses its randomisation, and its earlier form counts as cancelled if it had any, which by the finding below may send `py20305` to its default for a moment; that was not run.

## Tests, and wrong guesses

Three properties are judged second by second at a model of a client, with a wrong clock and three habits that real clients differ in. Leases stall and shrink, answers are lost, and either end forgets everything. Each passed 50,000 cases.

- I marked a withdrawn period *superseded* if a running control overlapped it. With randomisation they may not overlap at the client, which then ran the withdrawn one. The property found that at its sixth case. It is now *cancelled*.
- I followed the standard in marking a control superseded only by one with exactly the same outputs. When an output was added, `py20305` saw the old control cancelled, and **energised a stopped inverter for a millisecond** before it read the new one.
  The model could not see that, since it reads a list at one instant. A control is now superseded by any that has all its outputs, and the same run then showed no dip.
- Nine faults were planted in the mapping, one at a time. The properties caught seven. Two decisions in one second, and a control that is kept when its lease is cut short, broke no property, and now have tests of their own.

## What is not solved

- Order across a change of server rests on their calendars agreeing better than the change takes.
- A period of a schedule needs no lease. A device that is cut off follows it, even after a stop, so the driver must choose how far ahead to publish.
- A client whose clock is further out than `clock_error_s` breaks the bound, and the server does not notice. The times in its responses would show it.
