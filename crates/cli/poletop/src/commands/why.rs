use std::process::ExitCode;

use poletop_inspect::api::{
    self, Account, Bound, Candidate, Claim, Command, CommandKind, HeldBack, Missing, Reading, Reason, Rule, Setpoint,
    Source, Variable,
};

use crate::cluster::Cluster;
use crate::columns::{align, some_of};

const READINGS_SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Why {
    /// The id of a device that has a setpoint or a state
    device: String,
    /// List every reading behind the setpoint, and every one that is missing
    #[arg(long)]
    all: bool,
    /// Answer from the history, for a time such as "2027-01-05 14:30", "14:30" or "10m ago"
    #[arg(long, value_name = "TIME", conflicts_with = "all")]
    at: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Why {
    /// Fails if the controllers and the reference run disagree.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if let Some(at) = &self.at {
            return super::why_then::run(&self.cluster, &self.device, at);
        }
        let why = self.cluster.client()?.why(&self.device)?;
        self.cluster.print(&why, |why| {
            let accounts = why.outputs.iter().flat_map(|account| self.lines(why, account));
            let troubles = super::sites::unread_devices(&why.troubles);
            super::watch::warning(&why.not_current).into_iter().chain(accounts).chain(troubles).collect()
        })?;
        let disagrees = why.outputs.iter().flat_map(claims).any(|account| account.disagreement.is_some());
        Ok(if disagrees { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }

    fn lines(&self, why: &api::Why, account: &Account) -> Vec<String> {
        let mut lines = vec![format!("{} of {} {}", account.output, why.device, standing(account))];
        if let Some(gateway) = account.gateway.as_ref().filter(|_| !matches!(account.reason, Reason::Unwritable)) {
            let holder = account.holder.as_ref().map_or("nobody who answers", String::as_str);
            lines.push(format!("Its gateway is {gateway}, and its site {} is served by {holder}.", account.site));
        }
        lines.extend(account.unconfirmed.iter().map(|why| format!("NOT CONFIRMED at the equipment: {why}.")));
        for Bound { name, owner, reason, allows } in &account.overrides {
            lines.push(format!("OVERRIDE {name}, by {owner}, keeps it {allows}: {reason}"));
        }
        let is_unheard = matches!(account.reason, Reason::GatewaySilent | Reason::Unreachable { .. });
        if !account.overrides.is_empty() && account.setpoint.map_or(is_unheard, |it| it.source == Source::Presumed) {
            lines.push("An override that was given since its gateway was last heard may not have reached it.".into());
        }
        if account.others.is_empty() {
            lines.extend(account.claim.as_ref().and_then(claim));
            lines.extend(self.grounds(why, account));
            return lines;
        }
        lines.push(format!("{} programs claim it, and the tightest wins:", 1 + account.others.len()));
        lines.extend(align(claims(account).map(one_of_several)).into_iter().map(|line| format!("    {line}")));
        for account in claims(account) {
            lines.push(format!("{}:", account.program.as_deref().unwrap_or_default()));
            lines.extend(self.grounds(why, account).into_iter().map(|line| format!("    {line}")));
        }
        lines
    }

    /// Why one program claims what it does.
    fn grounds(&self, why: &api::Why, account: &Account) -> Vec<String> {
        let wrong = account.disagreement.iter().map(|what| format!("WRONG: {what}. Please report this."));
        let mut lines = Vec::from_iter(wrong.chain(account.held_back.as_ref().map(held_back)));
        lines.extend(reason(&why.program, account));
        if let Some(oldest) = account.readings.iter().map(|reading| reading.age_ms).max() {
            lines.push(format!("Readings behind it: {}, at most {oldest} ms old when chosen.", account.readings.len()));
            lines.extend(self.list(&account.readings, reading));
        }
        if !account.missing.is_empty() {
            lines.push(format!("Readings missing in its scope: {}.", account.missing.len()));
            lines.extend(self.list(&account.missing, |it| vec![missing(it)]));
        }
        lines
    }

    fn list<T>(&self, all: &[T], cells: impl Fn(&T) -> Vec<String>) -> Vec<String> {
        let (shown, rest) = all.split_at(if self.all { all.len() } else { all.len().min(READINGS_SHOWN) });
        let more = (!rest.is_empty()).then(|| format!("... and {} more; --all lists them", rest.len()));
        align(shown.iter().map(cells)).into_iter().chain(more).map(|line| format!("    {line}")).collect()
    }
}

/// What is so at the device now, such as "is 3.5 (version 47, revision 1)".
fn standing(account: &Account) -> String {
    let told = account.command.as_ref().map(|command| command.kind);
    if let Some(row) = &account.state {
        return match &account.command {
            _ if row.is_empty() => "is not known".to_owned(),
            Some(Command { kind: CommandKind::Rate, values: rate }) => {
                format!("has {}, and changes each second by {} (rate)", values(row), values(rate))
            }
            Some(Command { kind: CommandKind::Next, .. }) => format!("has {}, as it was told (next)", values(row)),
            Some(Command { kind, .. }) => format!("has {}, and stands still ({kind})", values(row)),
            None => format!("has {}, and stands still", values(row)),
        };
    }
    let failsafe =
        if account.overrides.is_empty() { "its fail-safe" } else { "its fail-safe as far as overrides allow" };
    match account.setpoint {
        Some(Setpoint { value, source: Source::Presumed, .. }) => format!("is presumed to be {value}, {failsafe}"),
        Some(Setpoint { value, source: Source::Dropped, .. }) => format!("is {value}, its fail-safe"),
        Some(Setpoint { value, source, version, revision }) => {
            let remark = match source {
                Source::Rule => String::new(),
                Source::Override => ", by an override".to_owned(),
                _ if account.holds => format!(", left as it was ({source})"),
                _ => format!(", {failsafe}"),
            };
            format!("is {value}{remark} (version {version}, revision {revision})")
        }
        None if matches!(account.reason, Reason::Unwritable | Reason::WriteFailed { .. }) => {
            "is not in force".to_owned()
        }
        None => {
            told.map_or("is not known".to_owned(), |kind| format!("has never been set, and is left as it is ({kind})"))
        }
    }
}

fn held_back(HeldBack { command, revision, because }: &HeldBack) -> String {
    let what = match command {
        Some(Command { kind, values: row }) if row.is_empty() => format!("the command `{kind}`"),
        Some(Command { values: row, .. }) => values(row),
        None => "the answer".to_owned(),
    };
    format!("HELD BACK: {what}, of revision {revision}, because {because}.")
}

/// That of each program. The first has won, if any is known to.
fn claims(account: &Account) -> impl Iterator<Item = &Account> {
    [account].into_iter().chain(&account.others)
}

fn one_of_several(account: &Account) -> Vec<String> {
    let program = account.program.clone().unwrap_or_default();
    let Some(&Claim { has_won, abstains, value, failsafe, left_ms, revision, .. }) = account.claim.as_ref() else {
        return vec![program, String::new(), "not known".to_owned()];
    };
    let what = match value {
        Some(value) => format!("{value} for {left_ms} ms more, and then {failsafe}"),
        None if abstains => format!("abstains for {left_ms} ms more, and then {failsafe}"),
        None => format!("its fail-safe, {failsafe}"),
    };
    vec![program, if has_won { "WON" } else { "" }.to_owned(), what, format!("revision {revision}")]
}

/// One whose lease has ended has nothing to add.
fn claim(&Claim { value, failsafe, left_ms, revision, ref source, .. }: &Claim) -> Option<String> {
    let heading = format!("The claim that won is revision {revision}'s, from {source}");
    (left_ms > 0).then(|| match value {
        Some(value) => format!("{heading}: {value} for {left_ms} ms more, and then {failsafe}."),
        None => format!("{heading}: its fail-safe, {failsafe}."),
    })
}

fn reason(program: &str, account: &Account) -> Vec<String> {
    let offer = |verb: &str, Candidate { rule, value, variables }: &Candidate| {
        // A state's candidate is a whole row, which the rule and its variables show.
        let verdict = if account.state.is_some() { "gives it a command".to_owned() } else { format!("{verb} {value}") };
        quote(format!("{}:{} {verdict}:", rule.file.as_deref().unwrap_or(program), rule.line), rule, variables)
    };
    let offers = |candidates: &[Candidate]| candidates.iter().flat_map(|it| offer("offers", it)).collect();
    match &account.reason {
        Reason::Rule { winner, others } => [offer("sets it to", winner), offers(others)].concat(),
        Reason::MissingReading { missing: it } => {
            vec![format!("It could depend on a missing reading: {}.", missing(it))]
        }
        Reason::Fault { rule, fault, variables } => quote(
            format!(
                "It could depend on a fault, {fault}, at {}:{}:",
                rule.file.as_deref().unwrap_or(program),
                rule.line
            ),
            rule,
            variables,
        ),
        Reason::HeldBack => Vec::new(),
        Reason::NoCandidate => vec!["No rule gives it a value on these readings.".to_owned()],
        Reason::Abstains => vec!["No rule gives it a value on these readings, so the program abstains.".to_owned()],
        Reason::Conflict { candidates } => {
            [vec!["Rules give it different values, and its output has no `take`.".to_owned()], offers(candidates)]
                .concat()
        }
        Reason::Lapsed { silent } if silent.is_empty() => vec![
            "Its lease has lapsed, though the sites hear each other: its gateway is cut off, or the links are too slow."
                .to_owned(),
        ],
        Reason::Lapsed { silent } => {
            vec![format!("Its lease has lapsed, with nothing heard from {}.", some_of(silent))]
        }
        Reason::Partitioned { parent } => {
            vec![format!("It needs values from the site {parent}, none of whose hosts can be reached.")]
        }
        Reason::GatewaySilent if account.setpoint.is_none() && !account.holds && account.state.is_none() => {
            vec!["Its gateway does not answer. It keeps its last value until that lease ends, and then takes its fail-safe.".to_owned()]
        }
        Reason::GatewaySilent => vec!["Its gateway does not answer.".to_owned()],
        Reason::WriteFailed { why } => vec![format!("Its gateway's driver cannot write it: {why}.")],
        Reason::Unreachable { hosts } => {
            vec![format!(
                "If none of {} is running it, the device is at its fail-safe once its lease has ended.",
                hosts.join(", ")
            )]
        }
        Reason::Dropped { revision } => {
            vec![format!("Revision {revision} dropped this output, and left it unwritten.")]
        }
        Reason::Unwritable => vec!["The program sets it, but the device's driver cannot write it.".to_owned()],
        Reason::Untraced { why } => vec![format!("It could not be traced: {why}.")],
    }
}

fn quote(heading: String, rule: &Rule, variables: &[Variable]) -> Vec<String> {
    let values = (!variables.is_empty()).then(|| format!("where {}", values(variables)));
    let body = rule.text.lines().map(|line| line.replace('\t', "    ")).chain(values).map(|line| format!("    {line}"));
    [heading].into_iter().chain(body).collect()
}

pub fn values(variables: &[Variable]) -> String {
    variables.iter().map(|Variable { name, value }| format!("{name} = {value}")).collect::<Vec<_>>().join(", ")
}

fn reading(Reading { input, device, site, values: named, age_ms }: &Reading) -> Vec<String> {
    vec![format!("{input} of {device}"), values(named), format!("{age_ms} ms"), format!("at {site}")]
}

fn missing(missing: &Missing) -> String {
    let Missing { input, device, site, site_silent, gateway, gateway_silent, is_scheduled, is_timer } = missing;
    let cause = match (site_silent, gateway_silent) {
        (true, _) => format!("whose whole site is silent: {site}"),
        (_, true) => format!("whose gateway {gateway} is silent, at {site}"),
        _ if *is_scheduled => format!("whose gateway {gateway} has no row for now, or does not trust its clock"),
        _ if *is_timer => {
            "a timer whose condition a fault hid, until that is false or has held for the whole time".into()
        }
        _ => format!("which sends no such reading to its site, {site}"),
    };
    format!("{input} of {device}, {cause}")
}
