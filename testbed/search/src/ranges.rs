//! What the number of a seed says about its trial.
//!
//! Tests and the journal name seeds that once failed, so a seed must keep its meaning. Anything new is therefore drawn
//! only for a new range of seeds.

/// Seeds from here on also have faults in the field, and programs of every kind.
const FIRST_IN_THE_FIELD: u64 = 2_000_000;

/// Seeds from here on also draw what the earlier ones avoid. The README lists it.
const FIRST_THAT_SPARES_NOTHING: u64 = 20_000_000;

/// Seeds from here on also have gateways that stay out of service through deploys and facts.
const FIRST_WITH_LONG_ABSENCES: u64 = 30_000_000;

/// Seeds from here on mostly have flat trees. In the others each pole aggregates its own gateways.
const FIRST_WITH_FLAT_TREES: u64 = 50_000_000;

pub fn has_flat_trees(seed: u64) -> bool {
    seed >= FIRST_WITH_FLAT_TREES
}

/// These seeds also have overrides, stops and lifts.
pub const WITH_OVERRIDES: std::ops::Range<u64> = 70_000_000..80_000_000;

/// And these have schedules.
const WITH_SCHEDULES: std::ops::Range<u64> = 110_000_000..120_000_000;
/// In these of them, the schedule bounds a fail-safe.
const WITH_SCHEDULED_FAILSAFES: std::ops::Range<u64> = 118_000_000..119_000_000;

/// These are of another kind altogether.
pub const STEADY: std::ops::Range<u64> = 130_000_000..150_000_000;
/// From here on they line up faults that chance hardly ever does.
pub const FIRST_STEADY_WITH_RARE_FAULTS: u64 = 140_000_000;

/// These have outputs that test timers or number their commands.
pub const WITH_COMMANDS: std::ops::Range<u64> = 90_000_000..100_000_000;

/// These declare leases, paces and ages. Some of them have overrides or commands too.
pub const WITH_TIMES: std::ops::Range<u64> = 200_000_000..210_000_000;

/// These run several programs side by side. Some of them have overrides too.
pub const WITH_PROGRAMS: std::ops::Range<u64> = 300_000_000..310_000_000;
/// In these of them, each program declares its own times.
const WITH_PROGRAMS_AND_TIMES: std::ops::Range<u64> = 305_000_000..310_000_000;

/// The last million seeds with declared times, and with several programs, have a schedule that bounds a fail-safe.
fn adds_a_schedule(seed: u64) -> bool {
    (WITH_TIMES.contains(&seed) || WITH_PROGRAMS.contains(&seed)) && seed / 1_000_000 % 10 == 9
}

pub fn has_schedules(seed: u64) -> bool {
    WITH_SCHEDULES.contains(&seed) || adds_a_schedule(seed)
}

pub fn has_scheduled_failsafes(seed: u64) -> bool {
    WITH_SCHEDULED_FAILSAFES.contains(&seed) || adds_a_schedule(seed)
}

pub fn has_times(seed: u64) -> bool {
    WITH_TIMES.contains(&seed) || WITH_PROGRAMS_AND_TIMES.contains(&seed)
}

pub fn has_overrides(seed: u64) -> bool {
    WITH_OVERRIDES.contains(&seed)
        || WITH_TIMES.contains(&seed) && seed % 10 == 5
        || WITH_PROGRAMS.contains(&seed) && seed.is_multiple_of(5)
}

pub fn has_commands(seed: u64) -> bool {
    WITH_COMMANDS.contains(&seed) || WITH_TIMES.contains(&seed) && seed % 7 < 2
}

pub fn is_in_the_field(seed: u64) -> bool {
    seed >= FIRST_IN_THE_FIELD
}

pub fn spares_nothing(seed: u64) -> bool {
    seed >= FIRST_THAT_SPARES_NOTHING
}

/// The seeds after these draw other things instead.
pub fn has_long_absences(seed: u64) -> bool {
    (FIRST_WITH_LONG_ABSENCES..FIRST_WITH_LONG_ABSENCES + 10_000_000).contains(&seed)
}

/// Such a seed has four times the requests and twice the faults in the same few seconds. Some bugs need three plans to
/// overlap, which the others seldom bring about.
pub fn is_frantic(seed: u64) -> bool {
    if is_in_the_field(seed) { (seed / 10).is_multiple_of(4) } else { seed >= 1_000_000 }
}
