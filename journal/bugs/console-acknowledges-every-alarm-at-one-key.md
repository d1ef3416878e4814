# One key acknowledged every alarm

**How it showed.** An operator typed a note for one alarm and pressed Enter. All ten were acknowledged. This is row H8 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The note belongs to no one alarm, and Enter stood for "Acknowledge all".

**Fix.** Enter does nothing there. The buttons say which alarms they are for.

**Cost.** None.

**Test.** In the browser, "the key Enter in an alarm's note acknowledges nothing".
