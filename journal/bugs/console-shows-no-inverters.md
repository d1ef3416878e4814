# The console showed 0 inverters on each feeder

**How it showed.** The grid's column Inverters was 0 on every healthy feeder. This is row H8 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** It counted only the inverters that the keepers itemize, which are those in trouble.

**Fix.** It shows the feeder's own count.

**Cost.** None.

**Test.** In the browser, "a feeder's figures join the keepers' sums".
