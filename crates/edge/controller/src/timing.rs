//! The periods and time limits that the promises rest on, in one place, because each is chosen against the others.
//!
//! On standard links the oldest reading behind an answer is about 500 ms old when it arrives, and the next answer comes
//! 200 ms later. So a lease has at least 1.3 s left when a host fails, and a takeover must fit in that.

use std::time::Duration;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How often a channel sends a frame when nothing is pressing.
pub const TICK: Duration = ms(200);
/// The tick of a crowded parent's children. It takes twice the difference off what is left of their leases.
pub const EASY_TICK: Duration = ms(280);
/// An answer whose oldest reading is younger than this leaves room for that, and for a takeover.
pub const YOUNG: Duration = ms(750);

// Ages.

/// A setpoint's life from its oldest reading: the promised 2 s, less what a slow clock could add.
pub const LEASE: Duration = ms(1_995);
/// A lapsed device is not given a lease so short that it would lapse again before the next answer.
pub const SHORTEST_NEW_LEASE: Duration = ms(300);
/// A reading is missing from this age: just over the language's 1 s, since ages are overestimated.
pub const READING_LIFE: Duration = ms(1_050);
/// A device whose readings are this far apart has missed two.
pub const READINGS_MISSED: Duration = ms(550);
/// A child that has been silent this long has no readings: longer than a takeover, shorter than a lease.
pub const CHILD_SILENCE: Duration = ms(1_150);
/// A frame whose oldest reading is this old would only make its siblings' setpoints lapse.
pub const FRAME_LIFE: Duration = ms(1_750);

// Starting and retiring parts.

/// How long a new part waits for a device or a child before counting it as missing.
pub const START_GRACE: Duration = ms(1_000);
/// How long it waits for a child that is alive but does not have the plan yet.
pub const ROLLOUT_GRACE: Duration = ms(10_000);
/// Without an answer for this long, a node serves the setpoints that need none.
pub const ORPHANED: Duration = ms(700);
/// An old plan must be unneeded this long, so that a site that has just switched to it has time to say so.
pub const UNNEEDED: Duration = ms(600);
/// An old plan goes on serving a device that has left the site, until its new site claims it or this has passed.
pub const HANDOVER: Duration = ms(3_000);
/// Such a device's last lease ends this long after the slice came, since the device may have left the grid altogether.
pub const LAST_LEASE: Duration = ms(3_500);
/// No plan outlives its successor's arrival by more.
pub const LONGEST_OVERLAP: Duration = ms(30_000);

// Pacing.

pub const RESEND: Duration = ms(40);
/// Just over a standard round trip, so that only slow links repeat an urgent frame that was not lost.
pub const FIRST_URGENT_RESEND: Duration = ms(70);
/// The second copy of a frame comes within this of the first, and is not a request to answer again.
pub const TWIN: Duration = ms(15);
/// A frame or an answer that is older than this has come through more than one level, or been held up.
pub const AGED_UP: Duration = ms(450);
pub const AGED_DOWN: Duration = ms(750);
pub const SLOW_ROUND_TRIP: Duration = ms(170);
/// On a slow link, so many resends go this close together: just far enough apart that each is answered.
pub const VOLLEY: u8 = 6;
pub const VOLLEY_GAP: Duration = ms(16);
/// The least time between two unscheduled passes over one part.
pub const PROMPT_GAP: Duration = ms(10);
/// The least time between two passes for steps in values. A step in the weather reaches a site's devices over a whole
/// tick, and must not spend the budget on its first few readings.
pub const STEP_GAP: Duration = ms(100);
/// For this long after rows have come or gone, the devices are answering their new setpoints, and a step is no surprise.
pub const AFTERMATH: Duration = ms(1_000);

// Rehoming.

/// Of the slowest heartbeats; see `site/rhythm.rs`.
pub const TICKS_PER_HEARTBEAT: u8 = 2;
/// A heartbeat this late is overdue. That only makes a standby look, so it can be tight.
pub const LATE: Duration = ms(50);
/// Any heartbeat is overdue by now.
pub const SUSPICION: Duration = ms(450);
/// Each standby looks this much later than the one before it.
pub const STAGGER: Duration = ms(60);
/// A holder says something on each device link at least this often.
pub const SIGN_OF_LIFE: Duration = ms(230);
/// A holder that its devices have not heard for this long is gone.
pub const QUIET: Duration = ms(310);
/// Each late heartbeat makes a standby wait this much longer for a live holder. It pings for the second half of that.
pub const DOUBT: Duration = ms(90);
pub const LONGEST_DOUBT: Duration = ms(350);
/// A standby that is itself running late waits no longer than this for a holder that its devices do not hear.
pub const LONGEST_SHAKEN: Duration = ms(1_000);
/// With no device to ask, a standby pings a silent holder for this much longer.
pub const NO_WITNESS: Duration = ms(200);
/// A holder that has been out of touch this long asks to be relieved. A neighbour's takeover is over by then.
pub const STRANDED: Duration = ms(700);
/// A host this far from a neighbour could not keep a lease alive, so nothing is gained by moving a site to it.
pub const USELESS_ROUND_TRIP: Duration = ms(1_500);
/// A stand-in runs until it has not been asked for in this long, which allows for two lost requests.
pub const MISSED_FOR: Duration = ms(700);
/// A site that nobody has held yet is left to its home for this long.
pub const HOME_FIRST: Duration = ms(2_000);
/// How long a home must have been undisturbed to take its site back. Doubles each time that it soon loses it again.
pub const SETTLE: Duration = ms(3_000);
pub const LONGEST_SETTLE: Duration = ms(24_000);
/// How much sooner it takes a large site back from a pole.
pub const HASTE: Duration = ms(2_500);
/// However often it has lost the site. A pole that is swamped controls nothing.
pub const LONGEST_BURDEN: Duration = ms(1_500);

// Slices.

pub const TICKS_PER_POLL: u64 = 6;
/// How long a restarted controller waits to hear of a newer slice before it acts on the one that it has.
pub const CATCH_UP: Duration = ms(1_000);
/// How long a holder keeps back a slice that no standby has. If it is the one that is cut off, it is replaced by then.
pub const WAIT_FOR_ANY_STANDBY: Duration = ms(1_000);
/// And one that only some have. The rest may be dead, and must not make every change slow.
pub const WAIT_FOR_EVERY_STANDBY: Duration = ms(300);

/// How long a neighbour may be unheard before it is out of touch: a lost frame and its resends.
pub fn patience(between_frames: Duration, round_trip: Duration) -> Duration {
    between_frames + ms(20) + round_trip * 5 / 2
}
