//! Asks a record what the devices saw. Times are in seconds from second 0.

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use poletop_language::{Attachment, Grid};
use poletop_record::{Answer, Record, Source, Time, Write};
use poletop_scenario::{Happening, Request, Scenario, cells};
use poletop_sim::Options;
use poletop_verify::{Effort, Verdict};

use crate::stage::{name_of, reattached};

/// `POLETOP_TEST_LUCK=7` plays each story with other luck, by adding 7,000 to its seed. A test of a promise should pass with any.
pub fn simulate(scenario: &Scenario, options: Options) -> anyhow::Result<Record> {
    let luck: u64 = std::env::var("POLETOP_TEST_LUCK").map_or(Ok(0), |luck| luck.parse())?;
    poletop_sim::simulate(&Scenario { seed: scenario.seed + 1000 * luck, ..scenario.clone() }, options)
}

/// The story on this grid, with no `local` gateways in any that it deploys.
fn flat(scenario: &Scenario, grid: Grid) -> Scenario {
    let mut flat = Scenario { grid, ..scenario.clone() };
    for event in &mut flat.events {
        if let Happening::Operator(Request::Deploy { grid: Some(grid), .. }) = &mut event.happening
            && let Some(new) = reattached(grid, Attachment::Standard)
        {
            *grid = new;
        }
    }
    flat
}

pub struct Outcome {
    pub record: Record,
    pub verdict: Verdict,
    /// Of the same story on flat trees, if this one has `local` gateways.
    flat: Option<Box<Outcome>>,
    /// Names the run, for a failure.
    setting: String,
}

impl Outcome {
    /// Fails unless every promise is kept, and was put to the test. A story with `local` gateways must keep them on
    /// flat trees too, which are the default. What it asserts of fail-safes, delays and saves is asserted of both runs.
    pub fn of(scenario: &Scenario) -> Outcome {
        Outcome::with(scenario, Options::default())
    }

    pub fn with(scenario: &Scenario, options: Options) -> Outcome {
        let outcome = Outcome::with_nothing_to_converge(scenario, options);
        for Outcome { verdict, setting, .. } in outcome.and_flat() {
            assert!(verdict.checked.convergence > 0, "{setting}:\n{verdict}");
        }
        outcome
    }

    /// For a program that may have only states, or outputs that its rules leave alone.
    pub fn with_nothing_to_converge(scenario: &Scenario, options: Options) -> Outcome {
        let grid = reattached(&scenario.grid, Attachment::Standard);
        let flat = grid.map(|grid| Outcome::judged(&flat(scenario, grid), options, "on flat trees, ").into());
        Outcome { flat, ..Outcome::judged(scenario, options, "") }
    }

    /// For a known issue. Every other check must pass.
    pub fn but_for_bystanders(scenario: &Scenario) -> Outcome {
        let record = simulate(scenario, Options::default()).unwrap();
        let verdict = poletop_verify::verify_with(&record, Effort::Everything);
        assert!(
            verdict.checked.lost_save > 0 && verdict.violations.total() == verdict.violations.bystanders,
            "{verdict}"
        );
        Outcome { record, verdict, flat: None, setting: format!("seed {}", scenario.seed) }
    }

    /// Whatever its verdict is.
    pub fn unchecked(record: Record) -> Outcome {
        let (verdict, setting) = (poletop_verify::verify(&record), format!("seed {}", record.run.seed));
        Outcome { record, verdict, flat: None, setting }
    }

    fn and_flat(&self) -> impl Iterator<Item = &Outcome> {
        [self].into_iter().chain(self.flat.as_deref())
    }

    fn judged(scenario: &Scenario, options: Options, setting: &str) -> Outcome {
        let record = simulate(scenario, options).unwrap();
        let verdict = poletop_verify::verify_with(&record, Effort::Everything);
        let setting = format!("{setting}seed {}", scenario.seed);
        assert!(verdict.promises_kept() && verdict.checked.lost_save > 0, "{setting}:\n{verdict}");
        Outcome { record, verdict, flat: None, setting }
    }

    pub fn seconds(&self, time: Time) -> f64 {
        time.seconds() - self.record.run.zero.seconds()
    }

    /// From second 0 on.
    pub fn writes(&self, output: &str, device: &str) -> impl Iterator<Item = &Write> + use<'_> {
        self.record.plant.writes[output][device].iter().filter(|write| write.at > self.record.run.zero)
    }

    /// Those whose bus has this value in this column, in the last grid model.
    pub fn inverters(&self, column: &str, value: &str) -> Vec<&str> {
        let grid = &self.record.revisions.values().next_back().unwrap().grid;
        let buses = cells(grid, "bus", ["id", column]);
        let inverters = cells(grid, "inverter", ["id", "bus"]).into_iter();
        let found: Vec<_> = inverters.filter(|[_, bus]| buses.contains(&[bus, value])).map(|[id, _]| id).collect();
        assert!(!found.is_empty(), "no inverter's bus has the {column} {value}");
        found
    }

    /// Under `probe.rules`, whose `oldest` is written in every round: who drove a device, and from when.
    pub fn spells(&self, device: &str) -> Vec<(&str, f64)> {
        let computed = self.writes("oldest", device).filter(|write| write.source == Source::Rule);
        let mut spells: Vec<_> = computed
            .map(|write| (name_of(&self.record.run.roster, write.controller), self.seconds(write.at)))
            .collect();
        spells.dedup_by_key(|spell| spell.0);
        spells
    }

    /// From the host's last before this time. Any earlier ones are of twins that answered first when a packet was lost.
    pub fn spells_around(&self, device: &str, host: &str, time: f64) -> Vec<(&str, f64)> {
        let mut spells = self.spells(device);
        spells.split_off(spells.iter().rposition(|&(writer, at)| writer == host && at < time).expect("it has served"))
    }

    /// The share of a device's computed setpoints that are this host's, from this time on. It is 0 if there are none.
    pub fn share_of(&self, device: &str, host: &str, from: f64) -> f64 {
        let computed =
            self.writes("oldest", device).filter(|it| it.source == Source::Rule && self.seconds(it.at) > from);
        let writers = Vec::from_iter(computed.map(|write| name_of(&self.record.run.roster, write.controller)));
        writers.iter().filter(|&&writer| writer == host).count() as f64 / writers.len().max(1) as f64
    }

    pub fn writers(&self, device: &str) -> Vec<&str> {
        self.spells(device).into_iter().map(|(writer, _)| writer).collect()
    }

    /// Under `probe.rules`: the longest that any reading on the device's feeder waited to be in its setpoint, of those
    /// taken in this span. A reading is taken every 200 ms. From 20 s on, the next alone moves `oldest` by under 1%,
    /// which may wait for a renewal. There the wait counts from the one after, however large `oldest` has grown.
    pub fn slowest_reaction(&self, device: &str, span: impl RangeBounds<f64>) -> f64 {
        let computed = self.record.plant.writes["oldest"][device].iter().filter(|write| write.source == Source::Rule);
        let computed: Vec<_> = computed.collect();
        let waits = computed.windows(2).filter_map(|pair| {
            let oldest = pair[0].value.to_f64();
            let taken = oldest + if oldest < 20.0 { 0.2 } else { 0.4 };
            let was_taken = taken <= computed[computed.len() - 1].value.to_f64();
            (was_taken && span.contains(&(taken - self.record.run.zero.seconds())))
                .then(|| pair[1].at.seconds() - taken)
        });
        waits.reduce(f64::max).expect("it had setpoints in that time")
    }

    /// Under `probe.rules`: from second 0 on, no device failed safe, and every reading reached its feeder within 1 s.
    #[track_caller]
    pub fn assert_undisturbed(&self) {
        self.assert_no_failsafe();
        let wait = self.longest_wait();
        assert!(wait < 1.0, "{}: a reading waited {wait:.2} s", self.setting);
    }

    /// The [`Outcome::slowest_reaction`] of any device from second 0 on, in either run.
    pub fn longest_wait(&self) -> f64 {
        let waits = self.and_flat().flat_map(|outcome| {
            outcome.record.plant.writes["oldest"].keys().map(|device| outcome.slowest_reaction(device, 0.0..))
        });
        waits.fold(0.0, f64::max)
    }

    /// Under `probe.rules`: the longest run of setpoints that others computed for a pole, from this time on.
    pub fn longest_away(&self, pole: &str, from: f64) -> f64 {
        let (mut left, mut longest) = (None, 0.0);
        for (writer, at) in self.spells(self.inverters("controller", pole)[0]) {
            if writer != pole {
                left.get_or_insert(at.max(from));
            } else if let Some(left) = left.take() {
                longest = f64::max(longest, at - left);
            }
        }
        let last = self.writes("oldest", self.inverters("controller", pole)[0]).last().unwrap();
        left.map_or(longest, |left| longest.max(self.seconds(last.at) - left))
    }

    /// The devices that have been in fail-safe since second 0, each with when that began, in milliseconds.
    pub fn failsafes(&self) -> BTreeSet<(&str, u64)> {
        let mut found = BTreeSet::new();
        for (output, devices) in &self.record.plant.writes {
            for device in devices.keys() {
                let first = self.writes(output, device).find(|write| write.source != Source::Rule);
                found.extend(first.map(|write| (&**device, (self.seconds(write.at) * 1000.0) as u64)));
            }
        }
        found
    }

    #[track_caller]
    pub fn assert_no_failsafe(&self) {
        for outcome @ Outcome { record, setting, .. } in self.and_flat() {
            assert!(record.run.all_controlled, "{setting}");
            let failsafes = outcome.failsafes();
            assert!(failsafes.is_empty(), "{setting}: {} fail-safes, such as {:?}", failsafes.len(), failsafes.first());
        }
    }

    #[track_caller]
    pub fn assert_all_saved(&self) {
        for operation in self.and_flat().flat_map(|outcome| &outcome.record.operator) {
            assert!(matches!(operation.answer, Answer::Saved(_)), "{operation:?}");
        }
    }
}
