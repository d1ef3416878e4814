# The gateway: late writes, and the cost of leases

## A write that comes too late

Version 5 is running. Version 6 arrives after its own expiry. This can happen while 5 still runs, since a lease ends 2 s
after its oldest reading, and 6 may rest on older readings than 5. Three things could be done. This was reasoned, not
measured.

- **Forget 6.** The next holder is told of 5 and writes its own version 6. The record then has two different writes with
  one version, which looks like a duplicate.
- **Lapse at once.** Then a late write moves the equipment, and a delayed message can curtail a healthy inverter.
- **Remember 6, and let the equipment never see it.** Built. The next holder is told of 6, as lapsed. Version 5 keeps its
  value to its own expiry, and lapses to its own fail-safe. It cannot be renewed: its writer has moved on, so a renewal
  could only be a mistake that keeps an old value alive.

One oddity follows. The record can show 5 applied, 6 expired, and then a lapse that says 5. A check of order must pass
over lapses.

## Leases at 190,000 renewals a second

A renewal changes one number and leaves the timer alone. When the timer rings early it is set again, so the ordered set of
timers is touched about once in nine renewals. Moving the timer at each renewal was not built. Input and column names are
matched once for each claim, and never for a reading.

`cargo build --release -p poletop-device --examples; time target/release/examples/renewals` does 114 million renewals of
38,000 leases in 8.2 s of CPU: 72 ns each, or 1.4% of a core at Lakeshore's rate. The machine was shared and busy.

## Fuzzing

`scripts/fuzz device_link` decodes both directions, and feeds what decodes to a gateway over two connections. It checks
that only the last claimant's writes are applied. Ten minutes, 18.4 million inputs, nothing found.
