//! The id of a request says when it was made, so that another process which repeats the request knows its age.

use std::time::{Duration, SystemTime};

/// An id that seems older was chosen by its sender.
pub const OLDEST: Duration = Duration::from_secs(40 * 24 * 60 * 60);

fn calendar() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn new_request_id() -> String {
    format!("{:016x}{:04x}{:012x}", crate::random(), crate::random() as u16, calendar().as_millis())
}

pub fn age_of(id: &str) -> Option<Duration> {
    let made = u64::from_str_radix(id.get(20..).filter(|it| it.len() == 12)?, 16).ok()?;
    calendar().checked_sub(Duration::from_millis(made + 1)).filter(|&age| age < OLDEST)
}

/// The header [`DATED`](crate::api::DATED) of a request of this age. The machine goes by the random id that Linux gives each boot.
pub fn dated(age: Duration) -> String {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let machine = boot.trim().rsplit('-').next().and_then(|it| u64::from_str_radix(it, 16).ok());
    format!("{} {}", calendar().saturating_sub(age).as_millis(), machine.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_id_that_was_made_here_has_an_age() {
        let id = new_request_id();
        std::thread::sleep(Duration::from_millis(21));
        assert!(age_of(&id) >= Some(Duration::from_millis(20)));
        assert_eq!(["wo-12", &"0".repeat(32), &"f".repeat(32), &"é".repeat(16)].map(age_of), [None; 4]);
    }
}
