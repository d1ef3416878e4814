# W5: slow devices kept failing safe

**How it showed.** A meter that measures once a second sent its setpoint to fail-safe once a second. An inverter that takes 100 ms over each request was there a quarter of the time, and from 150 ms always.
The documented cure, `steady_ms = 1500`, dated old values as new, and so broke promise 2.

**The limit.** A changed register was measured after the poll before, and nothing better is known. That sample stands until the next poll has been answered. So with *T* for each request, a sample reaches 3*T*
even if nothing else is asked, and 4*T* with one other request in three. That is 1.2 s at 300 ms. A poll was three reads and up to two writes, which gives 3.3 s. A meter that measures once a second reaches 1.2 to 1.4 s
when it is polled every 200 ms. A reading lived 1.05 s, and on standard links a pole gives a gateway up at 1.6 s. So both the life and the polls had to change, and about 1.5 s is all that there is.

**The life of a reading.**

| option | outcome |
| --- | --- |
| 1.5 s for all | Not built. On harsh links a pole gives up at 1.15 s, so one silent quick sensor would cost its whole gateway. |
| The driver says how often its device measures | The more general rule that was looked for. But no driver knows, and the socket's clients would have to say too. |
| Twice the age at which the last was replaced, from 1.05 to 1.5 s | Built first. An inverter that measures twice a second and takes 100 ms failed safe once in 30 s. By the sums, its ages swing from 0.6 to 1.2 s. |
| 1.5 s if the last was over 450 ms old when it was replaced | Chosen. It needs no memory, and a sensor at 5 Hz is as before. |

**The polls.** `modbus/cadence.rs` has one rule, and no mode: another request goes if the next measurement can still replace the sample within 1.2 s, or if two measurements have just gone in a row. A quick
device always has room. Fail-safes, and timers about to end, do not ask. Outputs that have not been read back for 2 s go before a timer's restart. At first they went before new values too, and a tester saw a cut take 3.2 s, over a second past the old value's lease.
A new value now takes the next free request, unless it has kept the outputs from being read back for 10 s. To let it jump the queue like a fail-safe was turned down by the sums: a value that keeps moving would do so every time, which gives 5*T*. The worst of 56 steps then took 1.5 s.
A reversion timer is set for the time that a write then takes, which gives 9 s at 300 ms, and not 3. A device that has shown no change for 650 ms is polled every 50 ms, which by the sums takes its worst age from 1.4 s to 1.1.

Measuring and asking something else by turns was worked out, and not built. It gives 5*T*, which is 1.5 s with nothing to spare. One read for all of an inverter's models would need over 125 registers.

**What a slow inverter loses.** `available_kw` is a measurement in another model, so it would make 7*T*. It is left out above 190 ms, and `status` says so if the program needs it. `limit_kw` is read back only every 3 s at 300 ms.
Dating it by that would have made it missing for every program that declares it. It is a setting with one writer, like the maximum power that it is a share of, so the last acknowledged value stands in between.
A map whose sign of life and value are too far apart for one request needs 6*T* at the least, so at 300 ms no order of requests can serve it.

**Whole feeders of them.** One slow device was steady, but a grid of 60 controllers whose 2,280 inverters were all slow was not. The plant was changed for the trial to drop samples and date the rest early. The oldest reading of a feeder is then always about
1.2 s old, and advances in small steps, and each hop kept back any gain under 300 ms. These are inverter-seconds in fail-safe, of 68,400, on standard links with `curtail.rules`, mostly from one run each:

| change | once a second | 300 ms | packets a second at the median controller, with quick devices |
| --- | --- | --- | --- |
| none | 10.8 | 80.6 | 38.8 |
| a gateway sends each slow sample at once | 0.8 | 37.2 | not measured |
| the same, twice after a calm | 0.4 | 28.2 | not measured |
| any frame over 1 s old passes on gains of 100 ms | 0 | 0 | 43.0 |
| the same, only once all of an edge's frames have been over 900 ms old for a lease | 0 | 0.2, and 0 with another seed | 38.8 |

The first guess, that gateways held their samples back, explained little. The fourth is the more general rule, but every ordinary grid would pay 11 to 14% for it, so the last was chosen. With all devices slow the median controller has 116 to 154 packets a second.

**`steady_ms`.** Up to 2,000 it now does nothing, since such a device needs no help and the setting could only hide a freeze. Above that it is the user's word that still registers are alive, which simulators need. It stays, and the device is named.

**Naming.** The gateway names a sensor that has twice lately been over 1.5 s old when it was replaced, with no quick sample since. So it covers the socket too, and two outages of a quick sensor do not count.

**Also.** The default timeout on a serial line was 300 ms, which such a device could never meet. It is 400.

**Test.** `slow.rs` in the drivers' tests, `sensors.rs` in the gateway's, those of `cadence.rs`, and `a_device_that_is_too_slow_or_says_why_it_has_no_reading_is_named_for_its_site_and_in_why`.
On real processes with standard links, models 103 and 701 were steady for 30 s at 300 ms, with a still setpoint and a moving one, as were they and a meter at one measurement a second.
So was a meter at 300 ms whose registers are near enough for one request. Once frozen, each had its fail-safe within 1.8 s of its last measurement.
