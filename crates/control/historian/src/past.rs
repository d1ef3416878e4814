//! Answers from the stored history: why a device was as it was, a feeder's trend, and the energy that was lost.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use jiff::civil::{self, Date};
use jiff::{SignedDuration, Span, Timestamp};
use poletop_plan::vocabulary::{CURTAILING, LIMIT, VOLTAGE};

use crate::api::{Past, Report, ReportQuery, ReportRow};
use crate::store::{DeviceRow, FeederRow, Name, SetpointRow, Store, Time, TotalRow, Totals};

const MINUTE_MS: i64 = 60_000;
/// A bus this close to its feeder's limit is worth naming in the sentence.
const NEAR_PU: f64 = 0.01;
const ROUNDING_KW: f64 = 0.005;
/// A limit that moved by more than this share of the rating is not told by its last value alone.
const NOTABLE_SHARE: f64 = 0.01;
/// A rule that gives a limit further than this share of the rating from the one in force is not what set it.
const NEAR_SHARE: f64 = 0.1;
const ROUNDING_S: f64 = 0.1;

/// `at` is `2027-01-05 14:30`, `14:30` for today, a time with an offset such as `2027-01-05T14:30Z`, or `10m ago`.
pub fn parse_time(store: &Store, at: &str, now: Time) -> Result<Time> {
    let now = Timestamp::from_millisecond(now.0)?.to_zoned_datetime(store.zone.clone());
    let time = if let Ok(exact) = at.parse::<Timestamp>() {
        exact
    } else if let Ok(local) = at.parse::<civil::DateTime>() {
        local.to_zoned_datetime(store.zone.clone())?.timestamp()
    } else if let Some(ago) = at.parse::<Span>().ok().filter(|_| at.ends_with("ago")) {
        now.checked_add(ago)?.timestamp()
    } else if let Ok(another_day) = format!("2000-01-01T{at}").parse::<Timestamp>() {
        // A time of day with an offset is the last such.
        let days = now.timestamp().duration_since(another_day).as_hours() / 24;
        another_day.checked_add(SignedDuration::from_hours(24 * days))?
    } else if let Ok(clock) = at.parse::<civil::Time>() {
        now.with().time(clock).build()?.timestamp()
    } else {
        bail!("`{at}` is not a time; write it as `2027-01-05 14:30`, `14:30` or `10m ago`")
    };
    ensure!(
        time <= now.timestamp(),
        "{} is still to come",
        time.to_zoned_datetime(store.zone.clone()).strftime("%F %T %Z")
    );
    Ok(Time(time.as_millisecond()))
}

pub fn why(store: &Store, device: &str, at: Time) -> Result<Past> {
    let (names, mut measured, mut setpoints) = (names_around(store, at)?, Vec::new(), Vec::new());
    for &name in &names {
        let rows = store.read::<DeviceRow>(name)?.into_iter().filter(|row| row.device == device && row.holds(at));
        measured.extend(rows.map(|row| (name, row)));
    }
    // If two periods hold the time, the earlier was collected first, and may have been shown.
    let earliest = measured.into_iter().into_grouping_map_by(|(_, row)| (row.kind.clone(), row.gateway.clone()));
    let earliest = earliest.min_by_key(|_, (_, row)| row.start()).into_values();
    let (holding, measured): (Vec<_>, Vec<_>) =
        earliest.sorted_by_key(|(_, row)| (row.start(), row.kind.clone())).unzip();
    for name in holding.into_iter().sorted().dedup() {
        let is_its = |row: &SetpointRow| row.device == device && measured.iter().any(|it| it.began == row.began);
        setpoints.extend(store.read::<SetpointRow>(name)?.into_iter().filter(is_its));
    }
    let trouble_s = |row: &SetpointRow| row.failsafe_s + row.unwritten_s.unwrap_or(0.0);
    // Of limits that are level, or not known, `limit` has the better sentence.
    let kw = |row: &SetpointRow| row.least.filter(|_| CURTAILING.contains(&&*row.output)).unwrap_or(f64::INFINITY);
    let worst = setpoints.iter().max_by(|a, b| {
        let by_limit = kw(b).total_cmp(&kw(a)).then((a.output == LIMIT).cmp(&(b.output == LIMIT)));
        trouble_s(a).total_cmp(&trouble_s(b)).then(by_limit)
    });
    let summary = match worst {
        Some(setpoint) => sentence(setpoint) + &unwatched(setpoint, &measured).unwrap_or_default(),
        None if !measured.is_empty() => format!("No setpoint of {device} is recorded for that time."),
        None if names.is_empty() => "There is a gap: nothing at all is recorded for that time. It is too old, its minute is not yet collected, or the historian was down for over an hour.".to_owned(),
        None => format!("There is a gap: nothing is recorded of {device} then. Its gateway was off, restarted before it was collected, or has yet to be collected."),
    };
    let (device, zone, is_gap) = (device.to_owned(), store.zone_name.clone(), measured.is_empty());
    Ok(Past { device, zone, at_ms: at.0, summary, is_gap, measured, setpoints })
}

/// The batches that could have a period that holds this time. A period begins at most half a minute before its batch's
/// time, and one that was the first after a start can last two.
fn names_around(store: &Store, at: Time) -> Result<Vec<Name>> {
    let (from, to) = (Time((at.0 - 2 * MINUTE_MS).max(0)), Time(at.0 + MINUTE_MS / 2));
    let dates = [store.date_of(from)?, store.date_of(to)?].into_iter().dedup();
    let names: Vec<_> = dates.map(|date| store.names(date)).flatten_ok().try_collect()?;
    Ok(names.into_iter().filter(|name| (from..=to).contains(&name.time)).collect())
}

/// A warning, if the gateway did not watch the setpoint for all of its period, as when it was paused or starting.
fn unwatched(setpoint: &SetpointRow, measured: &[DeviceRow]) -> Option<String> {
    let (watched_s, seconds) = (setpoint.watched_s?, measured.iter().find(|it| it.began == setpoint.began)?.seconds);
    (seconds - watched_s - setpoint.unwritten_s.unwrap_or(0.0) > ROUNDING_S)
        .then(|| format!(" That is known for only {watched_s:.1} s of those {seconds:.1} s, and the rest is a gap."))
}

/// What an operator would tell the customer.
pub fn sentence(row: &SetpointRow) -> String {
    let SetpointRow { device, output, failsafe_s, .. } = row;
    let tenths = |seconds: f64| (seconds * 10.0).round() / 10.0;
    let failsafe = row
        .cause
        .iter()
        .map(|cause| format!("{device} was in fail-safe for {} s, because {cause}.", tenths(*failsafe_s)));
    let at_the_end = || (row.source == "override").then(|| "as the period ended".to_owned());
    let overridden = row.override_s.map(|seconds| format!("for {} s", tenths(seconds))).or_else(at_the_end);
    let whose = row.overridden_by.as_ref().map(|by| format!("That was {by}"));
    let whose = whose.as_deref().unwrap_or("`poletop history` says whose it was");
    let overridden = overridden.map(|when| format!("A stop or an override held {output} of {device} {when}. {whose}."));
    let unwritten = row.unwritten_s.map(tenths).map(|seconds| {
        format!("What {output} {device} had is not known for {seconds} s, because its gateway's driver could not write to it.")
    });
    let not_the_rules = unwritten.into_iter().chain(failsafe).chain(overridden).join(" ");
    let ("", Some(value), Some(least), Some(most)) = (&*not_the_rules, &row.value, &row.least, &row.most) else {
        return not_the_rules;
    };
    let Some(rated) = row.rated_kw.filter(|_| output == LIMIT) else {
        let was = if least == most { format!("at {value}") } else { format!("between {least} and {most}") };
        return format!("The rules had {output} of {device} {was}.");
    };
    if *least >= rated - ROUNDING_KW {
        return format!("{device} was free to produce its whole {rated} kW.");
    }
    let is_a_limit = |kw: f64| kw < rated - ROUNDING_KW;
    let held = match is_a_limit(*value) {
        true => format!("{device} was held to {value:.2} of its {rated} kW"),
        false => format!("{device} was held for a time to as little as {least:.2} of its {rated} kW"),
    };
    // The rule is that of the period's end, so it explains only a limit that was still in force then.
    let agrees = |gives: f64| is_a_limit(gives) && (gives - value).abs() <= NEAR_SHARE * rated;
    let rule = row.rule.as_ref().filter(|_| is_a_limit(*value) && row.rule_value.is_some_and(agrees));
    let ignores_voltage = rule.and(row.rule_inputs.as_ref()).is_some_and(|all| !all.split(' ').contains(&VOLTAGE));
    let named = row.program.as_ref().filter(|&name| name != "main" && is_a_limit(*value));
    let why = match (&row.peak_bus, row.peak_pu.zip(row.ceiling_pu), rule) {
        _ if let Some(program) = named => {
            format!(" by the program {program}{}", rule.map(|rule| format!(", at {rule}")).unwrap_or_default())
        }
        (Some(bus), Some((pu, ceiling)), _) if pu > ceiling - NEAR_PU && !ignores_voltage => {
            let how = if pu > ceiling { "over" } else { "close to" };
            format!(", while bus {bus} reached {pu:.3} pu, {how} its limit of {ceiling}")
        }
        (.., Some(rule)) => format!(" by the rule at {rule}"),
        (.., None) => " by the rules. Which rule is not known".to_owned(),
    };
    match is_a_limit(*value) && most - least > NOTABLE_SHARE * rated {
        true => {
            format!("{held}{why}. That is as the period ended: within it the limit was from {least:.2} to {most:.2}.")
        }
        false => format!("{held}{why}."),
    }
}

pub fn trend(store: &Store, feeder: &str, from: Time, to: Time) -> Result<Vec<FeederRow>> {
    let mut points: BTreeMap<Time, FeederRow> = BTreeMap::new();
    for date in store.dates()?.range(store.date_of(from)?..=store.date_of(to)?) {
        for name in store.names(*date)?.into_iter().filter(|name| name.time >= from) {
            for row in store.read::<FeederRow>(name)?.into_iter().filter(|row| row.feeder == feeder) {
                points.entry(row.time).and_modify(|point| point.add(&row)).or_insert(row);
            }
        }
    }
    Ok(points.into_values().collect())
}

pub fn report(store: &Store, query: &ReportQuery, now: Time) -> Result<Report> {
    let date = |text: &String| {
        text.parse::<Date>().ok().with_context(|| format!("`{text}` is not a date; write it as 2027-01-05"))
    };
    let to = query.to.as_ref().map_or_else(|| store.date_of(now), date)?;
    let from = query.from.as_ref().map_or(Ok(to), date)?;
    ensure!(from <= to, "the report would begin on {from}, after its end on {to}");
    let midnight = |date: Date| anyhow::Ok(date.to_zoned_datetime(store.zone.clone())?.timestamp().as_millisecond());
    let span_s = (midnight(to.tomorrow()?)?.min(now.0) - midnight(from)?).max(1) as f64 / 1_000.0;

    let mut totals = Totals::default();
    store.dates()?.range(from..=to).try_for_each(|&date| store.add_totals(date, &mut totals).map(drop))?;
    let wanted = totals.0.values().filter(|row| query.feeder.is_none() || row.feeder == query.feeder).collect_vec();
    if let Some(feeder) = query.feeder.as_ref().filter(|_| wanted.is_empty() && !totals.0.is_empty()) {
        bail!("nothing is recorded of a feeder `{feeder}` on those dates");
    }
    let sum = |feeder: Option<&String>, customer: Option<&String>, rows: &[&TotalRow]| {
        let (mut sum, customers) = (TotalRow::default(), rows.iter().unique_by(|row| &row.device).count());
        rows.iter().for_each(|row| sum.add(row));
        ReportRow {
            feeder: feeder.cloned().unwrap_or_default(),
            customer: customer.cloned(),
            customers,
            energy_kwh: sum.energy_kwh,
            lost_kwh: sum.lost_kwh,
            causes: sum.causes.adding_up_to(sum.lost_kwh.unwrap_or(0.0)),
            unassessed_kwh: sum.unassessed_kwh.unwrap_or(0.0),
            drawn_kwh: sum.drawn_kwh.unwrap_or(0.0),
            failsafe_h: sum.failsafe_s / 3_600.0,
            recorded_percent: (100.0 * sum.metered_s / span_s / customers.max(1) as f64).min(100.0),
        }
    };
    let groups = wanted
        .iter()
        .copied()
        .into_group_map_by(|&row| (row.feeder.as_ref(), query.by_customer.then_some(&row.device)));
    let mut rows = groups.iter().map(|(&(feeder, customer), rows)| sum(feeder, customer, rows)).collect_vec();
    let lost = |row: &ReportRow| row.lost_kwh.unwrap_or(-1.0);
    rows.sort_by(|a, b| {
        lost(b).total_cmp(&lost(a)).then_with(|| (&a.feeder, &a.customer).cmp(&(&b.feeder, &b.customer)))
    });
    let (from, to, zone) = (from.to_string(), to.to_string(), store.zone_name.clone());
    Ok(Report { from, to, zone, rows, total: sum(None, None, &wanted) })
}
