# The gateway's drivers

No physical device was tried. The peers are pysunspec2's register maps behind pymodbus, with a reversion timer of our own, and
RTU runs over a pseudo-terminal, which has no real timing, parity or line noise. `cargo test -p poletop-drivers` repeats
everything here. The choices below were argued and then tested; the alternatives were not built.

## No queues

The gateway needs three things of a slow device: it skips to the newest value, never goes back, and never gets an expired one.
A queue for each device would need a rule for each. Instead there is one table of the newest write to each output, and a driver
reads it, and the clock, *after* it has the line and just before each request. The socket does the same: for a client that is
behind it keeps only the names of outputs. Of 20,000 writes to a client that was not reading, it skipped over half (all that
the test asserts), and ended on the last.

## The timer is now a constant

The first driver rounded a lease down to a 1 s timer and rewrote it five times a second, because the timer had to keep the
promise of no stale setpoint when a controller died (`sunspec.md`). That cannot work on an inverter that takes one write a
second, and on model 123 each late restart is a jump to full power. Now the gateway writes the fail-safe itself, so the timer
only covers the gateway's own death. It is 3 s, restarted once a second. The price is that after a gateway dies a limit can
stand for 3 s from then, where a lease would have allowed 2 s from its oldest reading. `revert_s` moves that trade.

## Writes in several requests

The first driver always wrote the timer first. That is right on the way to a computed limit and wrong on the way to the
fail-safe, where it switched the timer off under the old limit: a link lost just then left that limit for ever. Now one request
sets everything if the device implements all the registers between. If not, each step has a condition, and the test checks the
registers after *every* request, which covers a link lost at any point.

My first draft stopped the timer as soon as the fail-safe was in its register. But many devices with model 123 act only when
the switch is written, so the old limit would still have been in force. The order is value, switch, timer, switch, and the test
judges both kinds of device.

Planning afresh from the first step after each request would starve: at one write a second, a value that changes five times a
second is always the next thing due, and the switch is never written. Steps therefore go round in a ring, and so do outputs.

## Frozen registers

| Option | Why not |
| --- | --- |
| Drop readings after N seconds without change | Until then they are dated too late, by up to N. A logger that refreshes every second is never caught. |
| Use a heartbeat register | The models that we read have none that the device advances. |
| **Report only changes, dated by the previous poll** | Chosen. It needs no constant, and a freeze is the same as silence. |

It costs 200 ms of each reading's 2 s, and a healthy device whose whole block stands still for 2 s looks dead. How often real
inverters do that at night is unknown. `steady_ms` is the way out. A cache that adds a delay of its own cannot be seen at all.

## A socket client must date its readings

Dating a line on arrival would make readings that waited out a pause look fresh. The gateway could date it by when the socket
was last seen empty, but that needs constant polling, and says nothing of the client's own delays. Both ends share a machine,
so they share `CLOCK_BOOTTIME`, and `taken` is simply required.

## Libraries

`tokio-modbus` frames TCP and RTU, and `serial2-tokio` opens ports (it added two crates to the lock file). The `sunspec` crate
supplies offsets only. Its client takes the line one request at a time and panics on a short answer, so the walk over the list of
models is ours. The test of 800 spoilt answers came over from the first driver. It covers TCP only.

## The fine print of the Modbus drivers

Users need none of this, so `docs/drivers.md` leaves it out. The tests are `cargo test -p poletop-drivers`, and install their Python libraries under `target/`.

**Order of requests.** A request whose answer is overdue, by 100 ms or twice what its unit usually takes, is given up for a fail-safe or for a reversion timer that is about to end,
unless it is a `hold` command. A failed device that is owed its fail-safe is tried with it about twice a second, and those tries give way to units that answer. A SunSpec inverter
that has been silent for 3 s may have been replaced, so it is first asked, in one request, whether its controls are where they were. Its maximum power is read every 10 s, after
each failure, and at each poll while it gives none. A model that it refuses to give counts as it last was.

**Dating.** A reading ages from the poll before its own, but a `for` counts it only from its answer, since it may have been measured just then. A change vouches only for what is read with it or after it. So the signs of life are read first, and where that cannot be, the values of the next poll are taken.
While a slow device's next measurement is due it is polled every 50 ms, so that it is dated closely. Other requests wait if they would make a reading older than 1.2 s, but one always
goes after two measurements in a row. If a register map's reads take too long, those within 120 registers of each other are joined across their gaps, unless the device refuses that.

**Late and repeated answers on a serial line.** `modbus/answers.rs` and `modbus/repeats.rs` give the method and its reasons. The wait for late answers takes about 0.5 s, and 2 s at most.
A marker asks for one register more or fewer than usual, and the second of two like reads for two more. Listening for an answer too many lasts 100 ms, or twice what the unit usually takes.
An answer that nobody asked for costs the poll that it came in. So do two like answers in a row, the first time, if only listening guards the poll, or the unit has lost or repeated an answer in the last 2 s.

**The timer's length** goes by the device's second slowest recent answer, with the measurements that a write must wait for. It becomes 3 s once "busy" answers have twice in a minute
kept it from being restarted in time, or once if it leads to full power.

**Point by point,** the timer is started before a computed value is written, and stopped only after the fail-safe is in force. A point that acknowledges a number and moves to another,
as when it rounds, is taken to have it. It is sent the number once more, and after that every 2 s, or once in nine write gaps if that is longer. One that does not move may be at a limit of
its own, or may have ignored the number, which is sent again at each poll. If it is nearer to that number than a control that is off, it is switched on all the same, and no timer is left to
switch it off once its fail-safe is due.
