//! Times reactions, as `benches/method.md` defines them.
//!
//! The wires never change, but controllers know only the grid model. So a feeder here is the model's: its buses and
//! inverters may be wired to others.

mod offers;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use poletop_language::Number;
use poletop_record::{Episode, Offer, Time};
use poletop_scenario::Devices;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use self::watch::{Below, Watch};
use crate::feeder::Feeder;
use crate::field::Field;
use crate::wiring::Wiring;
use crate::{Facts, GridModel};

/// A running system may count a reading as missing from this age on.
const SILENCE: Duration = Duration::from_secs(1);
/// Under a watt, an inverter is producing nothing.
const NOTHING_KW: f64 = 0.001;

/// The feeder that a bus or an inverter is wired to, and its index there.
pub type Place = (usize, usize);

#[derive(Default)]
pub struct Episodes {
    /// One for each wired feeder, at its index; then those of feeders that only a model has.
    watches: Vec<Watch>,
    /// Both by [`Place`].
    buses: Vec<Vec<Bus>>,
    inverters: Vec<Vec<Inverter>>,
    facts: Facts,
    /// How long after a reading its inverter is silent.
    silence: Duration,
}

struct Bus {
    name: Arc<str>,
    watch: usize,
}

struct Inverter {
    gateway: usize,
    silent_from: Time,
    muted_until: Option<Time>,
    /// Whether it has a computed setpoint.
    is_served: bool,
    reported_kw: Number,
    /// A limit below this holds it back. It is the lower of its true rating and the model's.
    rated_kw: Number,
    watch: Option<usize>,
    /// Every watch that has had it, since one that it has left may still be waiting for it.
    known_to: SmallVec<[usize; 2]>,
}

impl Episodes {
    /// A slow meter is not silent merely because its next reading is not yet due.
    pub fn new(measure_every: Duration) -> Episodes {
        Episodes { silence: SILENCE + measure_every - Devices::POLL, ..Episodes::default() }
    }

    /// All are added before the first [`remodel`](Episodes::remodel).
    pub fn add_feeder(&mut self, wiring: &Wiring, gateways: impl Iterator<Item = usize>) {
        let watch = self.watches.len();
        self.watches.push(Watch::new(wiring.name.clone()));
        self.buses.push(wiring.buses.iter().map(|bus| Bus { name: bus.name.clone(), watch }).collect());
        let inverters = wiring.inverters.iter().zip(gateways).map(|(wired, gateway)| Inverter {
            gateway,
            silent_from: Time(0),
            muted_until: None,
            is_served: false,
            reported_kw: Number::ZERO,
            rated_kw: wired.rated_kw,
            watch: None,
            known_to: SmallVec::new(),
        });
        self.inverters.push(inverters.collect());
    }

    pub fn learn(&mut self, facts: &Facts) {
        self.facts.clone_from(facts);
    }

    pub fn remodel(&mut self, now: Time, model: &GridModel, feeders: &[Feeder]) {
        let mut index_of: FxHashMap<_, _> = self.watches.iter().map(|watch| watch.feeder.clone()).zip(0..).collect();
        for (wired, buses) in self.buses.iter_mut().enumerate() {
            for (index, bus) in buses.iter_mut().enumerate() {
                // An over-voltage that the model has no sensor for is real all the same, and goes unanswered.
                let feeder = model.buses.get(&bus.name).unwrap_or(&feeders[wired].name);
                let watch = *index_of.entry(feeder.clone()).or_insert_with(|| {
                    self.watches.push(Watch::new(feeder.clone()));
                    self.watches.len() - 1
                });
                if watch != bus.watch {
                    self.watches[std::mem::replace(&mut bus.watch, watch)].note_voltage(now, (wired, index), false);
                }
            }
        }

        let mut members = vec![Vec::new(); self.watches.len()];
        for (wired, inverters) in self.inverters.iter_mut().enumerate() {
            for (index, (inverter, body)) in inverters.iter_mut().zip(&feeders[wired].inverters).enumerate() {
                let modelled = model.inverters.get(&body.name);
                inverter.rated_kw = modelled.map_or(body.rated_kw, |(_, rated_kw)| body.rated_kw.min(*rated_kw));
                inverter.watch = modelled.and_then(|(feeder, _)| index_of.get(feeder).copied());
                let Some(watch) = inverter.watch else { continue };
                members[watch].push((wired, index));
                if !inverter.known_to.contains(&watch) {
                    inverter.known_to.push(watch);
                }
            }
        }
        self.watches.iter_mut().zip(members).for_each(|(watch, members)| watch.remodel(now, members));
    }

    /// A reading that was due. `kw` is `None` if it was then lost.
    pub fn note_power(&mut self, now: Time, (wired, index): Place, kw: Option<Number>) {
        let inverter = &mut self.inverters[wired][index];
        inverter.silent_from = now + self.silence;
        inverter.reported_kw = kw.unwrap_or(inverter.reported_kw);
    }

    pub fn note_muted(&mut self, now: Time, (wired, index): Place, until: Time) {
        let inverter = &mut self.inverters[wired][index];
        (inverter.silent_from, inverter.muted_until) = (now, Some(until));
    }

    pub fn note_service(&mut self, (wired, index): Place, is_served: bool) {
        self.inverters[wired][index].is_served = is_served;
    }

    /// A reading that was due, whether or not it was then lost. Returns the watch whose calm it breaks.
    pub fn note_voltage(&mut self, now: Time, bus: Place, pu: Number) -> Option<usize> {
        let index = self.buses[bus.0][bus.1].watch;
        let watch = &mut self.watches[index];
        watch.note_voltage(now, bus, pu > self.facts.ceiling_pu(&watch.feeder)).then_some(index)
    }

    /// Starts an episode, unless some inverter that it would wait for is already held back. `reachable` is by gateway.
    pub fn start(&mut self, now: Time, watch: usize, feeders: &[Feeder], reachable: &[bool]) {
        let shares = |&(wired, index): &Place| !self.facts.exempt.contains(&*feeders[wired].inverters[index].name);
        let sharing = self.watches[watch].members.iter().copied().filter(shares);
        let (awaited, left_out): (FxHashSet<_>, FxHashSet<_>) =
            sharing.partition(|&place| can_answer(&self.inverters, now, place, feeders, reachable));
        let is_free =
            |&(wired, index): &Place| feeders[wired].limit_in_force(index) >= self.inverters[wired][index].rated_kw;
        if awaited.iter().all(is_free) {
            let wired_here = self.inverters.get(watch).into_iter().flatten();
            let not_in_model = wired_here.filter(|inverter| inverter.watch != Some(watch)).count();
            self.watches[watch].start(now, awaited, left_out.len(), not_in_model);
        }
    }

    /// A limit that a rule computed, and that the inverter accepted.
    pub fn note_computed_limit(&mut self, now: Time, (wired, index): Place, kw: Number, feeders: &[Feeder]) {
        let inverter = &self.inverters[wired][index];
        let below = if kw.to_f64() < feeders[wired].inverters[index].output.re {
            Below::Output
        } else if kw < inverter.reported_kw.min(inverter.rated_kw) {
            Below::ReadingOnly
        } else {
            return;
        };
        inverter.known_to.iter().for_each(|&watch| self.watches[watch].note_cut(now, (wired, index), below));
    }

    /// After each step of a wired feeder. The feeders that only a model has take their turn with the first.
    pub fn review(&mut self, now: Time, stepped: usize, feeders: &[Feeder], field: &Field) {
        let unwired = if stepped == 0 { feeders.len()..self.watches.len() } else { 0..0 };
        for watch in unwired.chain([stepped]) {
            self.watches[watch].review(now, |place| can_answer(&self.inverters, now, place, feeders, &field.reachable));
            self.review_offer(now, watch, field);
        }
    }

    /// An offer that the end cut short is not among them.
    pub fn finish(mut self) -> (Vec<Episode>, Vec<Offer>) {
        let offers = self.watches.iter_mut().flat_map(|watch| std::mem::take(&mut watch.offers.closed)).collect();
        (self.watches.into_iter().flat_map(Watch::into_episodes).collect(), offers)
    }
}

fn can_answer(all: &[Vec<Inverter>], now: Time, (wired, index): Place, feeders: &[Feeder], reachable: &[bool]) -> bool {
    let inverter = &all[wired][index];
    now < inverter.silent_from && feeders[wired].inverters[index].output.re >= NOTHING_KW && reachable[inverter.gateway]
}
