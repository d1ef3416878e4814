//! The plant's end of the steering pipes.

use std::fs::File;
use std::io::{BufWriter, Write, stdin, stdout};
use std::path::Path;
use std::sync::mpsc::{SyncSender, channel, sync_channel};

use anyhow::{Context, Result};
use poletop_record::PlantRecord;
use poletop_scenario::Scenario;
use poletop_trust::Credentials;
use serde::de::DeserializeOwned;

use super::protocol::write_line;
use super::{Notice, Server, Setup};
use crate::Plant;

/// Progress that nobody reads is dropped beyond this.
const MAX_UNREAD_NOTICES: usize = 16;

/// Serves one shard as its standard input says. Returns whether all went well: if not, the runner has been told why.
pub fn serve_steered() -> bool {
    let (notices, unsent) = sync_channel(MAX_UNREAD_NOTICES);
    let writer = std::thread::spawn(move || unsent.iter().try_for_each(|notice| write_line(&mut stdout(), &notice)));
    let outcome = serve(&notices);
    if let Err(error) = &outcome {
        // If the runner has gone, there is nobody to tell.
        let _ = notices.send(Notice::Failed(format!("{error:#}")));
    }
    drop(notices);
    let _ = writer.join();
    outcome.is_ok()
}

fn serve(notices: &SyncSender<Notice>) -> Result<()> {
    let Some(setup) = read_line::<Setup>()? else { return Ok(()) };
    let server = Server::bind(build(&setup)?, &Credentials::load(&setup.credentials)?, &setup.listen)?;
    notices.send(Notice::Ready(server.addresses().clone()))?;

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

fn build(setup: &Setup) -> Result<Plant> {
    let mut scenario = Scenario::load(&setup.scenario)?;
    scenario.seed = setup.seed.unwrap_or(scenario.seed);
    let plant = Plant::shard(&scenario, |area| setup.listen.contains_key(area))?;
    Ok(if setup.record.is_some() { plant } else { plant.without_record() })
}

fn read_line<T: DeserializeOwned>() -> Result<Option<T>> {
    let parse = |line: String| serde_json::from_str(&line).with_context(|| format!("cannot understand `{line:.200}`"));
    stdin().lines().next().transpose()?.map(parse).transpose()
}

fn save(record: &PlantRecord, path: &Path) -> Result<()> {
    Ok(postcard::to_io(record, BufWriter::new(File::create(path)?))?.flush()?)
}
