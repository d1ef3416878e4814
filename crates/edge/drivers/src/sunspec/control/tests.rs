//! Devices that take one point at a time, and are read between any two writes.

use poletop_plan::{DeviceName, Revision};
use sunspec::models::model123::Model123;
use sunspec::models::model704::Model704;

use super::super::layout;
use super::*;
use crate::{Lease, Source};

const GAP: Duration = Duration::from_millis(500);
const SWITCH: usize = Model704::W_MAX_LIM_PCT_ENA.offset as usize;
const VALUE: usize = Model704::W_MAX_LIM_PCT.offset as usize;
const REVERSION: usize = Model704::W_MAX_LIM_PCT_RVRT.offset as usize;
const REVERSION_SWITCH: usize = Model704::W_MAX_LIM_PCT_ENA_RVRT.offset as usize;
/// Its low word.
const TIMER: usize = Model704::W_MAX_LIM_PCT_RVRT_TMS.offset as usize + 1;

/// An inverter of 10 kW, whose limit is in whole percents.
struct Device {
    block: Block,
    control: Option<Control>,
    now: Duration,
    /// What it does to its registers between a write and a read.
    quirk: fn(&mut [u16]),
    writes: usize,
    failsafe_kw: f64,
    /// What is left of each write's lease.
    lease: Duration,
}

impl Device {
    fn with(quirk: fn(&mut [u16])) -> Device {
        let mut block = Block { model: 704, address: 0, words: vec![0; 65], ..Block::default() };
        (block.words[VALUE], block.words[REVERSION]) = (100, 100);
        quirk(&mut block.words);
        Device {
            block,
            control: None,
            now: Duration::ZERO,
            quirk,
            writes: 0,
            failsafe_kw: 1.3,
            lease: Duration::from_secs(2),
        }
    }

    fn bring_to(&mut self, kw: f64, rounds: usize) {
        for _ in 0..rounds {
            let layout = layout::limit(&self.block, Some(Number::from_f64(10.0))).unwrap();
            let timer = Timer::FollowsLease { write_gap: GAP };
            let mut control = Control::new(layout, self.block.clone(), timer, self.control.take());
            control.memory.wants_single_points = true;
            if let Some(request) = control.next_request(&self.write(kw), Duration::ZERO, self.now) {
                let start = usize::from(request.address);
                self.block.words[start..start + request.words.len()].copy_from_slice(&request.words);
                control.acknowledged(request, self.now);
                self.writes += 1;
            }
            (self.quirk)(&mut self.block.words);
            (self.control, self.now) = (Some(control), self.now + GAP);
        }
    }

    fn write(&self, kw: f64) -> Write {
        Write {
            device: DeviceName { table: "d".into(), id: "a".into() },
            output: "limit".into(),
            value: Number::from_f64(kw),
            source: Source::Rule,
            revision: Revision(1),
            version: 1,
            host: "p1".into(),
            lease: Some(Lease {
                longest: self.lease,
                ..Lease::new(Number::from_f64(self.failsafe_kw), self.now + self.lease)
            }),
            hold: None,
        }
    }

    /// Whether it is switched on, its value, and whether its timer runs.
    fn state(&self) -> (bool, u16, bool) {
        (self.block.words[SWITCH] == 1, self.block.words[VALUE], self.block.words[TIMER] > 0)
    }
}

#[test]
fn a_device_that_rounds_is_switched_on_and_is_not_written_without_end() {
    let mut device = Device::with(|words| [VALUE, REVERSION].into_iter().for_each(|at| words[at] -= words[at] % 2));
    device.bring_to(4.1, 8);
    assert_eq!(device.state(), (true, 40, true));
    device.bring_to(1.3, 6);
    assert_eq!(device.state(), (true, 12, false));
    device.writes = 0;
    device.bring_to(1.3, 40);
    assert!(device.writes <= 4, "{} writes", device.writes);
}

#[test]
fn a_device_whose_timer_reads_back_otherwise_is_switched_on() {
    let counts_down: fn(&mut [u16]) = |words| words[TIMER] = words[TIMER].saturating_sub(1);
    for quirk in [counts_down, |words| words[TIMER] = if words[TIMER] > 0 { 10 } else { 0 }] {
        let mut device = Device::with(quirk);
        device.bring_to(4.1, 8);
        assert_eq!(device.state(), (true, 41, true));
    }
}

#[test]
fn a_device_whose_timer_cannot_be_read_back_is_not_left_at_full_power() {
    let mut device = Device::with(|words| words[TIMER] = 0);
    device.bring_to(4.1, 8);
    assert_eq!(device.state(), (true, 41, false));
}

#[test]
fn a_device_whose_timer_cannot_be_stopped_reverts_to_the_value_that_is_to_stay() {
    let mut device = Device::with(|words| words[TIMER] = words[TIMER].max(4));
    device.bring_to(4.1, 12);
    assert_eq!((device.state(), device.block.words[REVERSION]), ((true, 41, true), 13));
    device.failsafe_kw = 0.0;
    device.bring_to(0.0, 6);
    assert_eq!((device.state(), device.block.words[REVERSION]), ((true, 0, true), 0));
}

#[test]
fn a_device_that_has_restarted_is_given_its_reversion_value_again() {
    let mut device = Device::with(|words| words[REVERSION] -= words[REVERSION] % 2);
    device.bring_to(4.1, 12);
    device.block = Device::with(|_| ()).block;
    device.bring_to(4.1, 6);
    assert_eq!((device.state(), device.block.words[REVERSION]), ((true, 41, true), 12));
}

#[test]
fn the_reversion_value_is_written_though_its_switch_is_not_implemented() {
    let mut device = Device::with(|words| words[REVERSION_SWITCH] = 0xffff);
    device.bring_to(4.1, 6);
    assert_eq!((device.state(), device.block.words[REVERSION]), ((true, 41, true), 13));
}

#[test]
fn a_value_that_is_ignored_for_a_while_is_sent_until_it_is_taken_and_the_timer_runs_meanwhile() {
    let mut device = Device::with(|_| ());
    device.bring_to(4.1, 8);
    device.quirk = |words| words[VALUE] = 41;
    device.bring_to(1.3, 3);
    assert_eq!(device.state(), (true, 41, true));
    device.quirk = |_| ();
    device.bring_to(1.3, 2);
    assert_eq!(device.state(), (true, 13, false));
}

#[test]
fn a_timer_follows_a_long_lease_and_is_cut_short_when_that_is() {
    let mut device = Device { lease: Duration::from_secs(60), ..Device::with(|_| ()) };
    device.bring_to(4.1, 8);
    assert_eq!((device.state(), device.block.words[TIMER]), ((true, 41, true), 60));
    device.writes = 0;
    for _ in 0..80 {
        device.lease -= GAP;
        device.bring_to(4.1, 1);
    }
    assert_eq!(device.writes, 0, "its timer ends with its lease already");
    for seconds in [60, 10] {
        device.lease = Duration::from_secs(seconds.into());
        device.bring_to(4.1, 1);
        assert_eq!(device.block.words[TIMER], seconds);
    }
}

#[test]
fn a_device_that_cuts_a_long_timer_short_has_it_started_again_in_time() {
    let mut device = Device::with(|words| words[TIMER] = words[TIMER].min(10));
    device.lease = Duration::from_secs(60);
    device.bring_to(4.1, 12);
    for _ in 0..100 {
        device.bring_to(4.1, 1);
        let control = device.control.as_ref().unwrap();
        let (started, _) = control.memory.timer_started.unwrap();
        assert!(control.has_a_short_timer() && device.now < started + Duration::from_secs(5));
    }
}

#[test]
fn a_device_that_refuses_a_long_timer_is_sent_one_that_it_takes() {
    let (mut device, lease) = (Device::with(|_| ()), Duration::from_secs(600));
    device.bring_to(4.1, 8);
    let (write, mut control) =
        (Device { lease, now: device.now, ..Device::with(|_| ()) }.write(4.1), device.control.unwrap());
    let mut requests = std::iter::from_fn(|| {
        let request = control.next_request(&write, Duration::ZERO, device.now)?;
        assert!(control.shorten_the_timer(&request));
        Some(request.target.timer_s)
    });
    assert_eq!(requests.find(|&seconds| seconds <= 255), Some(150));
}

/// When each request was taken, and for how long it started the timer, if it did.
type Taken = Vec<(Duration, Option<u16>)>;

/// Keeps a limit in force for five minutes, under leases that have 1.9 s left. The device `is_busy` by the time, and by
/// how long ago it took a request. It is tried as often as it is polled.
fn keep_limited(is_busy: impl Fn(Duration, Duration) -> bool, wants_single_points: bool) -> Taken {
    let (mut device, mut taken) = (Device::with(|_| ()), Taken::new());
    while device.now < Duration::from_secs(300) {
        let layout = layout::limit(&device.block, Some(Number::from_f64(10.0))).unwrap();
        let timer = Timer::FollowsLease { write_gap: Duration::ZERO };
        let mut control = Control::new(layout, device.block.clone(), timer, device.control.take());
        control.memory.wants_single_points = wants_single_points;
        let (write, now) = (device.write(4.1), device.now + Duration::from_millis(100));
        while let Some(request) = control.next_request(&write, Duration::ZERO, now) {
            if is_busy(now, taken.last().map_or(Duration::MAX, |(at, _)| now - *at)) {
                control.failed(&request, &anyhow::Error::new(ExceptionCode::ServerDeviceBusy), now);
                break;
            }
            let written = usize::from(request.address)..usize::from(request.address) + request.words.len();
            device.block.words[written.clone()].copy_from_slice(&request.words);
            taken.push((now, written.contains(&TIMER).then_some(device.block.words[TIMER])));
            control.acknowledged(request, now);
        }
        (device.control, device.now) = (Some(control), device.now + Duration::from_millis(200));
    }
    assert_eq!(device.state(), (true, 41, true));
    taken
}

fn longest_timer(taken: &Taken) -> Option<u16> {
    taken.iter().filter_map(|&(_, seconds)| seconds).max()
}

fn busy_between(from_ms: u128, to_ms: u128) -> impl Fn(Duration, Duration) -> bool {
    move |now, _| (from_ms..to_ms).contains(&now.as_millis())
}

#[test]
fn a_device_that_is_busy_now_and_then_keeps_a_timer_that_ends_within_the_lease() {
    for is_single in [false, true] {
        let often_for_a_moment = |now: Duration, _| now.as_millis() % 3_000 < 200;
        assert_eq!(longest_timer(&keep_limited(often_for_a_moment, is_single)), Some(1));
        assert_eq!(longest_timer(&keep_limited(busy_between(5_000, 9_000), is_single)), Some(1));
    }
}

fn takes_one_write_a_second(_: Duration, since_the_last: Duration) -> bool {
    since_the_last < Duration::from_millis(1_100)
}

#[test]
fn a_device_that_is_too_busy_for_such_a_timer_does_not_keep_reverting() {
    for is_single in [false, true] {
        let taken = keep_limited(takes_one_write_a_second, is_single);
        let timers = Vec::from_iter(taken.iter().filter_map(|&(at, seconds)| Some((at, seconds?))));
        let ran_out = timers.windows(2).filter(|it| it[1].0 - it[0].0 >= Duration::from_secs(it[0].1.into()));
        assert!(ran_out.clone().all(|it| it[0].0 < Duration::from_secs(10)), "{:?}", Vec::from_iter(ran_out));
    }
}

/// With a shorter timer it would revert between any two writes.
#[test]
fn known_issue_an_inverter_that_takes_few_writes_reverts_within_its_lease() {
    let timer = longest_timer(&keep_limited(takes_one_write_a_second, false)).unwrap();
    poletop_known::Issue { measure: "seconds on its timer", right: 1.0, worst: 3.0 }.counts(timer.into());
}

/// It is at its least limit already, so each lower one looks as if it had been ignored.
#[test]
fn an_inverter_that_goes_no_lower_is_not_left_to_go_to_full_power() {
    let [switch, value, timer] =
        [Model123::W_MAX_LIM_ENA.offset, Model123::W_MAX_LIM_PCT.offset, Model123::W_MAX_LIM_PCT_RVRT_TMS.offset]
            .map(usize::from);
    let least_of_20: fn(&mut [u16]) = |words| {
        let value = &mut words[usize::from(Model123::W_MAX_LIM_PCT.offset)];
        *value = (*value).max(20);
    };
    let mut device = Device {
        block: Block { model: 123, address: 0, words: vec![0; 24], ..Block::default() },
        quirk: least_of_20,
        ..Device::with(|_| ())
    };
    device.block.words[value] = 20;
    let state = |device: &Device| [switch, value, timer].map(|at| device.block.words[at]);
    [0.4, 0.5, 0.6, 0.7].into_iter().for_each(|kw| device.bring_to(kw, 1));
    assert_eq!(state(&device), [1, 20, 0]);
    device.bring_to(1.3, 8);
    assert_eq!(state(&device), [1, 20, 0]);

    let mut device = Device::with(|words| words[VALUE] = 20);
    device.bring_to(1.3, 4);
    assert_eq!(device.state(), (true, 20, false));
}

#[test]
fn an_inverter_that_ignores_a_limit_is_not_switched_on_with_one_that_is_further_from_it_than_none() {
    let mut device = Device::with(|words| words[VALUE] = 20);
    device.bring_to(9.0, 12);
    assert!(!device.state().0);
}

/// Whether an inverter that rounds to 5% and takes one write a second is switched on within 12 s, while its limit keeps
/// moving. Each value has this much of its lease left. It is polled twice between writes, and may show one only at the second.
fn is_soon_switched_on(lease_ms: u64, shows_writes_late: bool) -> bool {
    let mut device = Device::with(|_| ());
    let poll = |device: &mut Device| {
        let layout = layout::limit(&device.block, Some(Number::from_f64(10.0))).unwrap();
        let timer = Timer::FollowsLease { write_gap: 2 * GAP };
        Control::new(layout, device.block.clone(), timer, device.control.take())
    };
    for second in 0..12 {
        let (mut control, mut write) = (poll(&mut device), device.write(2.1 + 0.5 * f64::from(second)));
        control.memory.wants_single_points = true;
        write.lease.iter_mut().for_each(|lease| lease.expires = device.now + Duration::from_millis(lease_ms));
        let mut written = device.block.clone();
        if let Some(request) = control.next_request(&write, Duration::ZERO, device.now) {
            written.words[request.address.into()..][..request.words.len()].copy_from_slice(&request.words);
            written.words[VALUE] -= written.words[VALUE] % 5;
            control.acknowledged(request, device.now);
        }
        device.control = Some(control);
        if shows_writes_late {
            device.control = Some(poll(&mut device));
        }
        (device.block, device.now) = (written, device.now + 2 * GAP);
    }
    device.state().0
}

#[test]
fn a_slow_inverter_is_switched_on_while_its_limit_moves() {
    assert!(is_soon_switched_on(1_500, false));
}

#[test]
fn a_slow_inverter_is_switched_on_though_each_lease_ends_before_its_next_write() {
    assert!(is_soon_switched_on(900, false), "it is at full power");
}

#[test]
fn a_slow_inverter_that_rounds_and_shows_a_write_late_is_switched_on() {
    assert!(is_soon_switched_on(1_500, true), "it is at full power");
}

#[test]
fn a_control_that_is_off_is_switched_on_with_its_failsafe_in_two_writes() {
    let mut device = Device::with(|_| ());
    for _start_and_reboot in 0..2 {
        device.bring_to(4.1, 2);
        assert_eq!(device.state(), (true, 13, false));
        device.bring_to(4.1, 4);
        assert_eq!(device.state(), (true, 41, true));
        device.block = Device::with(|_| ()).block;
    }
}

#[test]
fn a_control_that_ignores_its_failsafe_is_switched_on_with_a_computed_value() {
    let mut device = Device::with(|words| words[VALUE] = if words[VALUE] == 13 { 100 } else { words[VALUE] });
    device.bring_to(4.1, 14);
    assert_eq!(device.state(), (true, 41, true));
}

#[test]
fn a_control_whose_switch_never_shows_keeps_its_value_and_has_its_timer_stopped_for_its_failsafe() {
    let mut device = Device::with(|words| words[SWITCH] = 0);
    device.bring_to(4.1, 8);
    for _ in 0..20 {
        device.bring_to(4.1, 1);
        assert_eq!(device.state(), (false, 41, true));
    }
    device.bring_to(1.3, 6);
    assert_eq!(device.state(), (false, 13, false));
}
