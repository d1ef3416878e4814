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
    sessions: HashMap<Hash, Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Attempt {
    /// With the session's token. There is a new code.
    Admitted(String),
    /// The right code, too late. There is a new one.
    Expired,
    Wrong,
}

impl Logins {
    pub fn new(now: Instant) -> Logins {
        Logins { code: secret(), code_ends: now + CODE_LASTS, sessions: HashMap::new() }
    }

    pub fn code(&self) -> &str {
        &self.code
    }

    pub fn log_in(&mut self, now: Instant, code: &str) -> Attempt {
        if hash(code.as_bytes()) != hash(self.code.as_bytes()) {
            return Attempt::Wrong;
        }
        let in_time = now < self.code_ends;
        (self.code, self.code_ends) = (secret(), now + CODE_LASTS);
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
        let Attempt::Admitted(token) = logins.log_in(now, &code) else { panic!("refused") };
        assert_eq!(logins.log_in(now, &code), Attempt::Wrong);
        assert!(logins.admits(now + SESSION_LASTS / 2, &token));
        assert!(!logins.admits(now + SESSION_LASTS, &token));
        logins.log_out(&token);
        assert!(!logins.admits(now, &token));
    }

    #[test]
    fn an_old_code_buys_only_a_new_code() {
        let (mut logins, code, now) = with_code();
        assert_eq!(logins.log_in(now + CODE_LASTS, &code), Attempt::Expired);
        let code = logins.code().to_owned();
        assert!(matches!(logins.log_in(now + CODE_LASTS, &code), Attempt::Admitted(_)));
    }

    #[test]
    fn guessing_does_not_spoil_the_code() {
        let (mut logins, code, now) = with_code();
        assert_eq!(logins.log_in(now, ""), Attempt::Wrong);
        assert!(matches!(logins.log_in(now, &code), Attempt::Admitted(_)));
    }
}
