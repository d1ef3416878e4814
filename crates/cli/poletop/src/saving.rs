//! What the commands that change something share: sending the change, and saying what became of it.

use std::io::Write;
use std::process::ExitCode;

use anstream::eprintln;
use anyhow::bail;
use poletop_inspect::api::Preview;
use poletop_language::leave::ALL_OTHERS;
use poletop_language::{NamedRow, counted};
use poletop_operator::{Change, Client, Outcome, age_of, printable};
use serde::Serialize;

use crate::cluster::Cluster;
use crate::first_tries;
use crate::guard::{Guard, HEADING, Review};

/// Apart from 1, which is a refusal, and 2, which is a mistake on the command line.
const UNKNOWN: u8 = 3;
/// It is saved, but some device that it is for has not confirmed it, or an override covers none.
pub const UNCONFIRMED: u8 = 4;

#[derive(clap::Args)]
pub struct Saving {
    #[command(flatten)]
    pub cluster: Cluster,
    /// Send it under this request id. The keepers apply one id once, so this is how to repeat an unknown outcome
    #[arg(long, value_name = "ID")]
    pub id: Option<String>,
    #[arg(skip)]
    review: Review,
}

#[derive(clap::Args)]
pub struct FactRow {
    /// A fact of the program in force
    #[arg(value_name = "FACT")]
    relation: String,
    /// As in feeder=f1
    #[arg(value_name = "COLUMN=VALUE", value_parser = cell)]
    cells: Vec<(String, String)>,
}

/// For the commands that put another program in force.
#[derive(clap::Args)]
#[command(next_help_heading = HEADING)]
pub struct Consent {
    /// Go ahead without asking, even if its effect on the setpoints is large or cannot be worked out
    #[arg(long, short)]
    pub yes: bool,
    /// With --yes: a fact, schedule or override that operators have saved, and that this may leave without effect
    #[arg(long, value_name = "NAME", requires = "yes", value_parser = one_name)]
    shelve: Vec<String>,
    /// What becomes of an output that this drops: a number or a column of its devices' table to hold it at, or
    /// `unwritten` to let it stay at its fail-safe. `unwritten` also accepts an output that some driver cannot write
    #[arg(long, value_name = "OUTPUT=VALUE", value_parser = output_and_value)]
    leave: Vec<(String, String)>,
    /// The revision that this was made from. It is refused if a program or a grid model has been deployed since
    /// [default: the one that its preview shows]
    #[arg(long, value_name = "REVISION")]
    based_on: Option<u64>,
}

fn one_name(text: &str) -> Result<String, &'static str> {
    if text == ALL_OTHERS { Err("give --shelve once for each name") } else { Ok(text.to_owned()) }
}

fn output_and_value(text: &str) -> Result<(String, String), &'static str> {
    cell(text).map_err(|_| "give the output and its value, as in limit=rated_kw")
}

#[derive(Serialize)]
struct Shown<'a, T> {
    #[serde(flatten)]
    outcome: &'a Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    effect: Option<T>,
    #[serde(skip_serializing_if = "Option::is_none")]
    preview: Option<Preview>,
}

impl Consent {
    fn to(&self, change: Change) -> anyhow::Result<Change> {
        let change = change.leaving(by_name(self.leave.clone())?).based_on(self.based_on);
        Ok(if self.yes { change.shelving_all_but_other_orders(&self.shelve) } else { change })
    }
}

impl Saving {
    pub fn client(&self) -> anyhow::Result<Client> {
        self.cluster.client()
    }

    /// Nothing was sent. But under a given id it may have been before, so that is no refusal.
    pub fn give_up(self, error: anyhow::Error) -> anyhow::Result<ExitCode> {
        let Some(id) = self.id else { return Err(error) };
        eprintln!("Unknown: this may yet take effect. To find out, repeat it with --id {id}\n{error:#}");
        Ok(ExitCode::from(UNKNOWN))
    }

    /// Shows what a deploy, a rollback or a promotion would do, and asks if that is much. Gives the change to save.
    /// If it is not confirmed, saving it will send nothing, and will say why.
    pub fn guard(&mut self, change: Change, consent: Consent) -> anyhow::Result<Change> {
        let (change, client) = (consent.to(change)?, self.client()?);
        let guard = Guard {
            client: &client,
            id: self.id.as_deref(),
            yes: consent.yes,
            shelve: &consent.shelve,
            is_quiet: self.cluster.json,
        };
        self.review = guard.review(&change);
        Ok(self.review.bind(change, consent.based_on, consent.yes))
    }

    /// For a change that has no preview. It asks if `look` gives a reason to, and binds the change to the revision that
    /// `look` gives, since a question may stand for hours.
    pub fn confirm(
        &mut self,
        change: Change,
        consent: Consent,
        look: impl FnOnce() -> (Option<String>, Option<u64>),
    ) -> anyhow::Result<Change> {
        let (change, client) = (consent.to(change)?, self.client()?);
        let guard = Guard {
            client: &client,
            id: self.id.as_deref(),
            yes: consent.yes,
            shelve: &consent.shelve,
            is_quiet: self.cluster.json,
        };
        let mut shown = None;
        self.review = guard.confirm(|| {
            let (doubt, revision) = look();
            shown = revision.filter(|_| !consent.yes);
            doubt
        });
        Ok(change.based_on(consent.based_on.or(shown)))
    }

    pub fn save(self, change: Change) -> anyhow::Result<ExitCode> {
        self.save_and_show(change, |_| None::<()>, |()| Vec::new())
    }

    /// For a change that may shut out the signer of earlier revocations. It goes on to those even after a refusal, so that a
    /// command which was cut short can be repeated.
    pub fn save_and_sign_again(self, change: Change) -> anyhow::Result<ExitCode> {
        let client = self.client()?;
        let code = self.save(change)?;
        let was_cut_short = || client.status().is_ok_and(|status| !status.to_sign_again.is_empty());
        if code == ExitCode::SUCCESS || code == ExitCode::FAILURE && was_cut_short() {
            return Ok(sign_again(&client, code));
        }
        Ok(code)
    }

    /// Once it is saved, also prints what `look` finds. In JSON that is the outcome's `effect`.
    pub fn save_and_show<T: Serialize>(
        self,
        change: Change,
        look: impl FnOnce(&Client) -> Option<T>,
        lines: impl Fn(&T) -> Vec<String>,
    ) -> anyhow::Result<ExitCode> {
        let (client, what) = (self.cluster.client()?, change.to_string());
        let has_a_revision = !change.is_of_an_override();
        let Review { preview, objection, .. } = self.review;
        let outcome = match (self.id, objection) {
            (Some(id), None) if matches!(change, Change::Lift { .. }) && age_of(&id).is_none() => {
                let age = first_tries::age_of(&client.id_of_override(&id, &change))?;
                client.submit_aged(id, change, true, age)
            }
            (Some(id), None) => client.change_as(id, change),
            (None, None) => client.change(change),
            // Under a given id it may have been sent before, and may yet be saved.
            (Some(id), Some(reason)) => Outcome::Unknown { id, reason },
            (None, Some(reason)) => Outcome::Refused { reason },
        };
        let effect = matches!(outcome, Outcome::Saved { .. }).then(|| look(&client)).flatten();
        let printed =
            self.cluster.print(&Shown { outcome: &outcome, effect, preview }, |Shown { outcome, effect, .. }| {
                tell(outcome, &what, has_a_revision).into_iter().chain(effect.iter().flat_map(lines)).collect()
            });
        Ok(exit_code(&outcome, printed))
    }
}

/// `code` is what became of the change before. The command succeeds only if this does too.
pub fn sign_again(client: &Client, code: ExitCode) -> ExitCode {
    match client.sign_revocations_again() {
        Ok(0) => {}
        Ok(count) => remark(&format!("Signed {} again, whose signer no longer counts", counted(count, "revocation"))),
        Err(error) if code == ExitCode::SUCCESS => {
            remark("Unknown: earlier revocations may have yet to be signed again. Repeat this command to do that");
            error.to_string().lines().for_each(|line| remark(&printable(line)));
            return ExitCode::from(UNKNOWN);
        }
        Err(_) => {}
    }
    code
}

/// Prints any warnings, or why the change is not saved. Gives the line for one that is.
pub fn tell(outcome: &Outcome, what: &str, has_a_revision: bool) -> Option<String> {
    let (news, remarks) = match outcome {
        Outcome::Saved { revision, warnings } if has_a_revision => {
            (Some(format!("Saved as revision {revision}: {what}")), warnings)
        }
        Outcome::Saved { warnings, .. } => (Some(format!("Saved: {what}")), warnings),
        Outcome::Refused { reason } => (None, &format!("Refused, and nothing has changed: {what}\n{reason}")),
        Outcome::Unknown { id, reason } => {
            (None, &format!("Unknown: this may yet take effect. To find out, repeat it with --id {id}\n{reason}"))
        }
    };
    remarks.lines().for_each(|line| remark(&printable(line)));
    news
}

/// It tells what became of the change, even if that could not be printed.
pub fn exit_code(outcome: &Outcome, printed: anyhow::Result<bool>) -> ExitCode {
    if let Err(error) = printed {
        remark(&format!("warning: cannot print the outcome: {error}"));
    }
    match outcome {
        Outcome::Saved { .. } => ExitCode::SUCCESS,
        Outcome::Refused { .. } => ExitCode::FAILURE,
        Outcome::Unknown { .. } => ExitCode::from(UNKNOWN),
    }
}

/// Unlike `eprintln!`, it does not panic on a full disk.
pub fn remark(line: &str) {
    let _ = writeln!(std::io::stderr(), "{line}");
}

impl FactRow {
    pub fn into_parts(self) -> anyhow::Result<(String, NamedRow)> {
        Ok((self.relation, by_name(self.cells)?))
    }
}

fn by_name(values: Vec<(String, String)>) -> anyhow::Result<NamedRow> {
    let mut named = NamedRow::new();
    for (name, value) in values {
        if named.insert(name.clone(), value).is_some() {
            bail!("`{name}` is given twice");
        }
    }
    Ok(named)
}

pub fn cell(text: &str) -> Result<(String, String), &'static str> {
    let (column, value) = text.split_once('=').ok_or("name the column, as in feeder=f1")?;
    Ok((column.to_owned(), value.to_owned()))
}
