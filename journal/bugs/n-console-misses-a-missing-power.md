# The console does not mark a feeder whose inverter's power is missing

**How it showed.** Only by reading: it has not been seen in a browser.

**Found by** a tester.

**Cause.** `summarize` in `console/src/grid/live.ts` counts missing voltages, but not missing powers. Where `power` is optional, the feeder's output then leaves the inverter out, and is shown as normal.

**Open.** No fix has been tried, and there is no test. It should count those inverters as unheard.

**Cost.** None so far.
