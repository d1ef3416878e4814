# The console's Deploy stayed disabled after an outage

**How it showed.** A draft was edited while no keeper answered, and could not be deployed once they were back. This is row H8 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A text was sent to the compiler once, even if that failed.

**Fix.** A check that fails is made again every 2 s.

**Cost.** None.

**Test.** In the browser, "a draft is checked again after a failure".
