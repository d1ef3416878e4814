//! The report, for a person.

use std::fmt::{self, Formatter};

use super::{Apart, Change, Offered, Reaction, Report, Slowest, Spread};
use crate::{Customer, Peak};

const MOST_CHANGES_SHOWN: usize = 8;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report { controllers, inverters, seconds, seed, .. } = self;
        let world = if self.simulated { "simulated" } else { "on real processes" };
        writeln!(f, "{controllers} controllers and {inverters} inverters, {seconds:.0} s {world}, seed {seed}")?;
        match self.startup_s {
            Some(seconds) => writeln!(f, "Every device was under control {seconds:.1} s after the start.")?,
            None => writeln!(f, "Some devices had had no computed setpoint by second 0.")?,
        }
        self.reactions(f)?;
        self.control(f)?;
        self.costs(f)?;
        self.operator(f)?;
        self.promises(f)?;
        self.void_reasons.iter().try_for_each(|reason| writeln!(f, "This run is void: {reason}."))
    }
}

impl Report {
    fn reactions(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (all, apart) = (&self.reaction_ms, &self.episodes_apart);
        if all.healthy.count + all.fault_hit.count > 0 {
            row(f, "\nReaction, ms", ["episodes", "p50", "p99", "max", "over 1 s", "unanswered"])?;
        }
        reaction(f, "  healthy", &all.healthy)?;
        reaction(f, "  fault-hit", &all.fault_hit)?;
        reaction(f, "  a host failed", &all.host_failed)?;
        reaction(f, "  a first host alone", &all.first_host_failed)?;
        reaction(f, "  largest feeder", &all.largest_feeder)?;
        for late in [&all.healthy, &all.fault_hit].into_iter().filter(|reaction| reaction.over_1s > 0) {
            if let Some(Slowest { feeder, began_s }) = &late.slowest {
                writeln!(f, "  to look into: the episode that began on {feeder} at {began_s:.3} s")?;
            }
        }
        if let count @ 1.. = all.healthy.within_noise + all.fault_hit.within_noise {
            writeln!(f, "  in {count} of those over 1 s, every inverter had a limit below its reading in time,")?;
            writeln!(f, "  but not below its true output: the cut was smaller than the reading's error")?;
        }
        counted_apart(f, apart)?;
        let Offered { count, never_began, late, within_1s, within_1s_by_inverters, .. } = self.offered;
        let Some((plain, weighted)) = within_1s.zip(within_1s_by_inverters) else { return Ok(()) };
        let (plain, weighted) = (100.0 * plain, 100.0 * weighted);
        writeln!(
            f,
            "Of {count} episodes offered, {plain:.1}% were answered within 1 s, or {weighted:.1}% by inverters."
        )?;
        writeln!(f, "  {never_began} never began, and {late} were late")
    }

    fn control(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "\n{:.2} kWh produced; {:.1} bus-seconds over the limit; {:.1} inverter-seconds in fail-safe",
            self.energy_kwh, self.over_limit_bus_s, self.failsafe_inverter_s
        )?;
        if let Some(share) = self.servable.failsafe_share.filter(|&share| share > 0.0) {
            writeln!(
                f,
                "Inverters were in fail-safe for {:.3}% of the time that they could have been served.",
                100.0 * share
            )?;
        }
        if let Some(Peak { pu, bus, at_s }) = &self.peak_voltage {
            writeln!(f, "The voltage peaked at {pu:.4} pu, on bus {bus} at {at_s:.1} s.")?;
        }
        if let Some(Customer { inverter, lost_share, .. }) = &self.worst_customer {
            write!(
                f,
                "{:.2} kWh were lost, {:.1}% of what the sun offered.",
                self.energy_lost_kwh,
                self.lost_percent()
            )?;
            match 100.0 * lost_share {
                percent @ 0.05.. => writeln!(f, " The worst-treated customer, {inverter}, lost {percent:.1}%.")?,
                _ => writeln!(f)?,
            }
        }
        match self.late_answers {
            0 => Ok(()),
            late => writeln!(f, "{late} answers came back too old to act on: links or controllers were too slow."),
        }
    }

    fn costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let costs = &self.controller;
        row(f, "\nEach controller", ["median", "max", "at"])?;
        spread(f, "  frames in a second", &costs.frames_in_per_s, 1.0)?;
        spread(f, "  kB/s, in and out", &costs.bytes_per_s, 0.001)?;
        spread(f, "  kB/s, poles alone", &costs.pole_bytes_per_s, 0.001)?;
        spread(f, "  kB/s, with gateways", &costs.device_bytes_per_s, 0.001)?;
        spread(f, "  packets a second", &costs.packets_per_s, 1.0)?;
        spread(f, "  in the worst second", &costs.peak_packets_per_s, 1.0)?;
        spread(f, "  % of a core", &costs.cpu_share, 100.0)?;
        spread(f, "  MB resident", &costs.rss_mb, 1.0)?;
        if let Some((mean, max)) = self.gateway_bytes_per_s.mean.zip(self.gateway_bytes_per_s.spread.max) {
            writeln!(f, "A gateway had {mean:.0} bytes a second on average, and the busiest had {max:.0}.")?;
        }
        if self.overflowed_packets > 0 {
            writeln!(
                f,
                "  {} packets were dropped because a pole's link was too slow for them",
                self.overflowed_packets
            )?;
        }
        Ok(())
    }

    fn operator(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nOperator")?;
        for Change { at_s, verb, what, outcome, answered_ms, in_force_ms, .. } in
            self.changes.iter().take(MOST_CHANGES_SHOWN)
        {
            let in_force = in_force_ms.map(|ms| format!(", in force after {ms:.0} ms")).unwrap_or_default();
            writeln!(f, "  {at_s:6.1} s  {verb} {what}: {outcome} after {answered_ms:.0} ms{in_force}")?;
        }
        self.overrides.iter().take(MOST_CHANGES_SHOWN).try_for_each(|it| writeln!(f, "  {it}"))?;
        match self.changes.len().saturating_sub(MOST_CHANGES_SHOWN) {
            0 => Ok(()),
            more => writeln!(f, "  and {more} more"),
        }
    }

    fn promises(&self, f: &mut Formatter<'_>) -> fmt::Result {
        row(f, "\nPromises", ["checked", "broken"])?;
        for ((name, checked), (_, broken)) in self.checked.named().into_iter().zip(self.violations.named()) {
            row(f, &format!("  {}", name.replace('_', " ")), [checked, broken])?;
        }
        writeln!(f)?;
        // A run in which no value returns, nothing is changed, overridden or fails safe, or no reading is optional has no case for these.
        let is_always_due =
            |name| !matches!(name, "reversal" | "in_force" | "omission" | "overrides" | "schedules" | "bystanders");
        let untested = self.checked.named().into_iter().filter(|&(name, checked)| checked == 0 && is_always_due(name));
        let untested: Vec<_> = untested.map(|(name, _)| name.replace('_', " ")).collect();
        match (self.violations.total(), &untested[..]) {
            (0, []) => writeln!(f, "No promise was broken."),
            (0, _) => writeln!(f, "No violation was found, but nothing was checked for: {}.", untested.join(", ")),
            _ => Ok(()),
        }
    }
}

fn counted_apart(f: &mut Formatter<'_>, apart: &Apart) -> fmt::Result {
    let &Apart { passed_within_1s: passed, cut_short, inverters_left_out: left_out, .. } = apart;
    if (passed, cut_short, left_out) != (0, 0, 0) {
        writeln!(
            f,
            "  counted apart: {passed} episodes that passed within 1 s, {cut_short} cut short by the end, \
             {left_out} inverters left out"
        )?;
    }
    let &Apart { inverters_not_in_model: absent, inverters_remodelled: changed, emptied_by_model: emptied, .. } = apart;
    if (absent, changed) != (0, 0) {
        writeln!(
            f,
            "  not awaited: {absent} inverters that the grid model did not have on the feeder, \
             {changed} remodelled in mid-episode; {emptied} episodes had no other"
        )?;
    }
    Ok(())
}

/// A label that begins with a newline starts a table.
fn row(f: &mut Formatter<'_>, label: &str, cells: impl IntoIterator<Item = impl fmt::Display>) -> fmt::Result {
    write!(f, "{label:width$}", width = 22 + usize::from(label.starts_with('\n')))?;
    cells.into_iter().try_for_each(|cell| write!(f, " {cell:>10}"))?;
    writeln!(f)
}

fn reaction(f: &mut Formatter<'_>, label: &str, reaction: &Reaction) -> fmt::Result {
    let Reaction { count, over_1s, unanswered, .. } = reaction;
    if *count == 0 {
        return Ok(());
    }
    let [p50, p99, max] =
        [reaction.p50, reaction.p99, reaction.max].map(|ms| ms.map_or("never".into(), |ms| format!("{ms:.0}")));
    row(f, label, [count.to_string(), p50, p99, max, over_1s.to_string(), unanswered.to_string()])
}

fn spread(f: &mut Formatter<'_>, label: &str, spread: &Spread, scale: f64) -> fmt::Result {
    let Spread { median: Some(median), max: Some(max), busiest: Some(busiest) } = spread else { return Ok(()) };
    row(f, label, [&format!("{:.2}", median * scale), &format!("{:.2}", max * scale), busiest])
}
