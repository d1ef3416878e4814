//! The plant's end of the steering pipes.

use std::fs::File;
use std::io::{BufWriter, Write, stdin, stdout};
use std::path::Path;
use std::sync::mpsc::{SyncSender, channel, sync_channel};

use anyhow::{Context, Result, bail};
use poletop_record::PlantRecord;
use poletop_scenario::Scenario;
use serde::de::DeserializeOwned;

use super::protocol::write_line;
use super::{Notice, Server, Setup};
use crate::Plant;

/// Progress that nobody reads is dropped beyond this.
const MAX_UNREAD_NOTICES: usize = 16;

/// Serves one shard as its standard input says. Returns whether all went well: if not, the runner has been told why.
///
/// `equip` starts the plant's gateways.
pub fn serve_steered(equip: impl FnOnce(&mut Plant, &Scenario, &Setup) -> Result<()>) -> bool {
    let (notices, unsent) = sync_channel(MAX_UNREAD_NOTICES);
    let writer = std::thread::spawn(move || unsent.iter().try_for_each(|notice| write_line(&mut stdout(), &notice)));
    let outcome = serve(&notices, equip);
    if let Err(error) = &outcome {
        // If the runner has gone, there is nobody to tell.
        let _ = notices.send(Notice::Failed(format!("{error:#}")));
    }
    drop(notices);
    let _ = writer.join();
    outcome.is_ok()
}

fn serve(notices: &SyncSender<Notice>, equip: impl FnOnce(&mut Plant, &Scenario, &Setup) -> Result<()>) -> Result<()> {
    let Some(setup) = read_line::<Setup>()? else { return Ok(()) };
    let (mut plant, scenario) = build(&setup)?;
    equip(&mut plant, &scenario, &setup)?;
    let server = Server::bind(plant, &scenario, setup.host, &setup.controllers)?;
    notices.send(Notice::Ready(server.addresses()?))?;

    let (sender, commands) = channel();
    let reader = std::thread::spawn(move || -> Result<()> {
        while let Some(command) = read_line()? {
            sender.send(command)?;
        }
        Ok(())
    });
    let Some(record) = server.run(&commands, |_, progress| drop(notices.try_send(Notice::Progress(progress))))? else {
        return reader.join().expect("reading commands does not panic");
    };
    if let Some(path) = &setup.record {
        save(&record, path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(notices.send(Notice::Stopped)?)
}

fn build(setup: &Setup) -> Result<(Plant, Scenario)> {
    let mut scenario = Scenario::load(&setup.scenario)?;
    scenario.seed = setup.seed.unwrap_or(scenario.seed);
    setup.feeders.iter().for_each(|feeders| scenario.keep_feeders(feeders));
    let plant = Plant::shard(&scenario, |area| setup.areas.iter().any(|served| served == area))?;
    if let Some(unknown) = setup.areas.iter().find(|area| plant.areas().all(|known| known != *area)) {
        bail!("no controller of this grid is in the area `{unknown}`");
    }
    Ok((if setup.record.is_some() { plant } else { plant.without_record() }, scenario))
}

fn read_line<T: DeserializeOwned>() -> Result<Option<T>> {
    let parse = |line: String| serde_json::from_str(&line).with_context(|| format!("cannot understand `{line:.200}`"));
    stdin().lines().next().transpose()?.map(parse).transpose()
}

fn save(record: &PlantRecord, path: &Path) -> Result<()> {
    Ok(postcard::to_io(record, BufWriter::new(File::create(path)?))?.flush()?)
}
