use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::tz::TimeZone;
use poletop_language::{Program, counted};
use poletop_operator::api::{ListedRow, ScheduleInForce, Schedules, Timetable};
use poletop_operator::{Change, Client, Outcome, new_request_id};
use poletop_schedule::{Dates, Declared, Options, Upload};
use serde::Serialize;

use crate::cluster::{local_time, span};
use crate::columns::align;
use crate::guard::{ask, can_ask};
use crate::saving::{Saving, exit_code, remark, tell};

/// `--json` has the rest.
const MOST_NAMED: usize = 20;
const GLANCE: Duration = Duration::from_millis(200);
/// Gateways are waited for until no more have confirmed for this long.
const STALLED: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Schedule {
    /// A schedule of the program in force, or of the shadow [default: list them all]
    name: Option<String>,
    /// Save this CSV file as one change, or none of it. It has the schedule's columns, `from` and `until`
    #[arg(long, value_name = "FILE", requires = "name", group = "what")]
    from: Option<PathBuf>,
    /// The time zone of times that have no offset, as in America/Chicago, UTC or local
    #[arg(long, requires = "from", value_parser = zone)]
    zone: Option<TimeZone>,
    /// Which comes first in a date such as 1/9/2027
    #[arg(long, requires = "from", value_name = "ORDER")]
    dates: Option<Order>,
    /// How long each row lasts, as in 5m, if the file has no `until`
    #[arg(long, requires = "from", value_name = "TIME", value_parser = each)]
    each: Option<jiff::Span>,
    /// A column that changes the meaning of no row. Give it once for each
    #[arg(long, requires = "from", value_name = "COLUMN")]
    ignore: Vec<String>,
    /// End as soon as it is saved, without waiting for the gateways to have it
    #[arg(long, requires = "what", conflicts_with = "of")]
    no_wait: bool,
    /// Clear it without asking. With --from: save it even if gateways follow saves that the keepers have lost, which they then drop
    #[arg(long, short, requires = "what", conflicts_with = "of")]
    yes: bool,
    /// Withdraw all its rows
    #[arg(long, requires = "name", group = "what")]
    clear: bool,
    /// List the rows that are saved for this device
    #[arg(long, value_name = "DEVICE", requires = "name", group = "what")]
    of: Option<String>,
    #[command(flatten)]
    saving: Saving,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    DayFirst,
    MonthFirst,
}

#[derive(Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    outcome: &'a Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    schedule: Option<ScheduleInForce>,
}

/// It keeps its units, since a day need not have 24 hours.
fn each(text: &str) -> Result<jiff::Span, String> {
    span(text)?;
    text.parse().map_err(|_| "write it as 5m, 1h 30m or 1d".to_owned())
}

fn zone(name: &str) -> Result<TimeZone, &'static str> {
    let found = if name == "local" { TimeZone::try_system() } else { TimeZone::get(name) };
    found.map_err(|_| "this system knows no such time zone. Name one as in America/Chicago, or UTC")
}

/// It is drawn only on a terminal, and goes when it is dropped.
fn progress(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    let bar = ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(GLANCE);
    bar
}

impl Schedule {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (client, relation) = (self.saving.client()?, self.name.clone().unwrap_or_default());
        if let Some(path) = &self.from {
            return match self.read(&client, relation, path) {
                Ok((change, withdraws)) => self.save(&client, change, withdraws),
                Err(error) => self.saving.give_up(error),
            };
        }
        if self.clear {
            return match self.confirm_clearing(&client, &relation) {
                Ok(()) => self.save(&client, Change::ClearSchedule { relation }, true),
                Err(error) => self.saving.give_up(error),
            };
        }
        let mut all = client.schedules(self.most_named())?;
        all.schedules.retain(|it| self.name.as_ref().is_none_or(|name| *name == it.name));
        if self.name.is_some() && all.schedules.is_empty() {
            Declared::find(&programs(&client)?, &relation).map_err(as_error)?;
        }
        match &self.of {
            Some(device) => {
                let timetable = client.timetable(&relation, device)?;
                if timetable.rows.is_empty() && !self.saving.cluster.json {
                    bail!("{relation} has no rows for a device called {device}");
                }
                self.saving.cluster.print(&timetable, |Timetable { rows, .. }| align(rows.iter().map(cells)))?
            }
            None => self.saving.cluster.print(&all, |Schedules { schedules }| match schedules.is_empty() {
                true => vec!["No rows are saved".to_owned()],
                false => schedules.iter().flat_map(describe).collect(),
            })?,
        };
        Ok(ExitCode::SUCCESS)
    }

    /// Rows that are over hold nothing, but only the gateways' clocks can say so.
    fn confirm_clearing(&self, client: &Client, name: &str) -> anyhow::Result<()> {
        let saved = if self.yes { Vec::new() } else { client.schedules(0)?.schedules };
        let Some(it) = saved.iter().find(|it| it.name == name && it.rows > 0) else { return Ok(()) };
        let (rows, devices) = (counted(it.rows, "row"), counted(it.devices, "device"));
        let until = local_time(it.until_unix_s * 1_000);
        let doubt = format!("{name} has {rows} for {devices}, until {until}. None would hold its device any more.");
        ensure!(can_ask(), "{doubt}\nTo go ahead, repeat it with --yes.");
        remark(&doubt);
        ensure!(ask(), "It was not confirmed.");
        Ok(())
    }

    fn most_named(&self) -> usize {
        if self.saving.cluster.json { u32::MAX as usize } else { MOST_NAMED }
    }

    /// With whether it withdraws any span.
    fn read(&self, client: &Client, relation: String, path: &Path) -> anyhow::Result<(Change, bool)> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let programs = programs(client)?;
        let declared = Declared::find(&programs, &relation).map_err(as_error)?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let dates = self.dates.map(|order| match order {
            Order::DayFirst => Dates::DayFirst,
            Order::MonthFirst => Dates::MonthFirst,
        });
        let options = Options { zone: self.zone.clone(), dates, each: self.each, ignored: self.ignore.clone() };
        let bar = progress(file.metadata()?.len(), "Reading {wide_bar} {bytes}/{total_bytes}");
        let upload = Upload::read(&name, BufReader::with_capacity(1 << 20, bar.wrap_read(file)), declared, options);
        let (upload, ignored) = upload.map_err(as_error)?;
        bar.suspend(|| ignored.lines().for_each(remark));
        let withdraws = upload.0.iter().any(|it| it.timetable.each_row().any(|row| row.columns.is_empty()));
        let (text, unix_s) = (upload.pack(), Some(jiff::Timestamp::now().as_second()));
        Ok((
            Change::Schedule { relation, name, text, packed: true, beneath: false, unix_s, drops_lost: self.yes },
            withdraws,
        ))
    }

    fn save(&self, client: &Client, change: Change, withdraws: bool) -> anyhow::Result<ExitCode> {
        let (Saving { cluster, id, .. }, what) = (&self.saving, change.to_string());
        let spinner = progress(0, "Saving {spinner} {elapsed}");
        let outcome = client.submit(id.clone().unwrap_or_else(new_request_id), change, id.is_some());
        drop(spinner);
        let told =
            if cluster.json { Ok(true) } else { cluster.print(&(), |()| Vec::from_iter(tell(&outcome, &what, true))) };
        let followed = (matches!(outcome, Outcome::Saved { .. }) && !self.no_wait)
            .then(|| self.follow(client, withdraws))
            .transpose();
        let followed =
            followed.inspect_err(|why| remark(&format!("warning: which gateways have it is not known: {why}")));
        let shown = Shown { outcome: &outcome, schedule: followed.ok().flatten().flatten() };
        Ok(exit_code(&outcome, told.and(cluster.print(&shown, |it| it.schedule.iter().flat_map(describe).collect()))))
    }

    /// Waits for the gateways to have it. `None` if it has no rows, and they all know that.
    fn follow(&self, client: &Client, withdraws: bool) -> anyhow::Result<Option<ScheduleInForce>> {
        let look = |most| {
            let found = client.schedules(most)?.schedules.into_iter().find(|it| Some(&it.name) == self.name.as_ref());
            anyhow::Ok(found.map(|it| if withdraws { it } else { of_those_with_rows(it) }))
        };
        let (bar, mut progressed) = (progress(0, "In force {wide_bar} {pos}/{len} devices"), Instant::now());
        loop {
            let asked = Instant::now();
            let Some(schedule) = look(0)? else { return Ok(None) };
            if schedule.awaited == 0 {
                return Ok(Some(schedule));
            } else if schedule.confirmed as u64 > bar.position() {
                bar.set_length((schedule.confirmed + schedule.awaited) as u64);
                bar.set_position(schedule.confirmed as u64);
                progressed = Instant::now();
            } else if progressed.elapsed() > STALLED {
                return look(self.most_named());
            }
            std::thread::sleep(GLANCE.max(asked.elapsed()));
        }
    }
}

/// A save that withdraws nothing is no concern of the others.
fn of_those_with_rows(all: ScheduleInForce) -> ScheduleInForce {
    let [(awaited, ids), _] = all.awaited_apart();
    ScheduleInForce { awaited, without_rows: 0, unconfirmed: ids.to_vec(), ..all }
}

/// Those in force, and then the shadows.
fn programs(client: &Client) -> anyhow::Result<Vec<Program>> {
    let (in_force, shadows): (Vec<_>, Vec<_>) =
        client.programs()?.programs.into_values().map(|it| (it.in_force, it.shadow)).unzip();
    Ok(in_force.into_iter().chain(shadows).filter_map(|text| text?.checked().ok()).collect())
}

fn as_error(rendered: String) -> anyhow::Error {
    anyhow!("{}", rendered.trim_end().trim_start_matches("error: "))
}

fn cells(ListedRow { from_unix_s, until_unix_s, values }: &ListedRow) -> Vec<String> {
    let span = format!("{} until {}", local_time(from_unix_s * 1_000), local_time(until_unix_s * 1_000));
    [span].into_iter().chain(values.iter().map(|(column, value)| format!("{column}={value}"))).collect()
}

fn describe(it: &ScheduleInForce) -> Vec<String> {
    let ScheduleInForce { name, table, revision, devices, confirmed, .. } = it;
    let [from, until] = [it.from_unix_s, it.until_unix_s].map(|time| local_time(time * 1_000));
    let (rows, all) = (counted(it.rows, "row"), counted(*devices, "device"));
    let [lacking @ (awaited, _), silent] = it.awaited_apart();
    let named = |(count, ids): (usize, &[String])| {
        let rest = (count > ids.len()).then(|| format!("  and {} more, which --json lists", count - ids.len()));
        Vec::from_iter(ids.iter().map(|id| format!("  {table}/{id}")).chain(rest))
    };
    let mut lines = match devices {
        0 => vec![format!("{name} has no rows")],
        _ => vec![
            format!("{name}: {rows} for {all}, from {from} until {until}, as of revision {revision}"),
            format!(
                "The gateways of {confirmed} of {all} have it{}",
                if awaited > 0 { ". Those of these do NOT:" } else { "" }
            ),
        ],
    };
    lines.extend(named(lacking));
    let idle = devices.saturating_sub(confirmed + awaited);
    lines.extend(
        (idle > 0).then(|| format!("The other {idle} have left the grid, or the program gives their gateways no work")),
    );
    if it.without_rows > 0 {
        lines.push(
            "These have no rows, and their gateways are silent. Any that were withdrawn may still be followed:".into(),
        );
        lines.extend(named(silent));
    }
    lines
}
