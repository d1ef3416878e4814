//! The spells in which a gateway's radio is dark or stalled.

use std::time::Duration;

use poletop_record::{Fault, FaultKind, GRACE, Time};
use poletop_scenario::{GatewayLinks, Spells};
use rand::RngExt;
use rand_distr::Exp1;

use super::{Event, Field};
use crate::{Random, random_for};

#[derive(Clone, Copy)]
pub enum Trouble {
    Dark,
    Stall,
}

#[derive(Default)]
pub struct Radio {
    /// By [`Trouble`].
    schedules: [Option<Box<Schedule>>; 2],
    pub dark_until: Time,
    pub stalled_until: Time,
}

/// One gateway's spells of one kind, each drawn when the one before it ends.
struct Schedule {
    spells: Spells,
    random: Random,
    zero: Time,
    until: Time,
    /// When the last one that was drawn ends, from second 0.
    reached_s: f64,
}

impl Radio {
    pub fn is_out(&self, now: Time) -> bool {
        now < self.dark_until.max(self.stalled_until)
    }

    /// Whether it has been dark or stalled within the [`GRACE`].
    pub fn is_recovering(&self, now: Time) -> bool {
        let end = self.dark_until.max(self.stalled_until);
        end > Time(0) && now < end + GRACE
    }
}

impl Schedule {
    /// The next spell's start and end.
    fn draw(&mut self) -> Option<(Time, Time)> {
        let [every, shortest, longest] =
            [self.spells.every, self.spells.shortest, self.spells.longest].map(|time| time.as_secs_f64());
        loop {
            let start_s = self.reached_s + (every - (shortest + longest) / 2.0) * self.random.sample::<f64, _>(Exp1);
            self.reached_s = start_s + self.random.random_range(shortest..=longest);
            let [start, end] = [start_s, self.reached_s].map(|s| self.zero + Duration::from_secs_f64(s.max(0.0)));
            if end > self.zero {
                return (start < self.until).then_some((start, end.min(self.until)));
            }
        }
    }
}

impl Field {
    pub(super) fn schedule_spells(&mut self, zero: Time) {
        let GatewayLinks { dark, stalls, until, .. } = self.links;
        let until = until.map_or(Time::NEVER, |until| zero + until);
        for (trouble, name, spells) in [(Trouble::Dark, "dark", dark), (Trouble::Stall, "stalls", stalls)] {
            let Some(spells) = spells else { continue };
            for gateway in 0..self.nodes.len() {
                let random = random_for(self.seed, name, &self.nodes[gateway].info.name);
                // They began before second 0, so that as many are under way then as at any other time.
                let schedule = Schedule { spells, random, zero, until, reached_s: -spells.longest.as_secs_f64() };
                self.nodes[gateway].radio.schedules[trouble as usize] = Some(Box::new(schedule));
                self.schedule_next(gateway, trouble);
            }
        }
    }

    fn schedule_next(&mut self, gateway: usize, trouble: Trouble) {
        let schedule = &mut self.nodes[gateway].radio.schedules[trouble as usize];
        if let Some((start, end)) = schedule.as_deref_mut().and_then(Schedule::draw) {
            self.agenda.add(start - Time(0), Event::SpellBegins(gateway, trouble, end));
        }
    }

    pub(super) fn begin_spell(&mut self, now: Time, gateway: usize, trouble: Trouble, end: Time) {
        let radio = &mut self.nodes[gateway].radio;
        let (until, kind) = match trouble {
            Trouble::Dark => (&mut radio.dark_until, FaultKind::Dark),
            Trouble::Stall => (&mut radio.stalled_until, FaultKind::Stall),
        };
        *until = end;
        self.agenda.add(end - Time(0), Event::SpellEnds(gateway, trouble));
        self.note_spell(now, gateway, kind);
    }

    pub(super) fn end_spell(&mut self, now: Time, gateway: usize, trouble: Trouble) {
        let kind = match trouble {
            Trouble::Dark => FaultKind::Light,
            Trouble::Stall => FaultKind::Flow,
        };
        self.note_spell(now, gateway, kind);
        self.agenda.add(now + GRACE - Time(0), Event::Recovered(gateway));
        self.schedule_next(gateway, trouble);
    }

    fn note_spell(&mut self, at: Time, gateway: usize, kind: FaultKind) {
        if self.keeps_record {
            self.faults.push(Fault { at, kind, controller: self.nodes[gateway].info.name.to_string() });
        }
        self.review_reach(at, gateway);
    }
}
