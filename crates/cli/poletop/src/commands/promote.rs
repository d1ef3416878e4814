use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use poletop_operator::api::Record;
use poletop_operator::{Change, HISTORY_RECORDS};
use poletop_plan::ProgramName;

use crate::guard::HEADING;
use crate::saving::{Consent, Saving};

#[derive(clap::Args)]
pub struct Promote {
    /// The program that you reviewed: its file, or the fingerprint that `poletop shadow` shows. It is refused if the
    /// shadow is another by now [default: the last shadow that you stored yourself]
    #[arg(value_name = "PROGRAM")]
    reviewed: Option<String>,
    /// The last shadow that you stored yourself of this program
    #[arg(long, value_name = "NAME", conflicts_with = "reviewed")]
    program: Option<ProgramName>,
    // Off by default, as for `deploy`, which says why.
    /// Go ahead even if the boards that controller.csv declares cannot keep the promises with this plan
    #[arg(long, help_heading = HEADING)]
    insist: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    saving: Saving,
}

impl Promote {
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        let fingerprint = match &self.reviewed {
            Some(word) if word.len() == 32 && word.bytes().all(|digit| digit.is_ascii_hexdigit()) => {
                word.to_lowercase()
            }
            Some(file) => super::deploy::read(Path::new(file))?.fingerprint(),
            None => match self.own_last_shadow() {
                Ok(fingerprint) => fingerprint,
                Err(error) => return self.saving.give_up(error),
            },
        };
        let change = Change::promote(fingerprint).insisting(self.insist);
        let change = self.saving.guard(change, self.consent)?;
        self.saving.save(change)
    }

    /// Taking whichever shadow is there now would let the role `operate` choose what an administrator deploys.
    fn own_last_shadow(&self) -> anyhow::Result<String> {
        let client = self.saving.client()?;
        let mut records = client.history(Some(HISTORY_RECORDS))?.records;
        // A request that is repeated means what it did when it was saved.
        let saved_at =
            records.iter().position(|record| self.saving.id.is_some() && record.request_id() == self.saving.id);
        records.truncate(saved_at.unwrap_or(usize::MAX));
        let own = records.iter().rev().filter(|record| record.operator == client.identity().name);
        let is_of_it = |record: &&Record| self.program.as_ref().is_none_or(|name| record.is_of(name));
        own.filter(is_of_it).find_map(|record| Change::shadow_stored_by(&record.statement)).context(
            "you have stored no shadow program lately, so name the one that you reviewed: `poletop promote FILE`, or \
             the command that `poletop shadow` ends with",
        )
    }
}
