use std::process::ExitCode;

mod check;
mod completions;
mod conclude;
mod console;
mod delete;
mod deploy;
mod drop;
mod eval;
mod explain;
mod facts;
mod generate;
mod history;
mod import;
mod init;
mod keeper;
mod merge;
mod node;
mod plant;
mod promote;
mod put;
mod revoke;
mod rollback;
mod run;
mod search;
mod shadow;
mod sim;
mod sites;
mod status;
mod verify;
mod watch;
mod why;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Evaluate a program centrally on one set of readings: the reference run
    Eval(eval::Args),
    /// Find a program's errors and likely mistakes, alone or on a grid
    Check(check::Check),
    /// Play a scenario in a deterministic simulation of the same controllers: one seed gives one record
    Sim(sim::Sim),
    /// Look for a broken promise, in simulations of random grids, programs and faults
    Search(search::Search),
    /// Run a scenario on real processes, and check every promise
    Run(run::Run),
    /// Join the records of a run on several machines, and check every promise
    Merge(merge::Merge),
    /// Check the record of a run against each promise
    Verify(verify::Args),
    /// Show the rules that each controller will run, what they send, and whether the deadline can be met
    Explain(explain::Explain),
    /// Make a grid to try programs on
    #[command(subcommand)]
    Generate(generate::Generate),
    /// Make a grid from a model of a real feeder
    #[command(subcommand)]
    Import(import::Import),
    /// Make the certificates, operators' profiles and each controller's configuration for a grid
    Init(init::Init),
    /// Simulate the feeders and their devices, for controllers that you start yourself
    Plant(plant::Args),
    /// Save a program, a grid model or both, and roll them out
    Deploy(deploy::Deploy),
    /// Show how the shadow program's setpoints would differ, on live readings
    Shadow(shadow::Shadow),
    /// Deploy the shadow program
    Promote(promote::Promote),
    /// Forget the shadow program
    Drop(drop::DropShadow),
    /// Go back to an earlier program and grid model. Facts stay as they are
    Rollback(rollback::Rollback),
    /// Save a row of a fact, for good or for a while
    Put(put::Put),
    /// Remove a row of a fact
    Delete(delete::Delete),
    /// List the facts in force
    Facts(facts::Facts),
    /// Show who changed what
    History(history::History),
    /// Show the keepers, and what they have in force
    Status(status::Status),
    /// Show who holds each site, and what is stale or unreachable
    Sites(sites::Sites),
    /// Show the live rows of any relation, as if the grid were one database
    Watch(watch::Watch),
    /// Show the rule and the readings behind a device's setpoint, or what caused its fail-safe
    Why(why::Why),
    /// Open the web console, as the operator of the profile
    Console(console::Console),
    /// Change which controllers are keepers
    #[command(subcommand)]
    Keeper(keeper::Keeper),
    /// Shut a stolen or broken controller out for good
    Revoke(revoke::Revoke),
    /// Print a script that completes poletop's commands in a shell
    Completions(completions::Completions),
    /// Run one controller
    Node(node::Node),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Check(command) => command.run(),
            Command::Explain(command) => command.run(),
            Command::Import(command) => command.run(),
            Command::Init(command) => command.run(),
            Command::Plant(command) => command.run(),
            Command::Deploy(command) => command.run(),
            Command::Promote(command) => command.run(),
            Command::Drop(command) => command.run(),
            Command::Rollback(command) => command.run(),
            Command::Put(command) => command.run(),
            Command::Delete(command) => command.run(),
            Command::Facts(command) => command.run(),
            Command::History(command) => command.run(),
            Command::Status(command) => command.run(),
            Command::Shadow(command) => command.run(),
            Command::Sites(command) => command.run(),
            Command::Watch(command) => command.run(),
            Command::Why(command) => command.run(),
            Command::Console(command) => command.run(),
            Command::Keeper(command) => command.run(),
            Command::Revoke(command) => command.run(),
            Command::Completions(command) => command.run(),
            Command::Eval(command) => command.run(),
            Command::Node(command) => command.run(),
            Command::Search(command) => command.run(),
            Command::Sim(command) => command.run(),
            Command::Run(command) => command.run(),
            Command::Merge(command) => command.run(),
            Command::Verify(command) => command.run(),
            Command::Generate(command) => command.run(),
        }
    }
}
