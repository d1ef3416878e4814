# A driver knows whom it is talking to, and which question an answer is for

## The problem

A tester (a model) who wrote none of the code built fake devices from public reports of real ones. Three of them gave wrong values with nothing in the log.

- A logger changed from floats to integers, so its later models moved by ten registers. The driver wrote the limit into the points for vars, read it back from there, and confirmed a stop while the inverter stayed at 40%.
- SMA's night value, 0x80000000, reached the rules as -2,147,483 kW and lifted a cut.
- A bridge from TCP to RS-485 put the newest request's number on its last answer. A frequency was taken for a power.

The driver had taken three things on trust: that an address keeps its device, that bits are a number, and that TCP's numbers are honest. No physical device was tested, then or now.

## Layout

| option | cost | outcome |
| --- | --- | --- |
| Look for the models again every few seconds. | About a dozen requests, and a window in which all is misread. | No. |
| Read the last model's header with each poll. | One request. It misses models that change places. | No. |
| Begin each read at its model's header. | No request. From 2 to 31 registers more in each. | **Chosen.** |

A device that will not give the header with the body has it read by itself, with the identity. A write between two polls has no read before it, so on a quick line the header of the controls is read first.

## Identity

The first serial number is remembered on the disk, because the likeliest swap is DHCP's after a power cut, which restarts the gateway too. It is kept by address: an operator who gives an entry another address has said
that it is other equipment. One table in `gateway.toml` accepts a change for all three drivers. A key in each entry would not have served the socket, and a command would have needed a new message.

- **Only the serial number counts.** Updates change the maker's and the model's text, and would have needed an operator each time. A change in those only has the device opened afresh.
- **A stranger is not even sent a stop.** It may be another gateway's, and an output has one writer. So a swapped model 123 inverter goes to full power by its timer, and is listed as unwritten.
- **How often.** Asking at each poll would make a device that takes 300 ms too slow. So the question gets a sixteenth of the line's time, and is also asked after any break and before an override is confirmed.
- **A wrong first design** remembered the first answer. The test with garbled answers then left devices out of service for good, since noise had become their identity. It now takes two answers that agree.

A map with no `identity`, or an inverter with no serial number, still cannot be told from its like.

## Answers over TCP

The serial line's markers were the obvious cure, and were not used. They assume that a repeat pushes later answers back, and this bridge replaces one, which a closing marker does not show. They would also have asked every
sound device for registers that its map does not list.

Instead an answer is doubted if it has newly become the same as that of another question, has just stopped being so, or would fit a question that went unanswered. The read is then made again with a length that no other has.
The second case is there because a bridge can fall behind unseen while all registers are equal. Registers that stay equal cost nothing: the test counts at most five requests beyond one for each of 30 readings.

## Connections, and a unit that only refuses

Closing the connection at each timeout meant that a dongle which is deaf for its first second was never reached. A wait after connecting would have held a shared line for every silent unit. So answers are now picked out by their
numbers, and a connection outlives a timeout while it is young, or if it was slow to wake and has since been working. The kernel's `TCP_USER_TIMEOUT` keeps a write that was given up from arriving much later. The cost is that a forwarder which accepts
connections and passes nothing on is given up after 5 s, where it was after 1 s. Picking answers out also made the length in the header needless, which GoodWe gets wrong.

To treat a slow exception 4 as silence would have missed the other codes, and would have shut out a unit whose first register is refused for good. So the rule is one of cost: once refusals in a row have held a shared line for 100 ms,
the unit gives the line up after each, for a time that doubles up to 2 s.

### What it costs the neighbours

Eight fake inverters share a logger that takes 12 ms for each answer, so the line is nearly full. The table has the share of 20 s for which the healthy ones were in fail-safe, in one or two runs each on a heavily loaded machine.
The old code was a release build, and the new an optimised debug build.

| driver | three units refused after 200 ms | one silent unit, for which the logger waits 200 ms |
| --- | --- | --- |
| Before | 100% | 1.2 to 3.1% (eight runs) |
| The rests and the checks | 12 to 14% | 6 to 7% |
| Checks spread over the round, and no check after a reconnection that the driver chose | 9 to 11% | 4.6% |
| A unit that only refuses no longer goes first with a fail-safe, and a shared connection is closed at a timeout again | 0% | 5 to 6% |
| Checks four times rarer beside a silent unit | 0% | 2.8 and 6.6% |

It was a wrong guess to keep every shared connection through a timeout: the next unit then waited behind the question that had been given up, and was given up in its turn. The last step's gain is within the noise.
**Beside a silent unit on so full a line, the neighbours are still somewhat worse off than before.** Their readings were already within a few requests of too old. These steps have no test of their own, since their measure is time.

## No value

Each type has its usual signs, and a point can list its own. 0x8000 in a `u16` stays a number, since a 50 kW inverter passes through it, and so does -1. A limit that reads back as 0x8000 used to satisfy any "at most",
and now confirms nothing. A sign of life that loses its value no longer counts as having moved. A map with inputs must say whether it has signs of life. The copy in `data/equipment.toml` need not, so it still opens.

## The clock

Linux stops vouching for the clock 8.9 hours after its last update, whatever the crystal. The gateway now notes the wall clock less the time since boot whenever the kernel vouches. While that difference stands, the clock has
neither been set nor restarted, and it is trusted for 14 days, which is a minute at 50 ppm. The note is on the disk, or a restart of the process would have dropped the schedule all the same.

## Tests that changed

| test | change | reason |
| --- | --- | --- |
| The drivers' scripted device | A read that begins at a model's header counts as beginning at its first wanted point. | Reads now begin there. The tests that pick a request by its address are unchanged. |
| `a_model_704_that_is_always_busy_gives_way_to_model_123` | It is busy for reads that end in the model, where it was for those that begin there. | The same. |
| Maps with inputs, in the drivers' tests, the stories, the outside check and the fuzz corpus | They have `signs_of_life = []`. | That keeps their meaning. |
| `one_wild_power_reading_confirms_every_later_stop`, `report_counts_a_power_that_is_out_of_range` | The wild value ends in 0xfff0, not 0xffff. | The driver now drops 0xffff, so it would not have reached what they test. |

## What a second tester found

Another tester (a model) who wrote none of the code tried other cases of the same kinds. Each fix has a test that was seen to fail without it.

- **Loggers with a common model of their own.** The first model 1 was read, so inverters that swapped behind two loggers went unseen. To take the last would name the meter that SolarEdge lists after its inverter. It is now the last
  before the first model of an inverter, or else of a meter. To join all the serial numbers was rejected: a new logger or meter would then put a sound inverter out of service.
- **SunSpec's signs.** A `WMax` of 0x7fff or 0xfffe was believed, and 2 kW was written as 6% or 3%. Ratings, available power and volts now share one function, which has the signs of both of a map's 16-bit types.
  To disbelieve any setting far above the nameplate would be more general, but a nameplate with a wrong scale factor would then raise every limit.
- **A battery that goes on discharging confirmed a stop,** since only `limit` was held against the power. So are `discharge` and `allow` now. To hold every output against it would blame `reactive` for a sunny day.
  At first only power above the output counted, and a battery that went on charging still confirmed. Power below `discharge` now counts too, beyond 0.25 kW and 2%, which is our guess at a home battery's standby draw.
  A large battery that draws more for itself is shown as contradicted. **A hybrid with a `limit` has its `discharge` held against no power,** since its panels are in that too.
- A bridge that stays one answer behind after a repeat showed no bug.
