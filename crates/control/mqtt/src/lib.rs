//! Takes meters' readings from an MQTT broker, and hands them to the gateways of this machine through their sockets.
//!
//! It decides nothing and writes nothing. A reading is dated by its own timestamp and never by its arrival, and its gateway judges
//! whether that is fresh. `docs/mqtt.md` describes it for users.

mod broker;
mod clock;
mod feed;
mod link;
mod mapping;
mod meters;
mod refusals;
#[cfg(test)]
mod tests;
mod topic;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use poletop_edge::command::configs_under;
use poletop_edge::gateway;
use poletop_language::Grid;
use rumqttc::Publish;
use serde::Deserialize;

use crate::broker::{Broker, BrokerConfig, Heard};
use crate::clock::Clock;
use crate::feed::Feed;
use crate::mapping::InputConfig;
use crate::meters::{Message, Meters};
use crate::refusals::{Refusal, Refusals};

/// Paths are relative to the file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    grid: PathBuf,
    /// A gateway's folder, or one that holds several.
    gateways: PathBuf,
    /// As in `gateway.toml`.
    trust_clock: Option<bool>,
    broker: BrokerConfig,
    #[serde(rename = "input")]
    inputs: Vec<InputConfig>,
}

pub struct Driver {
    broker: Broker,
    clock: Clock,
    meters: Meters,
    /// One for each of the meters' gateways, in their order.
    feeds: Vec<Feed>,
}

impl Driver {
    /// Finds every mistake that can be found without a connection.
    pub fn load(file: &Path) -> Result<Driver> {
        let folder = file.parent().unwrap_or(Path::new(""));
        let config: Config = toml::from_str(&std::fs::read_to_string(file)?)?;
        let (grid, place) = (Grid::load(&folder.join(&config.grid))?, folder.join(&config.gateways));
        let named = |file: PathBuf| {
            let credentials = gateway::Config::read(&file)?.load_credentials(file.parent().unwrap_or(&place))?;
            Ok((credentials.identity().name.clone(), file))
        };
        let files = configs_under(&place, 3).into_iter().map(named).collect::<Result<BTreeMap<_, _>>>()?;
        ensure!(!files.is_empty(), "there is no gateway.toml under {}", place.display());
        let meters = Meters::new(config.inputs, &grid, |gateway| files.contains_key(gateway), poletop_drivers::now())?;
        let feeds = meters.gateways().map(|name| Feed::new(name, &files[name])).collect::<Result<_>>()?;
        let broker = Broker::new(config.broker, folder, meters.filters()).context("in [broker]")?;
        Ok(Driver { broker, clock: Clock::new(config.trust_clock)?, meters, feeds })
    }

    /// A line for each input, which says how many devices it is for.
    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.meters.describe()
    }

    /// Subscribes once, and leaves.
    pub fn check(mut self) -> Result<()> {
        self.clock.read().context(Refusal::NoClock)?;
        self.broker.add_to_its_id("-check");
        runtime()?.block_on(async {
            loop {
                match self.broker.next().await? {
                    Heard::Subscribed => return Ok(()),
                    Heard::Refused(why) => bail!(why),
                    _ => {}
                }
            }
        })
    }

    /// Runs for good. With `show` it tells no gateway, and gives that a line for each reading and each refusal.
    pub fn run(self, show: Option<&dyn Fn(String)>) -> Result<()> {
        let Driver { mut broker, mut clock, meters, feeds } = self;
        let (meters, feeds) = (Rc::new(RefCell::new(meters)), Vec::from_iter(feeds.into_iter().map(Rc::new)));
        let (tasks, refusals) = (tokio::task::LocalSet::new(), Rc::new(RefCell::new(Refusals::default())));
        if show.is_none() {
            for (index, feed) in feeds.iter().enumerate() {
                tasks.spawn_local(feed.clone().run(index, meters.clone()));
            }
            tasks.spawn_local(sum_up(refusals.clone(), meters.clone(), feeds.clone()));
        } else {
            broker.add_to_its_id("-print");
        }
        tasks.block_on(&runtime()?, async {
            loop {
                let message = broker.next_message().await;
                let (meters, refusals) = (&mut *meters.borrow_mut(), &mut *refusals.borrow_mut());
                let (topic, outcomes) = match &message {
                    Ok(Publish { topic, payload, retain, .. }) => {
                        (topic, meters.take(Message { topic, payload, is_retained: *retain }, clock.read()))
                    }
                    Err((topic, length)) => (topic, vec![Err(Refusal::TooLong(*length))]),
                };
                for outcome in outcomes {
                    match (outcome, show) {
                        (Ok(sensor), Some(show)) => show(meters.show(sensor, poletop_drivers::now())),
                        (Err(refusal), Some(show)) => show(format!("{topic:?} is ignored: {refusal}")),
                        (Ok(sensor), None) => {
                            refusals.note_reading();
                            feeds[meters.gateway_of(sensor)].wake();
                        }
                        (Err(refusal), None) => refusals.note(topic, &refusal),
                    }
                }
            }
        })
    }
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

async fn sum_up(refusals: Rc<RefCell<Refusals>>, meters: Rc<RefCell<Meters>>, feeds: Vec<Rc<Feed>>) {
    loop {
        tokio::time::sleep(Duration::from_secs(60)).await;
        let (never_heard, gateways_down) =
            (meters.borrow().never_heard(), feeds.iter().filter(|it| !it.is_up()).count());
        let (readings, ignored) = refusals.take().counts();
        tracing::info!(readings, ignored, never_heard, gateways_down, "in the last minute");
    }
}
