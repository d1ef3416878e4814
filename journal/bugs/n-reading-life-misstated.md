# The drivers' guide said that a reading lasts 2 s

**How it showed.** An inverter that measures once a second, with no `steady_ms`, was in fail-safe for 17% of the time. By the guide it should not have been.

**Found by** a tester.

**Cause.** A reading is missing after 1.05 s, which is within what the language promises, and it is dated by the poll before the one that saw it change. The guide gave the life of a lease instead.

**Fix.** The guide gives the true time, and says that such a device needs `steady_ms`. The code is unchanged, so without that setting the device still fails safe.

**Cost.** With `steady_ms`, a freeze goes unnoticed for that long.

**Test.** None is new. On real processes the same inverter never failed safe in 20 s with `steady_ms = 1500`, nor did one that measures twice a second and has no such setting.

**Later.** What was left open here is taken up in [W5](w05-slow-devices.md).
