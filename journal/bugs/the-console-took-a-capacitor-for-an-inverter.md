# The console gave an inverter the state of another device with its id

**How it showed.** Capacitor `1` was in fail-safe, and the console said so of inverter `1`, which ran at full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** It looked every output up by the bare id. **Fix.** The keepers say which table each output is of, and only those of inverters count for one. **Cost.** None.

**Test.** The browser's test "an inverter is not given the state of a capacitor that has its id".
