# The console hid a refusal

**How it showed.** Of two changes, the first was refused, and the second's "Saved" took its place. This is row H8 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The page kept one receipt.

**Fix.** Each change has its own. Only a plain success goes without being dismissed.

**Cost.** None.

**Test.** In the browser, "a refusal stays until it is dismissed".
