# A slow inverter lost its long lease when its gateway restarted

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 60 s`, a clean restart raised an inverter that answers in 200 ms from its cut to its fail-safe, for 2 s.

**Cause.** A start learned that a device has its own timer only from a whole poll, which took longer than the 2 s before its first write.

**Fix.** A device that [the drivers' file](a-device-lost-the-lease-that-it-was-left.md) lists with a long lease is taken to have a timer until it has been polled. That costs nothing.

**Test.** The story `a_slow_inverter_loses_its_long_lease_when_its_gateway_restarts`.
