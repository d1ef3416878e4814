# An upgrade lifted an ended timer's cut

**Found by** the story that [the design of missing timers](../missing-timers.md) left open, as incurable.

**How it showed.** After an upgrade from release 0.5.0, an inverter that a timer had cut had its fail-safe until the timer had counted again.

**Cause.** That release saved nothing of its timers.

**Two runs that look the same.** In one the timer had ended, and in the other it was counting. The new gateway finds the same disk in both.

**Fix.** It ends on the safe side: each timer of such a disk is taken to have ended, until its first dip. Release 0.6.0 listed its ended timers, and those become rows.

**Cost.** At that one start, a timer that was counting cuts early, and a healthy device has the cut in place of its fail-safe if its first answer is late. The old release still writes its own fail-safe as it stops.

**Test.** The story `an_upgrade_lifts_an_ended_timers_cut_to_the_failsafe`.
