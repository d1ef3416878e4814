//! Sums up each minute, and keeps an hour of those summaries in memory for the historian to collect.
//!
//! It sets no timer, sends nothing unasked and never waits for the disk, so it cannot change what the gateway does.
//! Collecting a period does not remove it: the historian may crash before it has saved it.

use std::collections::{BTreeMap, BTreeSet, VecDeque, vec_deque};
use std::sync::Arc;
use std::time::Duration;

use indexmap::IndexSet;
use poletop_number::Number;
use poletop_plan::Revision;
use poletop_plan::overrides::Override;
use poletop_plan::vocabulary::CURTAILING;
use poletop_protocol::Reason;
use poletop_protocol::history::{
    Cause, CauseSummary, Control, Cursor, HeldBackSummary, InputName, InputSummary, OutputSummary, OverrideSummary,
    PERIODS_KEPT, Pace, Page, Period, Spread, USUAL_PERIOD,
};
use poletop_protocol::message::encode;
use poletop_protocol::timing::PATIENCE;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::Instant;
use crate::backlog::{Backlog, first_few};
use crate::devices::Devices;
use crate::inspect::Inspection;
use crate::outputs::Port;
use crate::tally::{Tally, rounded_ms};
use crate::withheld::Limit;

/// A question shows only that the period before was collected. So more than this many mean that a round has been missed.
const USUALLY_UNCOLLECTED: usize = 2;
/// The time in a question is late by however long the question took. Later than this, a clock may have been set back.
const LONGEST_DELAY_MS: i64 = 3_000;
/// That is believed once every question has been so late for this long. Some are held up while a host restarts.
const SET_BACK_AFTER: Duration = Duration::from_secs(10);
/// More than a crystal gains in a minute.
const DRIFT_MS: i64 = 20;
/// Of those that one period names. Each can take 300 bytes.
const MOST_OVERRIDES: usize = 8;

pub struct History {
    boot: u32,
    period_ms: i64,
    /// Added to the gateway's clock, it gives milliseconds since 1970. `None` until the historian has called.
    to_unix_ms: Option<i64>,
    late_since: Option<Instant>,
    /// Of the open period.
    began: Instant,
    /// The outputs have been tallied up to this time.
    tallied: Instant,
    /// Whether no host has served the gateway at some moment of the open period.
    was_cut_off: bool,
    /// By port.
    outputs: Vec<OutputTally>,
    /// By port, while all are [plain](plain_value): the values that were last tallied, and how long they have stood since.
    steady: Option<(SmallVec<[Number; 8]>, Duration)>,
    /// Each that has held any port at a bound in the open period, with those ports.
    overrides: Vec<(Arc<Override>, BTreeSet<u32>)>,
    /// By port, what the sensors have been told, and how many of those then had a use for it.
    limits: (Vec<Option<Limit>>, usize),
    inputs: IndexSet<InputName, FxBuildHasher>,
    /// Each encoded, oldest first. The last has the number `count`.
    closed: VecDeque<Vec<u8>>,
    count: u32,
    /// That of the last question.
    asked_after: Cursor,
    must_be_saved: bool,
    pub backlog: Backlog,
}

#[derive(Clone, Default)]
struct OutputTally {
    values: Tally,
    times: [Duration; 5],
    overridden: Duration,
    /// Its time in fail-safe while a command was held back.
    held_back: BTreeMap<Reason, Duration>,
    last: Option<(Number, Control)>,
    /// Each that has decided it. The present one is last.
    causes: Vec<Cause>,
}

impl OutputTally {
    /// The commonest reason, if commands were held back for most of its time in fail-safe.
    fn why_in_failsafe(&self) -> Option<Reason> {
        let in_failsafe = self.times[Control::Failsafe.place()] + self.times[Control::Lapsed.place()];
        let (&reason, _) = self.held_back.iter().max_by_key(|&(_, time)| time)?;
        (self.held_back.values().sum::<Duration>() * 2 > in_failsafe).then_some(reason)
    }
}

impl History {
    pub fn new(now: Instant, boot: u64) -> History {
        History {
            boot: boot as u32,
            period_ms: USUAL_PERIOD.as_millis() as i64,
            to_unix_ms: None,
            late_since: None,
            began: now,
            tallied: now,
            was_cut_off: false,
            outputs: Vec::new(),
            steady: None,
            overrides: Vec::new(),
            limits: (Vec::new(), 0),
            inputs: IndexSet::default(),
            closed: VecDeque::new(),
            count: 0,
            asked_after: Cursor::default(),
            must_be_saved: false,
            backlog: Backlog::default(),
        }
    }

    /// Notes what has been in force since the last call, so it must come before anything changes that.
    pub fn advance(&mut self, now: Instant, assigned: Revision, devices: &mut Devices, inspection: &Inspection) {
        // A gateway that was paused for longer cannot say what its equipment did.
        let watched = (now - self.tallied).min(PATIENCE);
        let values = devices.outputs.ports().iter().map(|port| plain_value(port, self.tallied, inspection));
        match &mut self.steady {
            Some((last, time)) if values.clone().eq(last.iter().copied().map(Some)) => *time += watched,
            _ => {
                let steady = values.collect::<Option<_>>().map(|values| (values, Duration::ZERO));
                self.end_the_steady_spell();
                self.tally(watched, devices, inspection);
                self.steady = steady;
            }
        }
        self.tallied = now;
        if self.is_over(now) {
            self.close(now, assigned, devices);
        }
    }

    /// Notes what is in force from now on, so it must come after anything changes that, and before the next sample.
    pub fn note_limits(&mut self, now: Instant, devices: &mut Devices, inspection: &Inspection) {
        let (Devices { outputs, sensors, .. }, (told, assessed)) = (devices, &mut self.limits);
        if sensors.assessed == 0 {
            return;
        }
        let has_more = std::mem::replace(assessed, sensors.assessed) != sensors.assessed;
        told.resize(outputs.ports().len(), None);
        let ports = outputs.ports().iter().zip(told).zip(0..);
        for ((port, told), output) in ports.filter(|((port, _), _)| CURTAILING.contains(&&*port.name)) {
            let known = port.control(now).filter(|_| !port.is_hold() && inspection.failure(port).is_none());
            // An override that only raises a limit withholds nothing.
            let blamed = |it: (Number, Control)| {
                cause(port, it.1, holding(port, it).find(|held| held.allowed.at_most == Some(it.0)))
            };
            let limit = known.map(|it| Limit { kw: inspection.in_force(port, it.0), cause: blamed(it), output });
            if has_more || limit != *told {
                sensors.note_limit(now, &port.device, output, limit.clone());
                *told = limit;
            }
        }
    }

    fn end_the_steady_spell(&mut self) {
        let Some((values, time)) = self.steady.take() else { return };
        for (tally, value) in self.outputs.iter_mut().zip(values) {
            tally.values.add(value, time);
            tally.times[Control::Rule.place()] += time;
        }
    }

    fn tally(&mut self, watched: Duration, devices: &Devices, inspection: &Inspection) {
        self.outputs.resize(devices.outputs.ports().len(), OutputTally::default());
        for ((tally, port), place) in self.outputs.iter_mut().zip(devices.outputs.ports()).zip(0..) {
            let Some((written, control)) = port.control(self.tallied) else { continue };
            let value = inspection.in_force(port, written);
            let control = if inspection.failure(port).is_some() { Control::Unwritten } else { control };
            if control != Control::Unwritten {
                tally.values.add(value, watched);
            }
            tally.times[control.place()] += watched;
            if let (Control::Failsafe | Control::Lapsed, Some(held_back)) = (control, port.held_back(self.tallied)) {
                *tally.held_back.entry(held_back.reason).or_default() += watched;
            }
            if holding(port, (written, control)).next().is_some() {
                tally.overridden += watched;
            }
            let cause = cause(port, control, holding(port, (written, control)).next());
            if !port.is_hold() && tally.causes.last() != Some(&cause) {
                tally.causes.retain(|earlier| *earlier != cause);
                tally.causes.push(cause);
            }
            for held in holding(port, (written, control)) {
                if let Some((_, places)) = self.overrides.iter_mut().find(|(known, _)| known == held) {
                    places.insert(place);
                } else if self.overrides.len() < MOST_OVERRIDES {
                    self.overrides.push((held.clone(), [place].into()));
                }
            }
            tally.last = Some((value, control));
        }
    }

    /// Ends the open period early.
    pub fn stop(&mut self, now: Instant, assigned: Revision, devices: &mut Devices, inspection: &Inspection) {
        self.advance(now, assigned, devices, inspection);
        if self.began < now {
            self.close(now, assigned, devices);
        }
        self.must_be_saved = true;
    }

    /// Notes that no host serves the gateway just now.
    pub fn note_cut_off(&mut self) {
        self.was_cut_off = true;
    }

    /// A period ends at the first whole minute that is not just after its start.
    fn is_over(&self, now: Instant) -> bool {
        let minute = |ms: i64| (ms + self.to_unix_ms.unwrap_or(0)).div_euclid(self.period_ms);
        minute(ms(now)) > minute(ms(self.began) + self.period_ms / 8)
    }

    fn close(&mut self, now: Instant, assigned: Revision, devices: &mut Devices) {
        self.end_the_steady_spell();
        let mut inputs = devices.sensors.sum_up(now);
        inputs.retain(|(input, _)| !devices.timetables.hides(&input.device, &input.name));
        let gaps = devices.timetables.take_gaps();
        for (device, name, row) in devices.timetables.present_rows() {
            let has_gap = gaps.contains(&(device.clone(), name.clone()));
            let name = InputName { device: device.clone(), name: name.clone(), columns: row.columns.clone() };
            inputs.push((name, InputSummary { last: Some(row.values.clone()), has_gap, ..InputSummary::default() }));
        }
        for (device, name, spec, values) in devices.states.rows() {
            let columns = spec.columns.iter().map(|column| column.name.clone()).collect();
            let name = InputName { device: device.clone(), name: name.clone(), columns };
            inputs.push((name, InputSummary { last: Some(values), ..InputSummary::default() }));
        }
        let inputs = inputs.into_iter().map(|(name, it)| InputSummary { input: self.place_of(name), ..it }).collect();
        let overridden = (0..).zip(self.outputs.iter().map(|tally| rounded_ms(tally.overridden)));
        let overridden_ms = overridden.filter(|&(_, ms)| ms > 0).collect();
        let mut held_back = BTreeMap::<Reason, BTreeSet<u32>>::new();
        for (reason, output) in self.outputs.iter().zip(0..).filter_map(|(it, at)| Some((it.why_in_failsafe()?, at))) {
            held_back.entry(reason).or_default().insert(output);
        }
        let held_back = held_back.into_iter().map(|(it, outputs)| HeldBackSummary { because: it.to_string(), outputs });
        let causes = self.causes(devices);
        let outputs = std::mem::take(&mut self.outputs).into_iter().zip(0..).filter_map(|(tally, output)| {
            let last @ (value, _) = tally.last?;
            let values = tally.values.spread().unwrap_or(Spread { least: value, mean: value, most: value });
            Some(OutputSummary { output, values, last, ms: tally.times.map(rounded_ms) })
        });
        let is_between_plans = devices.outputs.ports().iter().any(|port| port.obeys_another_plan(now));
        let overrides = self.overrides.drain(..).map(|(held, outputs)| {
            let Override { name, owner, reason, .. } = Arc::unwrap_or_clone(held);
            OverrideSummary { name, owner, reason, outputs }
        });
        self.count += 1;
        let period = Period {
            number: self.count,
            began_ms: ms(self.began),
            length_ms: rounded_ms(now - self.began),
            inputs,
            outputs: outputs.collect(),
            calendar: devices.sensors.day_and_hour(now),
            was_cut_off: std::mem::take(&mut self.was_cut_off),
            revision: if is_between_plans { Revision(0) } else { assigned },
            overridden_ms,
            overrides: overrides.collect(),
            held_back: held_back.collect(),
            causes,
        };
        if self.closed.len() == PERIODS_KEPT {
            self.closed.pop_front();
        }
        self.closed.push_back(encode(&period).as_slice().into());
        self.began = now;
        self.must_be_saved |= self.after(self.asked_after).len() > USUALLY_UNCOLLECTED;
    }

    fn causes(&self, devices: &mut Devices) -> Vec<CauseSummary> {
        let mut all = BTreeMap::<Cause, (Vec<_>, Vec<_>)>::new();
        for (OutputTally { causes, .. }, output) in self.outputs.iter().zip(0..) {
            for cause in causes {
                all.entry(cause.clone()).or_default().0.push((output, causes.last() == Some(cause)));
            }
        }
        for (cause, output, kw_s) in devices.sensors.take_withheld() {
            all.entry(cause).or_default().1.push((output, kw_s));
        }
        all.values_mut().for_each(|(_, withheld)| withheld.sort());
        all.into_iter().map(|(cause, (outputs, withheld))| CauseSummary { cause, outputs, withheld }).collect()
    }

    fn place_of(&mut self, name: InputName) -> u32 {
        self.inputs.insert_full(name).0 as u32
    }

    /// Of all the times that it is told, the gateway believes the one that was least delayed.
    pub fn follow(&mut self, now: Instant, pace: Pace) {
        let told = pace.unix_ms.clamp(0, i64::MAX / 4) - ms(now);
        let is_late = self.to_unix_ms.is_some_and(|known| known >= told + LONGEST_DELAY_MS);
        self.late_since = self.late_since.or(Some(now)).filter(|_| is_late);
        let is_set_back = self.late_since.take_if(|since| now - *since >= SET_BACK_AFTER).is_some();
        let known = self.to_unix_ms.filter(|_| !is_set_back);
        // It gives way a little each time, in case its own clock runs fast.
        self.to_unix_ms = Some(known.map_or(told, |known| told.max(known - DRIFT_MS)));
        self.period_ms = i64::from(pace.period_s.max(1)) * 1_000;
    }

    /// The answer to a question of the historian's.
    pub fn answer(&mut self, now: Instant, (pace, after): (Pace, Cursor), devices: &Devices) -> Page {
        self.follow(now, pace);
        self.asked_after = after;
        self.backlog.page(pace, after, self.boot).unwrap_or_else(|| self.page(after, devices))
    }

    fn after(&self, after: Cursor) -> vec_deque::Iter<'_, Vec<u8>> {
        let collected = if after.boot == self.boot { after.number } else { 0 };
        let wanted = (self.count.saturating_sub(collected) as usize).min(self.closed.len());
        self.closed.range(self.closed.len() - wanted..)
    }

    fn page(&self, after: Cursor, devices: &Devices) -> Page {
        let periods = first_few(self.after(after));
        if periods.is_empty() {
            return Page::default();
        }
        Page { has_more: periods.len() < self.after(after).len(), ..self.page_of(periods, devices) }
    }

    fn page_of(&self, periods: Vec<Vec<u8>>, devices: &Devices) -> Page {
        let outputs = devices.outputs.ports().iter().map(|it| (it.device.clone(), it.name.clone())).collect();
        let (to_unix_ms, inputs) = (self.to_unix_ms.unwrap_or(0), self.inputs.iter().cloned().collect());
        Page { boot: self.boot, to_unix_ms, inputs, outputs, periods, has_more: false }
    }

    /// All that may be uncollected, if that is due to be saved. Until the historian calls, only a trusted clock can date it. That is
    /// done for the first hour alone, to spare the flash of a gateway that has no historian.
    pub fn take_unsaved(&mut self, devices: &Devices) -> Option<Page> {
        std::mem::take(&mut self.must_be_saved).then_some(())?;
        let by_its_clock = devices.sensors.to_unix_ms().filter(|_| self.count as usize <= PERIODS_KEPT);
        let to_unix_ms = self.to_unix_ms.or(by_its_clock)?;
        Some(Page { to_unix_ms, ..self.page_of(self.after(self.asked_after).cloned().collect(), devices) })
    }
}

/// The overrides that hold a leased output at the value that it was written. They bound a fail-safe as they do a computed value.
fn holding(port: &Port, (written, control): (Number, Control)) -> impl Iterator<Item = &Arc<Override>> {
    let is_bounded = !port.is_hold() && matches!(control, Control::Override | Control::Failsafe | Control::Lapsed);
    port.overrides.iter().filter(move |it| is_bounded && it.allowed.is_bounded_at(written))
}

fn cause(port: &Port, control: Control, held: Option<&Arc<Override>>) -> Cause {
    match (held, control) {
        (Some(held), _) => Cause::Override(held.name.as_str().into()),
        (None, Control::Failsafe | Control::Lapsed) => Cause::Failsafe(port.winning_program()),
        (None, _) => Cause::Rules(port.winning_program()),
    }
}

/// What a leased output has in force, if that is from the rules of `main` and there is nothing else to say of it.
fn plain_value(port: &Port, at: Instant, inspection: &Inspection) -> Option<Number> {
    let (written, control) = port.control(at)?;
    let is_plain = control == Control::Rule && !port.is_hold() && port.winning_program().is_main();
    (is_plain && inspection.failure(port).is_none()).then(|| inspection.in_force(port, written))
}

fn ms(time: Instant) -> i64 {
    time.0.div_euclid(1_000)
}

#[cfg(test)]
mod tests {
    use poletop_plan::DeviceName;

    use super::*;
    use crate::backlog::PAGE_BYTES;
    use crate::recent::Columns;
    use crate::tally::InputTally;

    const BOOT: u32 = 7;

    /// A gateway's history, with one sensor that is sampled five times a second.
    struct Rig {
        history: History,
        devices: Devices,
        now: Instant,
    }

    impl Rig {
        fn new() -> Rig {
            Rig {
                history: History::new(Instant(0), BOOT.into()),
                devices: Devices::new(crate::kept_rows::Rows::new(&[], 0), Instant(0)),
                now: Instant(0),
            }
        }

        fn run(&mut self, seconds: u32, kw: Option<i64>) {
            let device = DeviceName { table: "inverter".into(), id: "i1".into() };
            let sensor = self.devices.sensors.find_or_add(&device, &"power".into(), &["kw".into()].into());
            for _ in 0..5 * seconds {
                kw.into_iter().for_each(|kw| {
                    self.devices.sensors.set(
                        sensor,
                        self.now..=self.now,
                        &[Number::from_integer(kw).unwrap()],
                        self.now,
                    )
                });
                self.history.advance(self.now, Revision(1), &mut self.devices, &Inspection::default());
                self.now = self.now + Duration::from_millis(200);
            }
        }

        /// Page by page.
        fn collect(&self, mut after: Cursor) -> Vec<Period> {
            let mut periods: Vec<Period> = Vec::new();
            loop {
                let page = self.history.page(after, &self.devices);
                assert!(page.periods.concat().len() <= PAGE_BYTES);
                periods.extend(page.periods.iter().map(|bytes| postcard::from_bytes::<Period>(bytes).unwrap()));
                if !page.has_more {
                    return periods;
                }
                after = Cursor { boot: page.boot, number: periods.last().unwrap().number };
            }
        }
    }

    #[test]
    fn a_minute_has_its_extremes_and_its_mean_over_the_time_that_was_watched() {
        let mut rig = Rig::new();
        [(45, Some(2)), (15, Some(6)), (20, Some(4)), (20, None), (21, Some(4))]
            .into_iter()
            .for_each(|(s, kw)| rig.run(s, kw));
        let [whole, broken] = &rig.collect(Cursor::default())[..] else { panic!("two minutes have ended") };
        let (whole, broken) = (&whole.inputs[0], &broken.inputs[0]);
        let Spread { least, mean, most } = whole.spreads[0];
        assert_eq!((whole.covered_ms, [least, mean, most].map(Number::to_f64)), (60_000, [2.0, 3.0, 6.0]));
        assert_eq!((broken.covered_ms, broken.has_gap, broken.spreads[0].mean.to_f64()), (39_800, true, 4.0));
    }

    /// To look for each input's name among all the others took over 15 s.
    #[test]
    #[allow(clippy::disallowed_methods, reason = "it measures how long the code takes")]
    fn a_minute_of_very_many_inputs_is_closed_at_once() {
        let (mut rig, name, columns) = (Rig::new(), "power".into(), ["kw".into()].into());
        for id in 0..100_000 {
            let device = DeviceName { table: "inverter".into(), id: format!("i{id}").into() };
            let sensor = rig.devices.sensors.find_or_add(&device, &name, &columns);
            rig.devices.sensors.set(sensor, rig.now..=rig.now, &[Number::default()], rig.now);
        }
        let began = std::time::Instant::now();
        rig.history.close(rig.now + Duration::from_millis(100), Revision(1), &mut rig.devices);
        assert!(rig.history.inputs.len() == 100_000 && began.elapsed().as_secs() < 5, "{:?}", began.elapsed());
    }

    #[test]
    fn no_time_is_lost_when_a_column_comes_and_goes() {
        let (mut tally, columns): (_, [Columns; 2]) =
            (InputTally::default(), [["kw".into()].into(), ["kw".into(), "more".into()].into()]);
        for second in 0..=60 {
            let columns = &columns[usize::from(second % 4 > 0)];
            tally.add(Instant(second * 1_000_000), Instant::NEVER, columns, &vec![Number::default(); columns.len()]);
        }
        let covered: Vec<_> =
            tally.close(&columns[0], None).iter().map(|(it, sum)| (it.len(), sum.covered_ms)).collect();
        assert_eq!(covered, [(2, 45_000), (1, 15_000)]);
    }

    #[test]
    fn samples_that_are_out_of_their_range_are_summed_apart() {
        let (columns, number): (Columns, _) = (["kw".into()].into(), Number::from_f64);
        let range = poletop_number::Bounds { low: number(0.0), high: number(10.0) };
        let mut tally = InputTally::of(Some((columns.clone(), [Some(range)].into())));
        for second in 0..=60 {
            tally.add(
                Instant(second * 1_000_000),
                Instant::NEVER,
                &columns,
                &[number(if second == 9 { 6553.5 } else { 3.0 })],
            );
        }
        let parts = Vec::from_iter(
            tally.close(&columns, None).iter().map(|(_, it)| (it.covered_ms, it.spreads[0].mean.to_f64())),
        );
        assert_eq!(parts, [(1_000, 6553.5), (59_000, 3.0)]);
    }

    #[test]
    fn over_an_hour_is_kept_however_often_it_is_collected() {
        let mut rig = Rig::new();
        rig.run(100 * 60 + 1, Some(1));
        let numbers = |after| rig.collect(after).iter().map(|period| period.number).collect::<Vec<_>>();
        assert_eq!(numbers(Cursor::default()), Vec::from_iter(31..=100));
        assert_eq!(numbers(Cursor { boot: BOOT, number: 98 }), [99, 100]);
        assert_eq!(numbers(Cursor { boot: BOOT, number: 100 }), [0; 0]);
        assert_eq!(numbers(Cursor { boot: BOOT + 1, number: 100 }), Vec::from_iter(31..=100), "it has restarted");
    }

    #[test]
    fn questions_that_were_held_up_move_no_period_but_a_clock_that_stays_set_back_is_followed() {
        let (mut rig, at_zero_ms) = (Rig::new(), 1_799_161_223_000);
        let errors = [(0, 2), (5_000, 0), (3_100, 60), (0, 60), (9_000, 60), (9_000, 0)].map(|(delay_ms, then_s)| {
            rig.history.follow(rig.now, Pace { unix_ms: at_zero_ms + ms(rig.now) - delay_ms, period_s: 60 });
            rig.run(then_s, Some(1));
            (at_zero_ms - rig.history.to_unix_ms.unwrap()) / 1_000
        });
        assert_eq!(errors, [0, 0, 0, 0, 0, 9]);
    }

    #[test]
    fn periods_end_on_the_historians_minutes_though_some_questions_come_late() {
        let (mut rig, at_zero_ms) = (Rig::new(), 1_799_161_223_000);
        for delay_ms in [0, 900, 50, 2_000, 10] {
            rig.history.follow(rig.now, Pace { unix_ms: at_zero_ms + ms(rig.now) - delay_ms, period_s: 60 });
            rig.run(60, Some(1));
        }
        let periods = rig.collect(Cursor::default());
        let past_the_minute = |it: &Period| (at_zero_ms + it.began_ms + i64::from(it.length_ms)) % 60_000;
        assert!(periods.len() == 5 && periods.iter().all(|it| past_the_minute(it) <= 400), "{periods:?}");
    }
}
