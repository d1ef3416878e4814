# What no driver can do for slow, frozen or disobedient equipment

These are rows K87 and K88, which a tester (a model) found in the project's own documents. Each is an argument, and no code has changed. [W5](w05-slow-devices.md) has what was built for slow devices.

**Registers that stand still.** Take two runs. In one a meter measures 240 V for a minute. In the other it freezes at 240 V, and the voltage rises. Modbus has no timestamps, so every byte and its time is the same.
Promise 1 demands a computed setpoint in the first, and promise 2 forbids one in the second. No driver can keep both. By default promise 2 is kept. A `steady_ms` over 2,000 is the operator's word that it is the first run,
and `status` names the device. To refuse the setting would only put every such meter in fail-safe for good. The cure is a register that moves, in `signs_of_life`.

**Devices that measure seldom.** One that measures every *P* has no reading younger than *P* just before its next. With *P* over 2 s, promise 2 then forbids any computed setpoint, whatever the design.
Between 1.3 and 2 s, the rest is spent on polls, links and failover. That margin is this design's, and is not proved to be the least.

**A bridge that holds a request.** It may deliver at any later time, and Modbus has no way to recall a request or give it a deadline. Only a driver that never writes is safe from that. This one reads the value back, and writes the right one again.

**An inverter that ramps, or starts with no limit.** What it does between the driver's requests is its own. The most that a driver can do is write again at the first answer, and not call a stop confirmed while the power disagrees. It does both.

**A limit that cannot be read.** A reboot that falls between two polls changes no byte that the driver sees. So it can only write again on a period, which `refresh_s` sets.
