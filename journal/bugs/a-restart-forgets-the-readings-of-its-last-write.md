# A restart forgets the readings of its last write

**Found by** the fault search, in seed 309881025. **Open.**

**How it showed.** Under a lease of 20 s, a gateway was down for 5.5 s and came back with an old disk. Its first value rested on another gateway's reading that was 0.2 s older than the one behind its last write.
That other gateway had been down too, and a standby was computing a site beside its first host. In this run the value was the device's own row, so the older reading did no harm.

**Cause.** The floors that keep an output from stepping back (`gateway/src/trail.rs`) are only in memory. Under the usual lease a start waits until all older readings have expired. Under a long one they are still fresh.

**Options.** None was built.

| Option | Why not |
| --- | --- |
| Keep the floors on disk | It takes a sync for each change of value, and does nothing for an old disk, as in this seed. |
| Take a first value only on readings from after the start | It cures this, but one dark gateway would then hold each restarted one in fail-safe for up to a lease. It also changes when a start asks for frames. |

**Test.** `known_issue_a_new_start_changes_no_value_on_older_readings_than_the_last_start_had`. There a cut to 2 is lifted to 9, with a good disk.
