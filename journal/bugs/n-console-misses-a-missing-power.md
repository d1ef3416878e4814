# The console did not mark a feeder whose inverter's power was missing

**How it showed.** At first only by reading. In a browser, such a feeder was "normal", with too low an output.

**Found by** a tester.

**Cause.** `summarize` in `console/src/grid/live.ts` counted missing voltages, but not missing powers. Where `power` is optional, the feeder's output then left the inverter out.
The same was true of a limit whose value is not known, which "Allowed kW" left out. A feeder's plots drew such partial sums with no word.

**Fix.** An inverter that is missing from either sum counts as unheard, so its feeder is "in doubt". The plots say so once they have drawn such a point.

**Cost.** A feeder with an inverter that has no meter is always in doubt, as one with a bus that has none already was.

**Test.** "an inverter whose power or limit is not known puts its feeder's figures in doubt", in `console/tests/console.test.js`. Two more there show a keeper that is cut off, and a feeder with a silent gateway, on real processes.
