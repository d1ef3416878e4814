//! Finding out whether the gateway's clock has stood still, as a paused virtual machine's may.
//!
//! Any datagram of a host shows that, unless the host is on the same board. Only the other hosts can tell a gateway that
//! such a one serves, so it keeps asking them.

use std::time::Duration;

use poletop_plan::NodeId;
use poletop_protocol::message::Message;
use poletop_protocol::timing::{PATIENCE, RETRY, TICK};

use crate::{Gateway, Instant};

#[derive(Clone, Copy)]
pub struct Timekeeping {
    /// When the clock was last found to have lost time. An answer with a reading from before then may be of any age.
    pub lost_before: Instant,
    /// When a host on this board last said that it had lost time.
    warned: Instant,
    /// When a host on another board was last heard.
    compared: Instant,
    /// When those were last asked for the time.
    asked: Instant,
    /// From when that loss is measured, and how much of it the samples have been aged by. Datagrams that have waited show only a part.
    aged: (Instant, Duration),
}

impl Timekeeping {
    pub const NEW: Timekeeping = {
        let never = Instant::LONG_AGO;
        Timekeeping { lost_before: never, warned: never, compared: never, asked: never, aged: (never, Duration::ZERO) }
    };

    /// Whether a reading from then that a host on this board has used may be older than it seems. Another board will tell.
    pub fn doubts(&self, taken: Instant) -> bool {
        taken < self.warned && self.compared < self.warned
    }
}

impl Gateway {
    /// Learns from the datagram that has just come.
    pub(crate) fn check_the_time(&mut self) {
        let now = self.out.now;
        // A host that has forgotten the gateway learns its clock afresh, and so is never wrong about it. But its own has leapt.
        let (links, time) = (&self.out.links, self.out.time);
        let has_leapt = |host| {
            links.refused(host).is_some_and(|at| now - at < 2 * PATIENCE) && links.rise_of(host, now - TICK) >= PATIENCE
        };
        let has_leapt = now - time.lost_before >= PATIENCE && self.hosts.ids().any(has_leapt)
            || links.lost_across_restarts(|peer| self.hosts.may_ask(peer), time.lost_before) >= PATIENCE;
        if self.out.links.take_witness_of_lost_time().is_some_and(|peer| self.hosts.may_ask(peer)) || has_leapt {
            self.allow_for_lost_time();
        }
        let Timekeeping { lost_before, aged: (from, aged), .. } = &mut self.out.time;
        if now - *lost_before < PATIENCE {
            let known =
                self.out.links.lost_across_restarts(|peer| self.hosts.may_ask(peer), Instant::LONG_AGO).max(*aged);
            let lost = self.hosts.ids().map(|host| self.out.links.rise_of(host, *from)).fold(known, Duration::max);
            self.devices.sensors.age_slow_samples(*from + PATIENCE / 2, lost - std::mem::replace(aged, lost));
        }
        // A controller pings a gateway only when it has lost time, or a peer has told it so, which may be lying.
        if let Some(host) = self.out.links.take_pinger().filter(|&peer| self.served_by() == Some(peer)) {
            self.out.links.call_idle_peers();
            if self.is_on_this_board(host) && now - self.out.time.warned >= TICK {
                self.out.time.warned = now;
            }
        }
    }

    /// Whether its clock has stood still since it was last given the calendar, which it carries on by that clock.
    pub fn has_an_old_calendar(&self) -> bool {
        self.devices.sensors.calendar.is_some_and(|it| it.at < self.out.time.lost_before)
    }

    /// For a driver that must know whether the gateway is still in touch.
    pub fn ping_hosts(&mut self, now: Instant) {
        self.set_time(now);
        self.hosts.ids().for_each(|host| self.out.links.send(host, Message::Ping));
    }

    /// A host tells a gateway of a new assignment only until it is acknowledged, which another start of the gateway may have done.
    pub fn check_in_afresh(&mut self, now: Instant) {
        self.set_time(now);
        Vec::from_iter(self.hosts.ids()).into_iter().for_each(|host| self.hosts.handle_connected(host));
    }

    /// For each host: when it was last heard, and when it last refused the gateway's session.
    pub fn hosts_heard(&self) -> impl Iterator<Item = (poletop_plan::NodeId, [Option<Instant>; 2])> {
        self.hosts.ids().map(|host| (host, [self.out.links.heard(host), self.out.links.refused(host)]))
    }

    /// While the host that serves is on this board, pings one on another each [`RETRY`], or all if that does not reply.
    pub(crate) fn compare_clocks(&mut self) {
        if !self.served_by().is_some_and(|host| self.is_on_this_board(host)) {
            return;
        }
        let out = &mut self.out;
        let others = self.hosts.ids().filter(|&host| out.links.shares_our_clock(host) == Some(false));
        let others = Vec::from_iter(others.filter_map(|host| Some((out.links.heard(host)?, host))));
        let Some(&(heard, latest)) = others.iter().max() else { return };
        out.time.compared = heard;
        if out.has_come(heard.max(out.time.asked) + RETRY) {
            let has_replied = std::mem::replace(&mut out.time.asked, out.now) <= heard;
            for (_, host) in others.into_iter().filter(|&(_, host)| host == latest || !has_replied) {
                out.links.send(host, Message::Ping);
            }
            out.wake_by(out.now + RETRY);
        }
    }

    fn is_on_this_board(&self, host: NodeId) -> bool {
        self.out.links.shares_our_clock(host) == Some(true)
    }

    /// The clock has stood still, so every answer so far is older than it seems.
    fn allow_for_lost_time(&mut self) {
        if self.out.now - self.out.time.lost_before >= PATIENCE {
            self.out.time.aged = (self.out.now - PATIENCE / 2, Duration::ZERO);
        }
        self.out.time.lost_before = self.out.now;
        self.devices.outputs.void_grants(|_| true, self.out.now);
        self.devices.states.void_rates(self.out.now);
        self.devices.watching_since = self.out.now;
    }
}
