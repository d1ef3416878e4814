//! Whether this process is the cluster's only server.
//!
//! A new server takes the [seat](crate::seat) at the keepers, and then each gateway's sessions, since a host has only one for each
//! name. So the old one is still the server while the leader says so, or while a quarter of the hosts answer it and have not refused
//! its sessions since the leader did. The new one waits for over three quarters, so they cannot both have enough. Control then goes
//! on with every keeper down, and a server that is paused or cut off serves nothing.
//!
//! A host that restarts refuses a session too. It counts again once a quarter have answered since its session was made anew. The new
//! server must have all its hosts at one moment, and after that no quarter can be left to do so.

use std::collections::HashMap;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use poletop_gateway::{Gateway, Instant};
use poletop_plan::NodeId;

use crate::shared::locked;

/// For how long either answer counts, from when it was asked for.
const TERM: Duration = Duration::from_secs(4);
/// How long a new server waits for that to have ended at the old one.
pub const HANDOVER: Duration = Duration::from_secs(5);
/// So far into that, each gateway asks for whatever news its hosts may have given to the old server.
const LAST_WORD: Duration = Duration::from_millis(3_500);
/// The leader is asked each second. When its word is this old, the hosts are asked too.
const OVERDUE: Duration = Duration::from_millis(1_500);
/// A new server looks for a moment this long ago at which it had its hosts. It has pinged each since.
pub const LOOK_BACK: Duration = Duration::from_secs(2);
/// One host in so many will do for a server that has no leader. Then the last of three controllers is enough.
const ONE_IN: usize = 4;

pub struct Tenure {
    leader: AtomicI64,
    hosts: AtomicI64,
    /// No earlier server can still be serving a [`HANDOVER`] after this.
    alone_since: OnceLock<Instant>,
    /// By gateway.
    sessions: Mutex<HashMap<Arc<str>, Vec<Session>>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Session {
    /// `None` stands for the hosts of a gateway that has yet to learn who they are.
    host: Option<NodeId>,
    /// From when this process has had it with no refusal.
    since: Instant,
    vouched: Instant,
}

/// One gateway's part in it.
pub struct Canvass {
    gateway: Arc<str>,
    pinged: Option<Instant>,
    told: Option<Vec<Session>>,
    has_checked_in: bool,
}

/// Of the hosts of all gateways.
#[derive(Clone, Copy, PartialEq)]
pub struct Count {
    pub taken: usize,
    pub all: usize,
}

impl Count {
    pub fn leaves_too_few(self) -> bool {
        self.all - self.taken < self.all.div_ceil(ONE_IN).max(1)
    }
}

impl Tenure {
    pub fn new() -> Tenure {
        let [leader, hosts] = [Instant::LONG_AGO.0; 2].map(AtomicI64::new);
        Tenure { leader, hosts, alone_since: OnceLock::new(), sessions: Mutex::default() }
    }

    pub fn note_leaders_word(&self, asked: Instant) {
        self.leader.fetch_max(asked.0, Relaxed);
    }

    fn leaders_word(&self) -> Instant {
        Instant(self.leader.load(Relaxed))
    }

    pub fn is_held(&self, now: Instant) -> bool {
        now < self.leaders_word().max(Instant(self.hosts.load(Relaxed))) + TERM
    }

    /// Whether a host's last refusal may have been a successor's doing. Its present session is from `since`.
    fn is_in_doubt(&self, refused: Option<Instant>, since: Instant) -> bool {
        refused >= Some(self.leaders_word()) && (refused >= Some(since) || Instant(self.hosts.load(Relaxed)) < since)
    }

    pub fn note_that_it_is_alone(&self, now: Instant) {
        self.alone_since.get_or_init(|| now);
    }

    pub fn forget(&self, gateway: &str) {
        locked(&self.sessions).remove(gateway);
    }

    /// The hosts at which this process had every session `then`. `None` until so many gateways have spoken.
    pub fn count(&self, gateways: usize, then: Instant) -> Option<Count> {
        let sessions = locked(&self.sessions);
        let hosts = by_host(&sessions, |it| (it.since..=it.vouched).contains(&then), |one, other| one && other);
        let count = Count { taken: hosts.iter().filter(|it| **it).count(), all: hosts.len() };
        (sessions.len() >= gateways).then_some(count)
    }

    fn note_sessions(&self, gateway: &Arc<str>, its: Vec<Session>) {
        let mut sessions = locked(&self.sessions);
        let has_vouched = its.iter().any(|it| it.vouched > Instant(self.hosts.load(Relaxed)));
        sessions.insert(gateway.clone(), its);
        if has_vouched {
            let mut hosts = by_host(&sessions, |it| it.vouched, Instant::max);
            let last_needed = hosts.len().div_ceil(ONE_IN) - 1;
            let (_, last, _) = hosts.select_nth_unstable_by_key(last_needed, |it| std::cmp::Reverse(*it));
            self.hosts.fetch_max(last.0, Relaxed);
        }
    }
}

/// One value for each host, from those of its sessions.
fn by_host<T: Copy>(
    sessions: &HashMap<Arc<str>, Vec<Session>>,
    value: impl Fn(&Session) -> T,
    join: impl Fn(T, T) -> T,
) -> Vec<T> {
    let mut hosts = HashMap::new();
    for (gateway, session) in sessions.iter().flat_map(|(gateway, its)| its.iter().map(move |it| (gateway, it))) {
        let own = value(session);
        hosts.entry(session.host.ok_or(gateway)).and_modify(|it| *it = join(*it, own)).or_insert(own);
    }
    hosts.into_values().collect()
}

impl Session {
    const UNKNOWN: Session = Session { host: None, since: Instant::NEVER, vouched: Instant::LONG_AGO };
}

impl Canvass {
    pub fn new(gateway: Arc<str>) -> Canvass {
        Canvass { gateway, pinged: None, told: None, has_checked_in: false }
    }

    /// Such a gateway must keep quiet, or it would take its sessions back from a successor.
    pub fn may_be_ousted(&self, tenure: &Tenure, gateway: &Gateway, now: Instant) -> bool {
        let is_in_doubt = |(host, [_, refused]): (_, [_; 2])| tenure.is_in_doubt(refused, self.session_at(host).since);
        !tenure.is_held(now) && gateway.hosts_heard().any(is_in_doubt)
    }

    fn session_at(&self, host: NodeId) -> Session {
        *self.told.iter().flatten().find(|it| it.host == Some(host)).unwrap_or(&Session::UNKNOWN)
    }

    /// Call it each second, after reading all that has arrived.
    pub fn ask(&mut self, tenure: &Tenure, gateway: &mut Gateway, has_devices: bool, now: Instant) {
        let is_needed = now - tenure.leaders_word() >= OVERDUE || tenure.alone_since.get().is_none();
        if !self.has_checked_in && tenure.alone_since.get().is_some_and(|&since| now - since >= LAST_WORD) {
            gateway.check_in_afresh(now);
            self.has_checked_in = true;
        }
        self.tell(tenure, gateway, has_devices);
        self.pinged = is_needed.then_some(now);
        if is_needed {
            gateway.ping_hosts(now);
        }
    }

    pub fn listen(&mut self, tenure: &Tenure, gateway: &Gateway, has_devices: bool) {
        if self.pinged.is_some() {
            self.tell(tenure, gateway, has_devices);
        }
    }

    fn tell(&mut self, tenure: &Tenure, gateway: &Gateway, has_devices: bool) {
        let session = |(host, [heard, refused]): (NodeId, [Option<Instant>; 2])| {
            let last = self.session_at(host);
            let anew = heard.filter(|_| heard > refused).unwrap_or(Instant::NEVER);
            let since = if refused < Some(last.since) { last.since.min(anew) } else { anew };
            let vouched = self.pinged.filter(|&pinged| heard > Some(pinged) && !tenure.is_in_doubt(refused, since));
            Session { host: Some(host), since, vouched: vouched.unwrap_or(last.vouched) }
        };
        let mut sessions = Vec::from_iter(gateway.hosts_heard().map(session));
        if sessions.is_empty() && has_devices && gateway.assignment().is_none() {
            sessions.push(Session::UNKNOWN);
        }
        if self.told.as_ref() != Some(&sessions) {
            tenure.note_sessions(&self.gateway, sessions.clone());
            self.told = Some(sessions);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_the_hosts_are_split_exactly_one_server_has_enough() {
        for (all, kept) in (1..20).flat_map(|all| (0..=all).map(move |kept| (all, kept))) {
            let [old, new] = [(); 2].map(|()| Tenure::new());
            for nth in 0..all {
                let (host, gateway) = (Some(NodeId(nth)), nth.to_string().into());
                let since = Instant::LONG_AGO;
                old.note_sessions(&gateway, vec![Session { host, since, vouched: since }]);
                let taken = Session { host, since, vouched: Instant(0) };
                new.note_sessions(
                    &gateway,
                    vec![if nth >= kept { taken } else { Session { host, ..Session::UNKNOWN } }],
                );
            }
            for nth in 0..kept {
                let session = Session { host: Some(NodeId(nth)), since: Instant::LONG_AGO, vouched: Instant(0) };
                old.note_sessions(&nth.to_string().into(), vec![session]);
            }
            let count = new.count(0, Instant(0)).unwrap();
            assert_ne!(old.is_held(Instant(0)), count.leaves_too_few(), "{kept} of {all}");
        }
    }

    #[test]
    fn a_refusal_is_forgiven_only_if_a_quarter_answer_after_the_session_is_made_anew() {
        let (tenure, [refused, anew]) = (Tenure::new(), [10, 20].map(Instant));
        for (vouched, is_in_doubt) in [(15, true), (20, false)] {
            let other = Session { host: Some(NodeId(1)), since: Instant(0), vouched: Instant(vouched) };
            tenure.note_sessions(&"a".into(), vec![other]);
            assert_eq!(tenure.is_in_doubt(Some(refused), anew), is_in_doubt);
        }
        assert!(tenure.is_in_doubt(Some(Instant(30)), anew));
    }

    #[test]
    fn a_new_server_has_too_few_hosts_if_it_has_had_them_only_in_turn() {
        let tenure = Tenure::new();
        let session = |(host, since, vouched)| Session {
            host: Some(NodeId(host)),
            since: Instant(since),
            vouched: Instant(vouched),
        };
        tenure.note_sessions(&"a".into(), [(1, 0, 10), (2, 20, 30)].map(session).into());
        assert!((0..40).all(|then| !tenure.count(1, Instant(then)).unwrap().leaves_too_few()));
    }
}
