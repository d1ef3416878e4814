# The console's stop waited behind reads that hung

**How it showed.** Row O7 of the list of a79917ef. With the leader paused, the stop's request left the browser up to 3.3 s late.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A browser keeps six connections to one server, and reads had them all.

**Fix.** A stop aborts its page's reads that have had no answer, and they are made again behind it.

**Tests.** The browser's test "a stop does not wait behind reads that hang on all of the browser's connections".

**Cost.** None.

## The second fix

Another tester made the stop wait 29 s behind six puts, and showed the same with other windows. A page cannot abort those.

But the Fetch standard keeps connections with credentials apart from those without. The console has no cookies, so the stop alone now goes without credentials, on connections that nothing else uses. The aborting is gone.
A second port or another host name would have done too, but could have sent the token to another user's program. The test now fills the connections with calls that the page cannot abort. Only Chromium was tried.
