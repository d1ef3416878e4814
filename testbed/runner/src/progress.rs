//! What a person sees while a run goes on, on standard error.

use std::collections::BTreeMap;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use poletop_plant::{FeederState, Progress};
use poletop_record::{Fault, FaultKind};

const MOST_FEEDERS_SHOWN: usize = 12;
const MOST_CONTROLLERS_NAMED: usize = 6;
/// With no terminal to redraw, a line this often.
const LINE_EVERY: Duration = Duration::from_secs(10);

pub struct Display {
    bar: ProgressBar,
    live: bool,
    next_line: Duration,
    /// Since when each feeder that is over its limit has been.
    over_since: BTreeMap<String, Duration>,
}

impl Display {
    pub fn new(live: bool) -> Display {
        let bar = ProgressBar::no_length().with_style(style("{spinner} {msg}"));
        bar.enable_steady_tick(Duration::from_millis(200));
        Display { bar, live, next_line: Duration::ZERO, over_since: BTreeMap::new() }
    }

    /// A line that stays.
    pub fn say(&self, line: impl AsRef<str>) {
        self.voice()(line.as_ref().to_owned());
    }

    /// The same, for another thread.
    pub fn voice(&self) -> impl Fn(String) + Send + Sync + use<> {
        let bar = self.bar.clone();
        move |line| bar.suspend(|| anstream::eprintln!("{line}"))
    }

    pub fn stage(&self, what: String) {
        self.bar.set_style(style("{spinner} {msg}"));
        self.bar.set_message(what);
    }

    pub fn begin(&self, length: Duration) {
        self.bar.set_length(length.as_secs());
        self.bar.set_style(style(if self.live { "\n{msg}" } else { "{bar:20} {pos}/{len} s  {wide_msg}" }));
    }

    /// `elapsed` is from second 0.
    pub fn show(&mut self, elapsed: Duration, progress: &Progress, down: usize) {
        let line = overview(progress, down);
        if self.bar.is_hidden() && elapsed >= self.next_line {
            self.next_line += LINE_EVERY;
            self.note(elapsed, &line);
        }
        self.bar.set_position(elapsed.as_secs());
        if !self.live {
            return self.bar.set_message(line);
        }
        progress.feeders.iter().for_each(|feeder| self.note_crossing(elapsed, feeder));
        let feeders: String = progress.feeders.iter().take(MOST_FEEDERS_SHOWN).map(feeder_line).collect();
        self.bar.set_message(feeders + &line);
    }

    pub fn note(&self, elapsed: Duration, what: &str) {
        self.say(format!("{:6.1} s  {what}", elapsed.as_secs_f64()));
    }

    /// One line for each kind of fault.
    pub fn note_faults(&self, elapsed: Duration, faults: &[Fault]) {
        for kind in faults.iter().map(|fault| fault.kind).sorted().dedup() {
            let struck = faults.iter().filter(|fault| fault.kind == kind).map(|fault| &fault.controller).collect_vec();
            let who = match struck.len() {
                ..=MOST_CONTROLLERS_NAMED => struck.iter().join(", "),
                many => format!("{many} controllers"),
            };
            self.note(elapsed, &format!("{who}: {}", what_befell(kind)));
        }
    }

    fn note_crossing(&mut self, elapsed: Duration, feeder: &FeederState) {
        let FeederState { name, peak_pu, ceiling_pu, .. } = feeder;
        if is_over(feeder) && !self.over_since.contains_key(name) {
            self.over_since.insert(name.clone(), elapsed);
            self.note(elapsed, &format!("{name} is over its limit of {ceiling_pu} pu, at {peak_pu:.3}"));
        } else if let Some(since) = (!is_over(feeder)).then(|| self.over_since.remove(name)).flatten() {
            let took = (elapsed - since).as_secs_f64();
            self.note(
                elapsed,
                &format!("{name} is back under after {took:.1} s, with {:.0} kW held back", held_back_kw(feeder)),
            );
        }
    }
}

impl Drop for Display {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the templates are well formed")
}

fn what_befell(kind: FaultKind) -> &'static str {
    match kind {
        FaultKind::Kill => "killed",
        FaultKind::Restart => "restarted",
        FaultKind::Pause => "paused",
        FaultKind::Resume => "resumed",
        FaultKind::Partition => "cut off",
        FaultKind::Heal => "no longer cut off",
        FaultKind::PartitionDevices => "device links cut",
        FaultKind::HealDevices => "device links restored",
        FaultKind::FillDisk => "disk full",
        FaultKind::FreeDisk => "disk no longer full",
        FaultKind::Links => "links changed",
        FaultKind::Clock => "clock stepped",
        FaultKind::Dark => "dark",
        FaultKind::Light => "no longer dark",
        FaultKind::Stall => "stalled",
        FaultKind::Flow => "no longer stalled",
    }
}

fn is_over(feeder: &FeederState) -> bool {
    feeder.peak_pu > feeder.ceiling_pu
}

fn held_back_kw(feeder: &FeederState) -> f64 {
    (feeder.available_kw - feeder.output_kw).max(0.0)
}

fn overview(progress: &Progress, down: usize) -> String {
    let feeders = &progress.feeders;
    if feeders.is_empty() {
        return format!("{down} controllers down");
    }
    format!(
        "{} of {} feeders over their limit, {:.0} kW held back, {} inverters in fail-safe, {down} controllers down",
        feeders.iter().filter(|feeder| is_over(feeder)).count(),
        feeders.len(),
        feeders.iter().map(held_back_kw).sum::<f64>(),
        progress.failsafe_inverters,
    )
}

/// With a gauge from 1.00 to 1.08 per unit, on which `|` is the limit.
fn feeder_line(feeder: &FeederState) -> String {
    const WIDTH: usize = 32;
    let place = |pu: f64| ((pu - 1.0) / 0.08 * WIDTH as f64) as usize;
    let mark = |at| {
        if at == place(feeder.ceiling_pu) {
            '|'
        } else if at <= place(feeder.peak_pu) {
            '#'
        } else {
            '.'
        }
    };
    let (FeederState { name, peak_pu, output_kw, available_kw, .. }, gauge) =
        (feeder, String::from_iter((0..WIDTH).map(mark)));
    let over = if is_over(feeder) { "  OVER" } else { "" };
    format!("{name:>6}  {peak_pu:.3} pu  {gauge}  {output_kw:5.0} of {available_kw:5.0} kW{over}\n")
}
