# The gateway: late writes, and the cost of leases

## A write that comes too late

Version 5 is running. Version 6 arrives after its own expiry. This can happen while 5 still runs, since a lease ends 2 s
after its oldest reading, and 6 may rest on older readings than 5. Three things could be done. This was reasoned, not
measured.

- **Forget 6.** The next holder is told of 5 and writes its own version 6. The record then has two different writes with
  one version, which looks like a duplicate.
- **Remember 6, and let 5 run to its own expiry.** Built first, on the argument that a delayed message should not curtail a
  healthy inverter. The fault search showed it wrong (seed 4802): the device then holds a value that no controller knows of.
  A controller sent A, B and A into a stalled link, B expired on the way, and the second A landed on the first.
- **Remember 6, and end 5 at once.** Kept. The last write is then always what is in force, or has lapsed. Version 5 loses at
  most the difference between the two expiries, and only on a link that has stalled for a second or more.

## Leases at 190,000 renewals a second

A renewal changes one number and leaves the timer alone. When the timer rings early it is set again, so the ordered set of
timers is touched about once in nine renewals. Moving the timer at each renewal was not built. Input and column names are
matched once for each claim, and never for a reading.

`cargo build --release -p poletop-device --examples; time target/release/examples/renewals` does 114 million renewals of
38,000 leases in 8.2 s of CPU: 72 ns each, or 1.4% of a core at Lakeshore's rate. The machine was shared and busy.

## Fuzzing

`scripts/fuzz device_link` decodes both directions, and feeds what decodes to a gateway over two connections. It checks
that only the last claimant's writes are applied. Ten minutes, 18.4 million inputs, nothing found.

## Revocation

This was reasoned, not measured. A gateway could be shown a whole sealed slice, which already lists the revoked, but then every
gateway would have to understand slices. So the list has a seal of its own. Lists only grow, so a gateway takes their union,
and needs no order and no disk.

Closing the thief's connections is not enough. It can leave the highest epoch in the fence, and the highest version in a
lease that never ends, and then no honest controller can have the device again. So the gateway forgets those too. But most
revocations will be of dead boards, whose last writes a standby has long been renewing, and those must not lapse. So a
renewal makes a write the renewer's own.
