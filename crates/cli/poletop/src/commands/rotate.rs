use std::path::PathBuf;
use std::process::ExitCode;

use anstream::{eprintln, println};
use anyhow::{Context, Result, bail, ensure};
use poletop_inspect::api::KeysInUse;
use poletop_operator::{Change, Client, printable};
use poletop_setup::init::{Issued, Keys, Layout};

use crate::columns::some_of;
use crate::guard::RECENT_RECORDS;
use crate::saving::Saving;

#[derive(clap::Subcommand)]
pub enum Rotate {
    /// First, where the authority's key is: make keys of a new generation. It needs no network
    Issue(Issue),
    /// Then, once those are in use: have the whole grid refuse the old ones
    Retire(Box<Retire>),
}

#[derive(clap::Args)]
pub struct Issue {
    /// Controllers, gateways or operators
    #[arg(required_unless_present = "all")]
    names: Vec<String>,
    /// For everyone but the enrolled boards, which make their own keys
    #[arg(long, conflicts_with = "names")]
    all: bool,
    /// The folder that `poletop init` wrote
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Retire {
    /// A controller's id in controller.csv, or a gateway's name, such as bus/b7
    #[arg(required_unless_present = "all")]
    name: Option<String>,
    /// The name is an operator's, so no node need have it
    #[arg(long)]
    operator: bool,
    /// The keys of every controller, gateway and operator
    #[arg(long, conflicts_with_all = ["name", "operator"])]
    all: bool,
    /// The generation of the new keys, as `rotate issue` or `enrol sign` gave it
    #[arg(long, value_name = "GENERATION", value_parser = clap::value_parser!(u32).range(2..))]
    below: u32,
    /// Cut off the nodes that still use an old key or do not answer, until they have a new one
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    saving: Saving,
}

impl Rotate {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Rotate::Issue(issue) => issue.run().map(|()| ExitCode::SUCCESS),
            Rotate::Retire(retire) => retire.run(),
        }
    }
}

impl Issue {
    fn run(self) -> Result<()> {
        let keys = Keys::open(Layout(self.out.clone()))?;
        let (Issued { boards, operators, enrolled }, generation) =
            (keys.issue(&self.names)?, keys.authority.generation);
        println!("{}: new keys of generation {generation}", self.out.display());
        if boards > 0 {
            println!("  boards        {boards}: copy each one's credentials.pem over its own. None needs a restart");
        }
        if operators > 0 {
            println!("  operators     {operators}: give each their profile, and any historian or SCADA link too");
        }
        if !enrolled.is_empty() {
            println!("  enrol again   {}", printable(&some_of(&enrolled)));
        }
        let whose = match &self.names[..] {
            [] => "--all",
            [name] => name,
            _ => "NAME",
        };
        println!("  and then      poletop rotate retire {whose} --below {generation}");
        Ok(())
    }
}

impl Retire {
    fn run(self) -> Result<ExitCode> {
        match self.check_the_nodes().and_then(|()| self.check_the_spelling()) {
            Ok(()) => self.saving.save_and_sign_again(Change::RetireKeys { name: self.name, below: self.below }),
            Err(error) => self.saving.give_up(error),
        }
    }

    /// The keepers do not know whom the authority has certified, so they cannot refuse a misspelt name.
    fn check_the_spelling(&self) -> Result<()> {
        let Some(name) = self.name.as_ref().filter(|_| self.operator) else { return Ok(()) };
        let history = self.saving.client()?.history(Some(RECENT_RECORDS));
        if !history.is_ok_and(|it| it.records.iter().any(|record| record.operator == *name)) {
            eprintln!(
                "warning: nobody named {} is known to have saved a change lately. Check the spelling.",
                printable(name)
            );
        }
        Ok(())
    }

    fn is_of_a_keeper(&self, client: &Client) -> Result<bool> {
        Ok(client.status()?.keepers.iter().any(|keeper| Some(&keeper.name) == self.name.as_ref()))
    }

    /// Names each node that this might cut off, and fails unless that has been asked for. Keys are retired by name alone, so
    /// calling a node an operator spares it no check.
    fn check_the_nodes(&self) -> Result<()> {
        let client = self.saving.client()?;
        let KeysInUse { generations: mut old, mut idle_and_silent } = match client.keys() {
            Err(_) if self.force => return Ok(()),
            Err(_) if self.operator && !self.is_of_a_keeper(&client)? => return Ok(()),
            found => found.context("the nodes cannot be asked for their keys, so this needs --force")?,
        };
        if let Some(name) = &self.name {
            old.retain(|node, _| node == name);
            ensure!(
                !old.is_empty() || self.force || self.operator,
                "the program in force has no controller or gateway {name}. For an operator add --operator, and for a \
                 gateway that it does not use, --force"
            );
        }
        old.retain(|_, generation| *generation < Some(self.below));
        for (node, generation) in &old {
            match generation {
                Some(generation) => eprintln!("{} still uses a key of generation {generation}", printable(node)),
                None => eprintln!("{} does not answer", printable(node)),
            }
        }
        ensure!(
            old.is_empty() || self.force,
            "nothing is retired, since those nodes might be cut off. Give them their new keys, or repeat this with --force"
        );
        if let Some(keeper) = client.status()?.keepers.iter().find(|it| old.get(&it.name).is_some_and(Option::is_some))
        {
            bail!(
                "{} is a keeper, so it cannot be cut off: give it its new key, or `poletop keeper replace` it",
                keeper.name
            );
        }
        idle_and_silent.retain(|_| self.all);
        if !idle_and_silent.is_empty() {
            eprintln!(
                "warning: these gateways have no work, and do not answer. Any that is installed needs its new key before a program uses it: {}",
                printable(&some_of(&idle_and_silent))
            );
        }
        Ok(())
    }
}
