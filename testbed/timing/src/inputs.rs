//! What a perfect system would know of each input at each moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_language::{Number, Role};
use poletop_record::{GRACE, Sample, Series, Spans, Time};
use poletop_verify::{Binding, SURELY_FRESH};

const MICROSECOND: Duration = Duration::from_micros(1);

#[derive(Clone, Debug, PartialEq)]
pub enum Known {
    Sure(Vec<Number>),
    /// A right system may have these values, or lack them.
    Perhaps(Vec<Number>),
    Missing,
}

/// By state and device: from each of these times on, what it would be in a perfect system, or `None` for what its gateway had.
#[derive(Default)]
pub struct Memory(pub BTreeMap<(String, String), Ideal>);

type Ideal = Vec<(Time, Option<Known>)>;

/// One input of one device.
pub struct Input<'a> {
    pub binding: &'a Binding<'a>,
    pub device: &'a Arc<str>,
    series: &'a Series,
    source: Source,
    ideal: &'a [(Time, Option<Known>)],
    /// When its gateway was out of service.
    out: &'a Spans,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Equipment,
    /// A clock or a schedule. It changes on a whole second, and the plant sees that at its next sample.
    Calendar,
    /// A state. It never ages, so a system that lets one go missing gains nothing by that.
    Gateway,
}

impl<'a> Input<'a> {
    pub fn new(
        binding: &'a Binding<'a>,
        role: Role,
        (device, series): (&'a Arc<str>, &'a Series),
        memory: &'a Memory,
        out: &'a Spans,
    ) -> Self {
        let source = match role {
            Role::State { .. } | Role::Timer { .. } => Source::Gateway,
            Role::Schedule => Source::Calendar,
            _ if poletop_verify::is_clock(binding.name) => Source::Calendar,
            _ => Source::Equipment,
        };
        let ideal = (source == Source::Gateway).then(|| memory.0.get(&(binding.name.to_owned(), device.to_string())));
        Input { binding, device, series, source, ideal: ideal.flatten().map_or(&[], Vec::as_slice), out }
    }

    pub fn at(&self, now: Time) -> Known {
        match self.out.iter().find(|&(from, until)| from <= now && now < until) {
            None => self.in_service(now),
            Some((_, until)) if now >= until - GRACE => self.in_service(now).doubted(),
            Some((from, _)) if now < from + self.binding.age.lease => self.in_service(from).doubted(),
            Some(_) => Known::Missing,
        }
    }

    fn in_service(&self, now: Time) -> Known {
        let ideal = self.ideal[..self.ideal.partition_point(|(from, _)| *from <= now)].last();
        if let Some((_, Some(known))) = ideal {
            return known.clone();
        }
        let early = (self.source == Source::Calendar).then(|| self.series.since(whole_second(now)).next());
        let early = early.flatten().filter(|first| first.at > now && whole_second(first.at) <= now);
        let Some(sample) = early.or_else(|| self.series.latest(now)) else { return Known::Missing };
        let age = if self.source == Source::Gateway { Duration::ZERO } else { now - sample.at };
        match self.binding.values(&sample) {
            Some(values) if age <= SURELY_FRESH || age <= self.surely_fresh(&sample) => Known::Sure(values),
            Some(values) if age < self.binding.age.fresh => Known::Perhaps(values),
            _ => Known::Missing,
        }
    }

    fn surely_fresh(&self, sample: &Sample) -> Duration {
        self.binding.age.surely_fresh(self.series, sample.at)
    }

    /// Each time in this span at which [`Input::at`] may change, in no order.
    pub fn turns(&self, from: Time, until: Time) -> Vec<Time> {
        let mut turns = Vec::from_iter(self.ideal.iter().map(|&(at, _)| at));
        turns
            .extend(self.out.iter().flat_map(|(start, end)| [start, start + self.binding.age.lease, end - GRACE, end]));
        let ageing =
            |last: &Sample| [last.at + self.surely_fresh(last) + MICROSECOND, last.at + self.binding.age.fresh];
        let mut last = self.series.latest(from);
        for sample in self.series.since(from).take_while(|sample| sample.at <= until + SURELY_FRESH) {
            let aged = last.iter().flat_map(ageing).filter(|&at| at <= sample.at);
            let before = turns.len();
            turns.extend(aged);
            if turns.len() > before || last.as_ref().is_none_or(|last| self.binding.differ(last, &sample)) {
                turns.push(sample.at);
                turns.extend((self.source == Source::Calendar).then(|| whole_second(sample.at)));
            }
            last = Some(sample);
        }
        turns.extend(last.iter().flat_map(ageing));
        turns.retain(|&at| from < at && at < until);
        turns
    }
}

impl Known {
    fn doubted(self) -> Known {
        if let Known::Sure(values) = self { Known::Perhaps(values) } else { self }
    }
}

fn whole_second(at: Time) -> Time {
    Time(at.0 / 1_000_000 * 1_000_000)
}
