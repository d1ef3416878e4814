use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anstream::println;
use anyhow::Context;
use poletop_drivers::probe::{Report, Reversion, Trial, Watch, probe};
use poletop_drivers::{EquipmentConfig, Parity};
use poletop_number::Number;
use poletop_operator::printable;

use crate::columns::align;

#[derive(clap::Args)]
pub struct Probe {
    /// The device, as HOST:PORT for Modbus TCP, or as the path of a serial port for Modbus RTU
    address: String,
    /// Its Modbus unit. SMA's inverters have 126, and Kostal's 71
    #[arg(long, default_value_t = 1)]
    unit: u8,
    /// For a serial port [default: 9600]
    #[arg(long)]
    baud: Option<u32>,
    /// For a serial port: none, even or odd [default: none]
    #[arg(long, value_parser = parity)]
    parity: Option<Parity>,
    /// For a serial port [default: 1]
    #[arg(long)]
    stop_bits: Option<u8>,
    /// How long an answer may take [default: 1000, and 400 on a serial port]
    #[arg(long)]
    timeout_ms: Option<u32>,
    /// For how long to watch its measurements
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(2..=3_600))]
    seconds: u64,
    /// Also write this limit for as long again, and then put back the one that it had. Nothing else writes to the device
    #[arg(long, value_name = "KW")]
    try_limit: Option<Number>,
}

fn parity(text: &str) -> Result<Parity, toml::de::Error> {
    toml::Value::from(text).try_into()
}

impl Probe {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Probe { address, unit, baud, parity, stop_bits, timeout_ms, seconds, try_limit } = self;
        let is_serial = address.contains('/');
        let entry = EquipmentConfig {
            device: "probed/device".into(),
            address: (!is_serial).then(|| address.clone()),
            serial: is_serial.then(|| address.clone().into()),
            unit: Some(unit),
            baud,
            parity,
            stop_bits,
            timeout_ms,
            ..EquipmentConfig::default()
        };
        static STOP: AtomicBool = AtomicBool::new(false);
        if try_limit.is_some() {
            ctrlc::set_handler(|| STOP.store(true, Ordering::Relaxed))?;
        }
        let report = probe(entry, Duration::from_secs(seconds), try_limit, &STOP);
        let report = report.with_context(|| format!("cannot probe unit {unit} at {address}"))?;
        let verdicts = [("readings", readings(&report.watch)), ("setpoints", setpoints(&report))];
        let marked = verdicts.iter().map(|(title, verdict)| match verdict {
            Ok(text) => (*title, format!("ok: {text}")),
            Err(text) => (*title, format!("NOT OK: {text}")),
        });
        let rows = findings(&report).into_iter().chain(marked).map(|(title, text)| vec![title.to_owned(), text]);
        align(rows).iter().for_each(|line| println!("{line}"));
        Ok(if verdicts.iter().all(|(_, verdict)| verdict.is_ok()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn findings(report: &Report) -> Vec<(&'static str, String)> {
    let (watch, list) = (&report.watch, |items: Vec<String>| Some(items.join(", ")).filter(|it| !it.is_empty()));
    let values = [watch.kw.map(in_kw), watch.volts.map(|it| format!("{it:.1} V to neutral"))];
    let answers = watch.usual_answer().zip(watch.answers.last());
    let control = |it: Result<_, &str>| Some(it.map_or_else(|why| format!("none: {why}"), |_| "yes".to_owned()));
    let rows = [
        ("device", list(report.identity.iter().map(|text| printable(text)).collect())),
        ("models", list(report.models.iter().map(u16::to_string).collect())),
        ("maximum", report.max_kw.map(in_kw)),
        ("now", list(values.into_iter().flatten().collect())),
        ("measures", watch.period.map(|period| format!("at least every {} ms", period.as_millis()))),
        (
            "answers",
            answers.map(|(usual, most)| format!("in {} ms, and {} ms at most", usual.as_millis(), most.as_millis())),
        ),
        ("limit", control(report.limit).filter(|_| !watch.is_a_meter)),
        ("reactive", control(report.reactive).filter(|_| !watch.is_a_meter)),
        ("trial", report.trial.iter().flatten().map(trial).next()),
    ];
    let quirks = report.quirks.iter().map(|quirk| ("quirk", quirk.clone()));
    rows.into_iter().filter_map(|(title, text)| Some((title, text?))).chain(quirks).collect()
}

fn in_kw(kw: Number) -> String {
    format!("{} kW", kw.to_f64())
}

fn trial(Trial { took, kw, restored_kw }: &Trial) -> String {
    let made = kw.map_or(String::new(), |kw| format!(", and then made {}", in_kw(kw)));
    format!("it took the limit in {} ms{made}. Its limit is now {}", took.as_millis(), in_kw(*restored_kw))
}

fn readings(watch: &Watch) -> Result<String, String> {
    if let Some((count, why)) = &watch.failures {
        return Err(format!("{count} polls gave no reading: {why}"));
    }
    let age = watch.age().ok_or("its registers stand still, so a gateway would take it for frozen")?.as_secs_f64();
    match watch.is_quick_enough() {
        _ if watch.kw.is_none() && watch.volts.is_none() => Err("it gives neither power nor voltage".to_owned()),
        true => Ok(format!("each is replaced by the age of {age:.1} s")),
        false => Err(format!("each is {age:.1} s old before the next comes, so what depends on it would fail safe")),
    }
}

fn setpoints(report: &Report) -> Result<String, String> {
    if let Some(Err(error)) = &report.trial {
        return Err(format!("{error:#}"));
    }
    let untried = if report.trial.is_none() { " (no write was tried)" } else { "" };
    match report.limit {
        _ if report.watch.is_a_meter => Ok("it is a meter, and takes none".to_owned()),
        Err(_) => Err("it cannot be limited".to_owned()),
        Ok(Reversion::None) => {
            Err("it has no reversion timer, so it keeps its last limit if its gateway dies".to_owned())
        }
        Ok(Reversion::ToFullPower) => {
            Err("its timer can only lift the limit, so it keeps its last limit if its gateway dies. \
            With `revert_s` it goes to full power, unless you have set a fallback in the inverter"
                .to_owned())
        }
        Ok(Reversion::ToFailsafe) => Ok(format!("if its gateway dies, its timer sets the fail-safe{untried}")),
    }
}
