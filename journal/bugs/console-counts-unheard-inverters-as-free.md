# The console counted unheard inverters as free

**How it showed.** During a stop, "Withheld %" fell as gateways went silent. The same list had four smaller faults: an address with a damaged time showed the live "why", a program could be deployed with no name, a long reason ran off its banner, and a new stop stayed "not known to be saved" for seconds.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`.

**Cause.** The share was of the rating of all inverters, and an unknown limit withheld nothing.

**Fix.** It is of those whose limits are known. A damaged time is no page, Deploy needs a name, notices wrap anywhere, and the list is read again at once while a stop is unsaved.

**Test.** In the browser, "inverters that are not heard are not counted as free" and "a broken address says so". The last three have none.
