# On a serial line with nothing to read, the adapter's echo stands in for a dead device

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A write-only device on an RS-485 adapter that echoes was switched off, and a cap was put. `watch` showed the cap as in force, `status` found nothing wrong, and `stop` said "acknowledged". [An earlier entry](adapters-echo-taken-for-an-answer.md) admits the cause under "Not done", and the known issues do not.

**Cause.** `sift` (`crates/edge/drivers/src/modbus/framing.rs`) learns of an echo only from a request other than function 5 or 6. A map with only a leased output and `read_back = false` never sends one.

**Fix.** A device with nothing to read is asked for its first output once, if no read has gone on its serial line since the port was last missing. Its answer does not matter, since the echo of the question shows what the adapter does.

**Cost.** The first write to a device that ignores reads waits one timeout, which is 400 ms by default.

**Test.** The story `an_echo_stands_in_for_a_dead_write_only_device`, in `testbed/checks/bugs/tests/equipment`.
