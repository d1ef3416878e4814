# The console had no stop once the keepers had lost their disks

**How it showed.** Control went on, and `poletop stop` worked. The tab of overrides said only that nothing was deployed.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Every view was hidden while the keepers had no program. **Fix.** That of overrides never is. **Cost.** None.

**Test.** The browser's test "the stop can be given though the keepers know of no program".
