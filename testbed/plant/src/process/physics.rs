//! OpenDSS in the place of the plant's own physics, as `docs/opendss.md` describes.
//!
//! The Python process is a client of the drivers' JSON socket. It is sent what the gateways write, and it sends back
//! the true state of the feeder. Sensors, gateways, links, episodes and the record stay in the [`Plant`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Seek};
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use poletop_drivers::{DriverConfig, Drivers, Event};
use poletop_scenario::{PlantEvent, Quantity, Roster, Scenario, cells};
use serde_json::{Value, json};

use crate::Plant;
use crate::opendss::Cache;

const SOCKET: &str = "equipment.sock";
/// A solution is due every 50 ms. Any wait beyond twice that counts as the plant's lag.
const SOLUTION_LIFE: Duration = Duration::from_millis(100);

pub struct Physics {
    drivers: Drivers,
    python: Child,
    /// Its standard error, where it leaves the reason for ending.
    errors: File,
    /// When the last solution came.
    solved: Option<Instant>,
}

impl Physics {
    /// Returns once the model is loaded, and the plant has its first solution.
    pub fn start(plant: &mut Plant, scenario: &Scenario, model: &Path) -> Result<Physics> {
        plant.detach_physics(Roster::of(&scenario.grid).0.iter().map(|member| member.name.as_str()))?;
        // The folder goes once Python has connected, so that even a plant that is killed leaves nothing behind.
        let folder = tempfile::tempdir()?;
        let (mut briefing, errors) = (tempfile::tempfile()?, tempfile::tempfile()?);
        serde_json::to_writer(&briefing, &brief(scenario, model, &folder.path().join(SOCKET))?)?;
        briefing.rewind()?;
        let config = DriverConfig { socket: Some(SOCKET.into()), ..DriverConfig::default() };
        // The server looks for news at every tick, and so needs no waking.
        let drivers = Drivers::start(&config, folder.path(), folder.path(), || {})?;
        let mut command = Cache::usual()?.equipment()?;
        let python = command.stdin(briefing).stdout(Stdio::null()).stderr(errors.try_clone()?).spawn()?;
        let mut physics = Physics { drivers, python, errors, solved: None };
        while physics.solved.is_none() {
            std::thread::sleep(Duration::from_millis(10));
            physics.exchange(plant)?;
        }
        Ok(physics)
    }

    /// Passes on the plant's writes, and gives it the latest solution. Returns how overdue the next one is.
    pub fn exchange(&mut self, plant: &mut Plant) -> Result<Duration> {
        plant.take_writes().into_iter().for_each(|write| self.drivers.write(write));
        let events = std::iter::from_fn(|| self.drivers.poll_event());
        let solutions = events.filter_map(|event| if let Event::Samples(all) = event { Some(all) } else { None });
        if let Some(solution) = solutions.last() {
            solution.iter().for_each(|sample| plant.handle_truth(sample));
            self.solved = Some(Instant::now());
        }
        let overdue = self.solved.map_or(Duration::MAX, |solved| solved.elapsed().saturating_sub(SOLUTION_LIFE));
        if !overdue.is_zero()
            && let Some(status) = self.python.try_wait()?
        {
            let mut said = String::new();
            self.errors.rewind()?;
            self.errors.read_to_string(&mut said)?;
            bail!("OpenDSS has ended ({status}): {}", said.trim());
        }
        Ok(overdue)
    }
}

impl Drop for Physics {
    fn drop(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.python.kill();
        let _ = self.python.wait();
    }
}

/// What Python needs in order to load the model. Like the plant, it has the equipment of every grid in the scenario.
fn brief(scenario: &Scenario, model: &Path, socket: &Path) -> Result<Value> {
    let rows = |table: &str| {
        let sheets = scenario.deployments().into_iter().filter_map(|(_, grid)| grid.sheets.get(table));
        let rows = sheets.flat_map(|sheet| (0..sheet.row_count()).map(|row| sheet.header().zip(sheet.row(row))));
        let mut seen = BTreeSet::new();
        rows.map(BTreeMap::from_iter).filter(|row| seen.insert(row["id"])).collect::<Vec<_>>()
    };
    let feeders = cells(&scenario.grid, "feeder", ["id", "source_pu"]);
    let [feeder, source_pu] = feeders.first().context("the grid has no feeder")?;
    let source_pu: f64 = source_pu.trim().parse()?;

    // Regulators settle for the weather of second 0, which includes the steps at that moment.
    let mut weather = json!({ "sun": scenario.sun, "load": 1.0, "source": source_pu });
    for (at, event) in scenario.plant_events() {
        if let PlantEvent::Ramp { quantity, to, over, .. } = event
            && (at + *over).is_zero()
        {
            weather[match quantity {
                Quantity::Sun => "sun",
                Quantity::Load => "load",
                Quantity::Source => "source",
            }] = json!(to);
        }
    }
    let devices = &scenario.devices;
    Ok(json!({
        "model": model,
        "socket": socket,
        "feeder": feeder,
        "source_pu": source_pu,
        "weather": weather,
        "buses": rows("bus").iter().map(|row| row["id"]).collect::<Vec<_>>(),
        "inverters": rows("inverter"),
        "devices": {
            "response_s": devices.response_s,
            "delay_s": devices.delay_s,
            "kva_per_kw": devices.kva_per_kw,
            "curves": devices.curves,
        },
    }))
}
