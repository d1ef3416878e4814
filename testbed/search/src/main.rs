//! The command line of the fault search.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use clap::Parser;
use indicatif::ProgressBar;
use poletop_record::Promises;
use poletop_search::{Outcome, Trial};

#[cfg(target_arch = "x86_64")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Look for a broken promise, in simulations of random grids, programs and faults.
#[derive(Parser)]
struct Search {
    /// From A up to but without B; or one seed. Those from 20000000 on have every kind of fault and program
    #[arg(long, value_name = "A..B", value_parser = seeds)]
    seeds: Range<u64>,
    /// How many to try at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// Try none, but write each seed's scenario to DIR/SEED, for `poletop sim`
    #[arg(long, value_name = "DIR")]
    write: Option<PathBuf>,
    // Off by default, since it plays each failing seed many times more. It leaves a scenario small enough to read, so
    // give it before tracing a failure. Neither gain nor cost was measured, and no journal entry has it.
    /// With --write: first take out of each failing seed all that it does not need in order to fail
    #[arg(long, requires = "write")]
    shrink: bool,
    // Off by default, since it is a line for each seed. `scripts/digests` gives it. See journal/less-for-each-turn.md.
    /// Print a digest of all that each seed's run sent and recorded, to compare two builds by
    #[arg(long, conflicts_with = "write")]
    digests: bool,
}

fn main() -> anyhow::Result<ExitCode> {
    Search::parse().run()
}

fn seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let number = |text: &str| text.parse::<u32>().map(u64::from).ok();
    let range = match text.split_once("..") {
        Some((first, end)) => number(first).zip(number(end)).map(|(first, end)| first..end),
        None => number(text).map(|seed| seed..seed + 1),
    };
    range.filter(|range| !range.is_empty()).ok_or("give a seed, or a range that holds one, such as 0..1000")
}

impl Search {
    fn run(self) -> anyhow::Result<ExitCode> {
        let Some(folder) = self.write else { return self.search() };
        for seed in self.seeds {
            let folder = folder.join(seed.to_string());
            let trial = Trial::new(seed);
            let Some(trial) = (if self.shrink { trial.shrink() } else { Some(trial) }) else {
                println!("seed {seed} does not fail");
                continue;
            };
            let saved = trial.scenario.save(&folder);
            println!("{}", saved.with_context(|| format!("cannot write {}", folder.display()))?.display());
        }
        Ok(ExitCode::SUCCESS)
    }

    fn search(self) -> anyhow::Result<ExitCode> {
        let jobs = self.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
        let count = self.seeds.end - self.seeds.start;
        let progress = ProgressBar::new(count);
        let mut totals = Totals {
            cases: Promises::default().named(),
            failed: 0,
            only_relapsed: 0,
            with_bystanders: 0,
            excused: 0,
            late: 0,
        };
        poletop_search::search(self.seeds, jobs.get(), |outcome| {
            totals.add(&outcome);
            progress.inc(1);
            progress.suspend(|| tell(&outcome));
            if self.digests {
                let cases: u64 = outcome.checked.named().iter().map(|(_, count)| count).sum();
                progress
                    .suspend(|| println!("digest of seed {}: {:016x}, {cases} cases", outcome.seed, outcome.digest));
            }
        });
        progress.finish_and_clear();
        let Totals { cases, failed, only_relapsed, with_bystanders, excused, late } = totals;
        println!("{failed} of {count} seeds failed. Cases checked:");
        cases.iter().for_each(|(check, count)| println!("  {check:<15}{count:>14}"));
        println!("Seeds that failed only by a relapse on harsh links: {only_relapsed}");
        println!("Seeds that failed only by leaving a bystander in fail-safe: {with_bystanders}");
        println!("Fail-safes that are excused by lost packets: {excused}");
        println!("Fail-safes that came out of order from a gateway with an old disk: {late}");
        Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

struct Totals {
    cases: [(&'static str, u64); 13],
    /// Of seeds.
    failed: usize,
    only_relapsed: usize,
    with_bystanders: usize,
    /// Of fail-safes.
    excused: usize,
    late: u64,
}

impl Totals {
    fn add(&mut self, outcome: &Outcome) {
        self.cases.iter_mut().zip(outcome.checked.named()).for_each(|(total, (_, count))| total.1 += count);
        self.failed += usize::from(!outcome.complaints().is_empty());
        self.only_relapsed += usize::from(outcome.relapse.is_some() && outcome.failures.is_empty());
        self.with_bystanders += usize::from(outcome.bystander.is_some() && outcome.complaints().len() == 1);
        self.excused += outcome.excused.len();
        self.late += outcome.late_failsafes;
    }
}

fn tell(outcome @ Outcome { seed, excused, .. }: &Outcome) {
    excused.iter().for_each(|failsafe| println!("excused in seed {seed}: {failsafe}"));
    let complaints = outcome.complaints();
    if !complaints.is_empty() {
        let how = match (&outcome.failures[..], &outcome.relapse) {
            ([], Some(_)) => " by a relapse",
            ([], None) => " by a bystander",
            _ => "",
        };
        let broken = outcome.violations.named().into_iter().filter(|&(_, count)| count > 0);
        let broken = Vec::from_iter(broken.map(|(check, count)| format!("{check} {count}"))).join(", ");
        let complaints = complaints.join("\n");
        println!("seed {seed} failed{how}: {}\nall that broke: {broken}\n{}\n", complaints.trim_end(), replay(*seed));
    }
}

fn replay(seed: u64) -> String {
    format!(
        "replay it: poletop-search --seeds {seed} --shrink --write out && \
         poletop sim out/{seed}/scenario.toml --record out/{seed}/record"
    )
}
