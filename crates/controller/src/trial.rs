//! Other designs, switched on from the environment so that the simulator can compare them. See journal/pacing.md and
//! journal/rehoming.md. This file does not stay.

use std::sync::LazyLock;
use std::time::Duration;

fn number(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

/// 0: news and steps at once. 1: news only. 2: neither. 3: neither, and timed as a wave.
pub static PACING: LazyLock<u64> = LazyLock::new(|| number("TRIAL_PACING", 0));
/// The first standby of a root with no devices runs a second live copy of it.
pub static TWIN_ROOT: LazyLock<bool> = LazyLock::new(|| number("TRIAL_TWIN_ROOT", 0) == 1);
pub static TICKS_PER_HEARTBEAT: LazyLock<u64> = LazyLock::new(|| number("TRIAL_HEARTBEAT_TICKS", 2));
pub static SUSPICION: LazyLock<Duration> = LazyLock::new(|| Duration::from_millis(*TICKS_PER_HEARTBEAT * 200 + 50));
pub static QUIET: LazyLock<Duration> = LazyLock::new(|| Duration::from_millis(number("TRIAL_QUIET_MS", 350)));
pub static PATIENCE: LazyLock<Duration> = LazyLock::new(|| Duration::from_millis(number("TRIAL_PATIENCE_MS", 300)));
