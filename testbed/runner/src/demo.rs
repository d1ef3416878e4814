//! The console of a live run, with buttons that act on the simulated world.

use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use poletop_console::{Console, DemoButton};
use poletop_historian::Historian;
use poletop_operator::Client;
use poletop_plant::process::Command;
use poletop_scenario::{Disk, Event, Fault, Happening, Quantity, Timeline, Who};

use crate::cluster::Cluster;
use crate::plant::Plant;
use crate::progress::Display;

const MOST_WAITING: usize = 16;
/// Up to this many controllers, history and alarms run quicker than usual, so that a visitor soon sees some.
const SMALL_GRID: usize = 50;
const DEAD_FOR: Duration = Duration::from_secs(20);

pub struct Demo {
    _console: Console,
    _historian: Historian,
    pressed: Receiver<DemoButton>,
}

impl Demo {
    pub fn start(options: poletop_console::Options, cluster: &Cluster, display: &Display) -> Result<Demo> {
        let (press, pressed) = sync_channel(MOST_WAITING);
        let mut pace = poletop_historian::Options::new(cluster.history(), ([127, 0, 0, 1], 0).into());
        if cluster.roster.0.len() <= SMALL_GRID {
            (pace.period_s, pace.look_every) = (10, Duration::from_secs(3));
        }
        let historian = Historian::start(pace, cluster.profile()?)?;
        cluster.name_historian(&historian.address().to_string())?;
        let console = Console::start(Client::new(cluster.profile()?), options, Some(press), display.voice());
        Ok(Demo { _console: console.context("cannot start the console")?, _historian: historian, pressed })
    }

    /// `elapsed` is from second 0.
    pub fn follow_buttons(&self, elapsed: Duration, plant: &mut Plant, timeline: &mut Timeline) -> Result<()> {
        let sun = |to, over_s| Command::Ramp { quantity: Quantity::Sun, feeders: None, to, over_s };
        for button in self.pressed.try_iter() {
            match button {
                DemoButton::Sun => plant.send(&sun(1.0, 0.0))?,
                DemoButton::Clouds => plant.send(&sun(0.3, 2.0))?,
                DemoButton::Kill { controller } => {
                    let (who, fault) = (Who::Named(vec![controller]), Fault::Kill { disk: Disk::Keep });
                    let happening = Happening::Fault { who, fault, lasting: Some(DEAD_FOR) };
                    timeline.add(Event { at: elapsed, happening });
                }
            }
        }
        Ok(())
    }
}
