use std::process::ExitCode;

use clap::Subcommand;

mod alarms;
mod backup;
mod check;
mod command;
mod completions;
mod conclude;
mod console;
mod delete;
mod deploy;
mod drop;
mod enrol;
mod eval;
mod explain;
mod facts;
mod gateway;
mod generate;
mod grid;
mod historian;
mod history;
mod import;
mod init;
mod keeper;
mod lacking;
mod merge;
mod mqtt;
mod node;
mod overrides;
mod plant;
mod probe;
mod promote;
mod put;
mod release;
mod remove;
mod report;
mod restore;
mod revoke;
mod rollback;
mod rotate;
mod run;
mod scada;
mod schedule;
mod sep2;
mod shadow;
mod sim;
mod sites;
mod status;
mod test;
mod verify;
pub mod watch;
mod why;
mod why_then;

pub use shadow::table_of_differences;

/// Lists each command once: for the parser, for `run`, and for the help, in which clap itself has no groups.
macro_rules! commands {
    ($($title:literal { $($(#[$note:meta])* $name:ident($options:ty),)* })*) => {
        #[derive(Subcommand)]
        pub enum Command {
            $($($(#[$note])* $name($options),)*)*
        }

        impl Command {
            /// Each title, and how many commands in turn come under it.
            const GROUPS: &[(&str, usize)] = &[$(($title, [$(stringify!($name)),*].len())),*];

            pub fn run(self) -> anyhow::Result<ExitCode> {
                match self {
                    $($(Command::$name(command) => command.run(),)*)*
                }
            }
        }
    };
}

commands! {
    "Write a program" {
        /// Find a program's errors and likely mistakes, alone or on a grid
        Check(check::Check),
        /// Evaluate a program centrally on one set of readings, or a moment of a recorded run: the reference run
        Eval(eval::Eval),
        /// Run the tests beside a program: readings with the setpoints that they must give, and scenarios with bounds
        Test(test::Test),
        /// Show the rules that each controller will run, what they send, and whether the deadline can be met
        Explain(explain::Explain),
        /// Make a grid from a model of a real feeder
        #[command(subcommand)]
        Import(import::Import),
        /// Make a grid to try programs on
        #[command(subcommand)]
        Generate(generate::Generate),
    }
    "Try it on a simulated grid" {
        /// Play a scenario in a deterministic simulation of the same controllers: one seed gives one record
        Sim(sim::Sim),
        /// Run a scenario on real processes, and check every promise
        Run(run::Run),
        /// Check the record of a run against each promise
        Verify(verify::Verify),
        /// Join the records of a run on several machines, and check every promise
        Merge(merge::Merge),
        /// Simulate the feeders and their devices, for controllers that you start yourself
        Plant(plant::Plant),
    }
    "Look inside a running cluster" {
        /// Show the keepers, and what they have in force
        Status(status::Status),
        /// List the alarms, acknowledge them, or show their log
        Alarms(alarms::Alarms),
        /// Show which host serves each site, and what is stale or unreachable
        Sites(sites::Sites),
        /// Show the live rows of any relation, as if the grid were one database
        Watch(watch::Watch),
        /// Show the rule and the readings behind a device's setpoint, or what caused its fail-safe, now or in the past
        Why(why::Why),
        /// Show the energy that was produced and lost, by feeder, customer or cause, for any dates
        Report(report::Report),
        /// Show how the setpoints would differ under a shadow program, on live readings
        Shadow(shadow::Shadow),
        /// List the facts in force
        Facts(facts::Facts),
        /// Show who changed what
        History(history::History),
        /// Open the web console, as the operator of the profile
        Console(console::Console),
    }
    "Change what it runs" {
        /// Save a program, a grid model or both, and roll them out
        Deploy(deploy::Deploy),
        /// Add, change or remove rows of the grid model, without sending all of it
        #[command(subcommand)]
        Grid(grid::GridCommand),
        /// Deploy a shadow program
        Promote(promote::Promote),
        /// Forget a shadow program
        Drop(drop::DropShadow),
        /// Go back to an earlier program or grid model. Facts stay as they are
        Rollback(rollback::Rollback),
        /// Take one of several programs out of force
        Remove(remove::Remove),
        /// Save a row of a fact, or a file of rows, for good or for a while
        Put(put::Put),
        /// Remove a row of a fact
        Delete(delete::Delete),
        /// Send or dismiss a `hold` command that may or may not have reached its device
        #[command(subcommand, name = "command")]
        Settlement(command::Settlement),
    }
    "Overrule the program" {
        /// Hold every limit at zero, and other outputs at their `stop` values, at once. It is no substitute for isolating a line
        Stop(overrides::Stop),
        /// Bound an output of some devices, whatever the program and its fail-safe say
        Override(overrides::Override),
        /// End an override or a stop
        Lift(overrides::Lift),
        /// Save rows of a schedule from a file, or show what is saved and in force
        Schedule(schedule::Schedule),
        /// List the overrides in force, or ask the devices to confirm one
        Overrides(overrides::Overrides),
    }
    "Set up and keep up controllers" {
        /// Make the certificates, operators' profiles and each controller's configuration for a grid
        Init(init::Init),
        /// Give a board a key that never leaves it: the board asks, the authority signs, and the board accepts
        #[command(subcommand)]
        Enrol(enrol::Enrol),
        /// Run one controller
        Node(node::Node),
        /// Run a gateway: the one writer to some equipment
        Gateway(gateway::Gateway),
        /// Give the gateways of this machine their meters' readings, from an MQTT broker
        Mqtt(mqtt::Mqtt),
        /// Run the IEEE 2030.5 server, with the gateways of the inverters that poll it
        Sep2(sep2::Sep2),
        /// Say what a SunSpec device is, how quickly it measures and answers, and whether it can keep the promises
        Probe(probe::Probe),
        /// Keep the history and the alarms, on a machine that is not a controller
        Historian(historian::Historian),
        /// Serve rows and facts to a SCADA system, over DNP3, IEC 60870-5-104 and Modbus TCP
        Scada(scada::Scada),
        /// Change which controllers are keepers
        #[command(subcommand)]
        Keeper(keeper::Keeper),
        /// Write the programs, the grid model, the facts and the history to a file
        Backup(backup::Backup),
        /// Put a backup in force, on running keepers or on ones that have lost their disks
        Restore(restore::Restore),
        /// Shut a stolen or broken controller, or an operator, out for good
        Revoke(revoke::Revoke),
        /// Replace keys and keep their names: issue new ones, and then retire the old
        #[command(subcommand)]
        Rotate(rotate::Rotate),
        /// Let moved devices be written by their new gateways, when the old ones are gone and cannot let go
        Release(release::Release),
        /// Print a script that completes poletop's commands in a shell
        Completions(completions::Completions),
    }
}

/// The commands under their titles.
pub fn listing() -> String {
    let all = Command::augment_subcommands(clap::Command::default());
    let (mut commands, mut text) = (all.get_subcommands(), String::new());
    for &(title, count) in Command::GROUPS {
        text += &format!("{title}:\n");
        for command in commands.by_ref().take(count) {
            text += &format!("  {:13}{}\n", command.get_name(), command.get_about().unwrap_or_default());
        }
        text += "\n";
    }
    text
}
