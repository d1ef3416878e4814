//! Prints the model's tables.

use clap::Parser;
use poletop_twins::trials::{self, Fault, Load, Reactions};
use poletop_twins::{Ms, Rules, SCOPES, Scope, Tally};
use rayon::prelude::*;

#[derive(Parser)]
struct Options {
    /// Only the scopes with these names
    scopes: Vec<String>,
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(10..))]
    trials: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Of each part
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(2..))]
    hosts: u8,
    /// Send every frame to two hosts
    #[arg(long)]
    hot: bool,
    /// How many hosts get every frame on a harsh link
    #[arg(long, default_value_t = Rules::LEAN.poor_reach)]
    poor_reach: usize,
    /// No output can do without any gateway
    #[arg(long)]
    required: bool,
    /// Strike while every reading moves
    #[arg(long)]
    busy: bool,
    #[arg(long)]
    no_mirrors: bool,
    #[arg(long)]
    no_calls: bool,
    #[arg(long)]
    no_repeats: bool,
    #[arg(long)]
    no_guard: bool,
}

impl Options {
    fn rules(&self) -> Rules {
        Rules {
            hosts: self.hosts.into(),
            least_reach: 1 + usize::from(self.hot),
            poor_reach: self.poor_reach,
            gives_up: !self.required,
            mirrors: !self.no_mirrors,
            calls: !self.no_calls,
            repeats: !self.no_repeats,
            guards: !self.no_guard,
        }
    }

    fn reactions(&self, scope: Scope) -> Vec<String> {
        let load = if self.busy { Load::Busy } else { Load::Calm };
        let faults = [
            Fault::None,
            Fault::Hosts(1),
            Fault::Hosts(2),
            Fault::Hosts(3),
            Fault::Restart,
            Fault::Split,
            Fault::DarkGateway,
        ];
        let cell = |fault| {
            let reactions = trials::reactions(self.rules(), scope, load, fault, self.seed..self.seed + self.trials);
            format!("{} ({})", spread(&reactions), reactions.harmed)
        };
        faults.map(cell).into()
    }

    fn traffic(&self, scope: Scope) -> Vec<String> {
        let (rules, seed, span) = (self.rules(), self.seed, self.trials as Ms * 1_000);
        let [calm, busy, churn, flicker] = [Load::Calm, Load::Busy, Load::Churn, Load::Flicker]
            .map(|load| trials::traffic(rules, scope, load, seed, span));
        let [during, after] = trials::surge(rules, scope, seed);
        let (episodes, day) = trials::ordinary_day(rules, scope, seed, self.trials as usize);
        vec![
            format!("{:.1}; {:.1}; {:.1}", calm.gateway_packets, busy.gateway_packets, churn.gateway_packets),
            format!("{:.1}; {:.1}", calm.busiest_host_bytes / 1e3, busy.busiest_host_bytes / 1e3),
            format!("{}; {}", harm(calm.tally), harm(busy.tally)),
            format!("{}; {}", flicker.tally.returns, harm(flicker.tally)),
            format!("{during:.1}; {after:.1}"),
            format!("{}; {}; {:.1}", spread(&episodes), harm(day.tally), day.gateway_packets),
        ]
    }

    fn print(&self, title: &str, header: &[&str], row: fn(&Options, Scope) -> Vec<String>) {
        println!("{title}\n\n| gateways | {} |\n|{}", header.join(" | "), " --- |".repeat(header.len() + 1));
        let scopes =
            SCOPES.par_iter().filter(|it| self.scopes.is_empty() || self.scopes.iter().any(|name| name == it.name));
        let rows: Vec<String> = scopes.map(|&it| format!("| {} | {} |", it.name, row(self, it).join(" | "))).collect();
        println!("{}\n", rows.join("\n"));
    }
}

fn spread(reactions: &Reactions) -> String {
    [50, 99, 100].map(|percent| reactions.percentile(percent).to_string()).join("/")
}

fn harm(tally: Tally) -> String {
    [tally.lapsed, tally.lacking].map(|it| format!("{:.3}", 100.0 * it as f64 / tally.counted as f64)).join("+")
}

fn main() {
    let options = Options::parse();
    options.print(
        "Reactions: p50/p99/max in ms, and the trials with any fail-safe.",
        &[
            "healthy",
            "first host dies",
            "two die",
            "three die",
            "first restarts",
            "each child loses one",
            "a gateway goes dark",
        ],
        Options::reactions,
    );
    options.print(
        "Traffic, and time in fail-safe.",
        &[
            "a gateway's packets/s: calm; busy; churn",
            "busiest host, kB/s: calm; busy",
            "fail-safe: calm; busy",
            "flicker: returns; fail-safe",
            "surge: peak; after",
            "ordinary day: reactions; fail-safe; packets/s",
        ],
        Options::traffic,
    );
}
