//! One login code is good at any time. It buys one session, and another code takes its place.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use blake3::{Hash, hash};
use ring::rand::{SystemRandom, generate};

/// A code is left behind in terminals and in the browser's history.
const CODE_LASTS: Duration = Duration::from_secs(15 * 60);
/// One shift.
const SESSION_LASTS: Duration = Duration::from_secs(12 * 60 * 60);

/// Secrets are compared by their hashes, so the time that it takes says nothing about them.
pub struct Logins {
    code: String,
    code_ends: Instant,
    /// Every user of this machine can read the code, so only ours may use it.
    is_exposed: bool,
    sessions: HashMap<Hash, Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Attempt {
    /// With the session's token. There is a new code.
    Admitted(String),
    /// The right code, too late. There is a new one.
    Expired,
    /// An exposed code, from another user. There is a new one.
    Foreign,
    Wrong,
}

impl Logins {
    pub fn new(now: Instant) -> Logins {
        Logins { code: secret(), code_ends: now + CODE_LASTS, is_exposed: false, sessions: HashMap::new() }
    }

    pub fn code(&self) -> &str {
        &self.code
    }

    /// The code, for a program's arguments.
    pub fn expose_code(&mut self) -> &str {
        self.is_exposed = true;
        &self.code
    }

    pub fn log_in(&mut self, now: Instant, code: &str, is_our_user: impl FnOnce() -> bool) -> Attempt {
        if hash(code.as_bytes()) != hash(self.code.as_bytes()) {
            return Attempt::Wrong;
        }
        let in_time = now < self.code_ends;
        (self.code, self.code_ends) = (secret(), now + CODE_LASTS);
        if std::mem::take(&mut self.is_exposed) && !is_our_user() {
            return Attempt::Foreign;
        }
        if !in_time {
            return Attempt::Expired;
        }
        let token = secret();
        self.sessions.retain(|_, ends| now < *ends);
        self.sessions.insert(hash(token.as_bytes()), now + SESSION_LASTS);
        Attempt::Admitted(token)
    }

    pub fn log_out(&mut self, token: &str) {
        self.sessions.remove(&hash(token.as_bytes()));
    }

    pub fn admits(&self, now: Instant, token: &str) -> bool {
        self.sessions.get(&hash(token.as_bytes())).is_some_and(|ends| now < *ends)
    }
}

fn secret() -> String {
    hex::encode(generate::<[u8; 16]>(&SystemRandom::new()).expect("the system has randomness").expose())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_code() -> (Logins, String, Instant) {
        let now = Instant::now();
        let logins = Logins::new(now);
        let code = logins.code().to_owned();
        (logins, code, now)
    }

    #[test]
    fn a_code_buys_one_session_which_ends() {
        let (mut logins, code, now) = with_code();
        assert!(!logins.admits(now, &code));
        let Attempt::Admitted(token) = logins.log_in(now, &code, || false) else { panic!("refused") };
        assert_eq!(logins.log_in(now, &code, || false), Attempt::Wrong);
        assert!(logins.admits(now + SESSION_LASTS / 2, &token));
        assert!(!logins.admits(now + SESSION_LASTS, &token));
        logins.log_out(&token);
        assert!(!logins.admits(now, &token));
    }

    #[test]
    fn an_old_code_buys_only_a_new_code() {
        let (mut logins, code, now) = with_code();
        assert_eq!(logins.log_in(now + CODE_LASTS, &code, || false), Attempt::Expired);
        let code = logins.code().to_owned();
        assert!(matches!(logins.log_in(now + CODE_LASTS, &code, || false), Attempt::Admitted(_)));
    }

    #[test]
    fn a_code_that_others_could_read_admits_only_our_user_and_the_next_admits_anyone() {
        for is_ours in [false, true] {
            let (mut logins, code, now) = with_code();
            logins.expose_code();
            assert_eq!(matches!(logins.log_in(now, &code, || is_ours), Attempt::Admitted(_)), is_ours);
            let next = logins.code().to_owned();
            assert!(next != code && matches!(logins.log_in(now, &next, || false), Attempt::Admitted(_)));
        }
    }

    #[test]
    fn guessing_does_not_spoil_the_code() {
        let (mut logins, code, now) = with_code();
        assert_eq!(logins.log_in(now, "", || false), Attempt::Wrong);
        assert!(matches!(logins.log_in(now, &code, || false), Attempt::Admitted(_)));
    }
}
