use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::eprintln;
use anyhow::{Context, anyhow, bail};
use poletop_operator::api::{History, Record};
use poletop_operator::{Backup, Change, Client, HISTORY_RECORDS, Outcome, new_request_id, printable};

use crate::cluster::local_time;
use crate::saving::{Consent, Saving, sign_again};

/// Of the records that go with the restore itself, as JSON. Older ones follow it.
const ARCHIVE_BYTES: usize = 8 << 20;
/// Of the rows of schedules that go with them. In the request they take twice as much.
const SCHEDULE_BYTES: usize = 8 << 20;
const MOST_LISTED: usize = 20;

#[derive(clap::Args)]
pub struct Restore {
    /// A file from `poletop backup`
    file: PathBuf,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    saving: Saving,
}

impl Restore {
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        let client = self.saving.client()?;
        let mut backup = match read(&self.file, &client.cluster()) {
            Ok(backup) => backup,
            Err(error) => return self.saving.give_up(error),
        };
        let oldest = backup.split_off_oldest_records(ARCHIVE_BYTES);
        let name = self.file.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let later = match backup.has_schedules().then(|| client.history(None)).transpose() {
            Ok(Some(history)) => {
                backup.take_later_rows(SCHEDULE_BYTES, &history.records).map_err(|why| anyhow!("{name} {why}"))?
            }
            Ok(None) => Default::default(),
            Err(error) => return self.saving.give_up(error.into()),
        };
        for record in &later.overlaid {
            let (revision, what) = (record.revision, printable(&record.what));
            eprintln!(
                "warning: the backup's rows replace any that overlap them. Afterwards, repeat revision {revision}: {what}"
            );
        }
        let change = Change::Restore { name, text: backup.to_text(), leave: Default::default(), based_on: None };
        let change = self.saving.confirm(change, self.consent, || undone(&client, &backup))?;
        let (revision, taken) = (backup.revision, local_time(backup.unix_s as i64 * 1_000));
        let code = self.saving.save_and_show(
            change,
            |_| Some(Restored { restored: revision }),
            |_| {
                vec![format!("Restored the program, the grid model and the facts of revision {revision}, from {taken}")]
            },
        )?;
        for (id, change) in later.saves.into_iter().filter(|_| code == ExitCode::SUCCESS) {
            if let Outcome::Refused { reason } | Outcome::Unknown { reason, .. } =
                client.change_as(format!("{id}-{}", new_request_id()), change)
            {
                bail!("the later rows of the backup's schedules are not restored. Repeat the restore\n{reason}");
            }
        }
        if code != ExitCode::SUCCESS {
            return Ok(code);
        }
        let code = sign_again(&client, code);
        client
            .restore_records(oldest)
            .context("the oldest records of the history are not restored. Repeat the restore")?;
        Ok(code)
    }
}

#[derive(serde::Serialize)]
struct Restored {
    restored: u64,
}

fn read(path: &Path, cluster: &str) -> anyhow::Result<Backup> {
    let backup = Backup::parse(&super::backup::read(path)?);
    backup.and_then(|it| it.check_cluster(cluster).map(|()| it)).map_err(|why| anyhow!("{} {why}", path.display()))
}

/// Back to a record that is not wanted, or to its beginning.
fn history_while(client: &Client, is_wanted: impl Fn(&Record) -> bool) -> Result<History, poletop_operator::Error> {
    let mut history = client.history(Some(HISTORY_RECORDS))?;
    while let Some(first) = history.records.first().filter(|it| is_wanted(it)) {
        let earlier = client.history_before(first.revision, Some(history.records.len()))?.records;
        if earlier.is_empty() {
            break;
        }
        history.records.splice(..0, earlier);
    }
    Ok(history)
}

/// Why it must be confirmed: changes were saved after the backup, whether or not the keepers still have them. With the last
/// revision that the operator knows of once they have been told that.
fn undone(client: &Client, backup: &Backup) -> (Option<String>, Option<u64>) {
    // Keepers that began again with empty disks use the backup's revisions for later changes.
    let is_later = |it: &Record| it.revision > backup.revision || it.unix_s > backup.unix_s;
    let history = match history_while(client, is_later) {
        Ok(history) => history,
        Err(error) => return (Some(format!("What it would undo is not known: {error}")), None),
    };
    let later = history.records.iter().filter(|it| is_later(it));
    let later = Vec::from_iter(later.filter(|record| record.is_undone_by_a_restore() || record.is_of_a_loss()));
    let mut lines = Vec::new();
    if later.iter().any(|record| !record.is_of_a_loss()) {
        let skipped = later.len().saturating_sub(MOST_LISTED);
        lines.push("It undoes what these changes did to the program, the grid model and the facts:".to_owned());
        lines.extend(
            (skipped > 0).then(|| format!("  ... {skipped} earlier ones, which `poletop history` lists, and then:")),
        );
        lines.extend(
            later[skipped..].iter().map(|it| printable(&format!("  {}  {}  {}", it.revision, it.operator, it.what))),
        );
    }
    if let Some(seen) = history.lost_up_to.filter(|&seen| seen > backup.revision) {
        lines.push(format!(
            "The backup ends at revision {}, and the controllers run later changes, up to revision {seen} or more. The \
             keepers have lost those, and cannot list them. It undoes them all, and so lifts any tag or limit among them.",
            backup.revision
        ));
    }
    match lines.is_empty() {
        true => (None, Some(backup.revision)),
        false => (Some(lines.join("\n")), history.lost_up_to.max(Some(history.revision))),
    }
}
