# The console's stop waited behind reads that hung

**How it showed.** Row O7 of the list of a79917ef. With the leader paused, the stop's request left the browser up to 3.3 s late.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A browser keeps six connections to one server, and reads had them all.

**Fix.** A stop aborts its page's reads that have had no answer, and they are made again behind it.

**Tests.** The browser's test "a stop does not wait behind reads that hang on all of the browser's connections".

**Cost.** None.
