//! Looks at one SunSpec device through the gateway's own driver, for `poletop probe`.

use std::path::Path;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use poletop_number::Number;
use poletop_plan::Revision;
use sunspec::models::model1::Model1;
use tokio::time::sleep;

use super::block::{Wanted, spans};
pub use super::control::Reversion;
use super::measurements::Frame;
use super::quirks::Quirk;
use super::{Inverter, LIMIT, REACTIVE};
use crate::config::Kind;
use crate::ledger::Ledger;
use crate::modbus::{Equipment, HOPELESS, Line, Seat, Turn, WATCH, doubted_until, if_given, is_unanswered};
use crate::witness::Witness;
use crate::{DriverConfig, EquipmentConfig, Lease, Source, Write, now};

/// Enough to look at every base, with a late answer at each.
const MOST_TRIES: usize = 6;
/// How long a device has to show a limit.
const PATIENCE: Duration = Duration::from_secs(10);
/// As long as a gateway's.
const LEASE: Duration = Duration::from_secs(2);

/// Its address, and its words.
type Point = (u16, Vec<u16>);

pub struct Report {
    /// Its maker, model, version and serial number, as far as it gives them. They are the device's own text.
    pub identity: Vec<String>,
    pub models: Vec<u16>,
    pub max_kw: Option<Number>,
    /// Each control, or why there is none.
    pub limit: Result<Reversion, &'static str>,
    pub reactive: Result<Reversion, &'static str>,
    pub watch: Watch,
    pub trial: Option<Result<Trial>>,
    pub quirks: Vec<String>,
}

/// What some seconds of measurements showed.
#[derive(Default)]
pub struct Watch {
    pub is_a_meter: bool,
    /// The last that it gave. The voltage is that of its highest phase.
    pub kw: Option<Number>,
    pub volts: Option<f64>,
    /// How long each measurement took to read, from the quickest to the slowest.
    pub answers: Vec<Duration>,
    /// The longest that its registers stood still, or `None` if they never changed.
    pub period: Option<Duration>,
    /// How many polls gave no measurement, and why the last did not.
    pub failures: Option<(usize, String)>,
}

/// A limit has been written, and the one before has then been put back.
pub struct Trial {
    pub took: Duration,
    /// What the inverter made at the end.
    pub kw: Option<Number>,
    pub restored_kw: Number,
}

impl Watch {
    pub fn usual_answer(&self) -> Option<Duration> {
        self.answers.get(self.answers.len() / 2).copied()
    }

    /// How old a reading gets before the next replaces it. It is dated by the poll before its own, and one other request comes between.
    pub fn age(&self) -> Option<Duration> {
        Some(self.period? + self.usual_answer()?.max(WATCH) * 3)
    }

    pub fn is_quick_enough(&self) -> bool {
        self.age().is_some_and(|age| age <= HOPELESS)
    }

    fn note_failure(&mut self, why: String) {
        self.failures = Some((self.failures.take().map_or(1, |(count, _)| count + 1), why));
    }
}

/// Watches the device for so long. Only if there is a `trial_kw` is anything written: that limit, for as long again.
/// Once `stop` is set it ends early, and still puts the old limit back.
pub fn probe(entry: EquipmentConfig, span: Duration, trial_kw: Option<Number>, stop: &AtomicBool) -> Result<Report> {
    let unit = DriverConfig { sunspec: vec![entry], ..DriverConfig::default() }.units(Path::new(""));
    let unit = unit.map_err(|error| anyhow!("{}", error.root_cause()))?.remove(0);
    let Kind::SunSpec(options) = unit.kind.clone() else { unreachable!("it was listed as an inverter") };
    let (mut inverter, line) = (Inverter::new(unit.device.clone(), options), Line::new(unit.link.clone()));
    let seat = Rc::new(Seat::new(unit, Rc::new(Ledger::unheard(Rc::default()))));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let turn = &mut line.turn(&seat).await;
        let identity = inverter.introduce(turn).await?;
        let watch = inverter.watch(turn, span, stop).await?;
        let [limit, reactive] = [LIMIT, REACTIVE].map(|it| inverter.controls.get(it).map(|it| it.reversion()));
        let trial = match trial_kw {
            Some(kw) => Some(inverter.try_limit(turn, &seat.ledger, kw, span, stop).await),
            None => None,
        };
        let (models, quirks) = (inverter.reader.models(), inverter.reader.quirks.iter().map(ToString::to_string));
        let max_kw = inverter.ratings.max_kw;
        Ok(Report {
            identity,
            models: models.collect(),
            max_kw,
            limit,
            reactive,
            watch,
            trial,
            quirks: quirks.collect(),
        })
    })
}

impl Inverter {
    /// Opens it, and gives its identity.
    async fn introduce(&mut self, turn: &mut Turn<'_>) -> Result<Vec<String>> {
        for tries in 1.. {
            turn.connect().await?;
            match self.open(turn).await {
                Ok(()) => break,
                Err(error) if tries == MOST_TRIES || !is_unanswered(&error) => return Err(error),
                Err(error) => sleep(doubted_until(&error).unwrap_or_default().saturating_sub(now())).await,
            }
        }
        let wanted = Wanted::new(1, spans!(Model1: MN, MD, VR, SN));
        let Some(block) = if_given(self.reader.read(turn, &wanted).await)?.flatten() else { return Ok(Vec::new()) };
        let texts = wanted.points.iter().filter(|point| !block.unread.contains(&point.start)).map(|point| {
            let bytes = block.words[point.start.into()..point.end.into()].iter().flat_map(|word| word.to_be_bytes());
            String::from_utf8_lossy(&Vec::from_iter(bytes.take_while(|&byte| byte != 0))).trim().to_owned()
        });
        Ok(texts.filter(|text| !text.is_empty()).collect())
    }

    async fn watch(&mut self, turn: &mut Turn<'_>, span: Duration, stop: &AtomicBool) -> Result<Watch> {
        // The first measurement finds out which requests the device takes, and so is not timed.
        self.sensor.measure(&mut self.reader, turn).await.ok();
        let (mut watch, end, mut standing) = (Watch::default(), now() + span, None::<(Vec<u16>, Duration)>);
        while now() < end {
            ensure!(!stop.load(Ordering::Relaxed), "it was interrupted before anything was written");
            turn.connect().await?;
            let asked = now();
            match self.sensor.measure(&mut self.reader, turn).await.and_then(if_measured) {
                Ok(frame) => {
                    watch.answers.push(now() - asked);
                    (watch.is_a_meter, watch.volts) = (frame.form.is_a_meter, frame.highest_volts());
                    match self.believable_kw(&frame) {
                        Ok(kw) => watch.kw = kw,
                        Err(error) => watch.note_failure(format!("{error:#}")),
                    }
                    let signs = frame.signs_of_life().words;
                    let (last, since) = standing.get_or_insert((signs.clone(), asked));
                    if *last != signs || watch.period.is_some() {
                        watch.period = watch.period.max(Some(asked - *since));
                    }
                    if *last != signs {
                        standing = Some((signs, asked));
                    }
                }
                Err(error) => watch.note_failure(format!("{error:#}")),
            }
            sleep((asked + WATCH).saturating_sub(now())).await;
        }
        watch.answers.sort();
        Ok(watch)
    }

    async fn try_limit(
        &mut self,
        turn: &mut Turn<'_>,
        ledger: &Ledger,
        kw: Number,
        span: Duration,
        stop: &AtomicBool,
    ) -> Result<Trial> {
        turn.connect().await?;
        self.read_controls(turn, ledger).await?;
        let power = if_given(self.sensor.measure(&mut self.reader, turn).await)?.and_then(|it| it.kw().ok()?);
        if let Some((control, kw)) = self.controls.get_mut(LIMIT).zip(power) {
            control.note_power(kw);
        }
        let control = self.controls.get(LIMIT).map_err(|why| anyhow!(why))?;
        if let Some(why) = control.why_it_cannot_be_restored() {
            bail!("nothing was written, since it could not be put back: {why}");
        }
        let (points, restored_kw) = (control.points(), control.in_force(None).context("it shows no limit")?);
        ensure!(
            (Number::ZERO..restored_kw).contains(&kw),
            "the limit must be from 0 to under the {restored_kw} kW that it has now"
        );
        let (began, trial) = (now(), (kw, restored_kw));
        let outcome = async {
            self.hold(turn, ledger, trial, stop).await?;
            let took = now() - began;
            Ok(Trial { took, kw: self.await_obedience(turn, ledger, trial, span, stop).await?, restored_kw })
        };
        let outcome = outcome.await;
        let restored = self.hold(turn, ledger, (restored_kw, restored_kw), &AtomicBool::new(false)).await;
        restored.with_context(|| format!("its limit may not be back at {restored_kw} kW. {}", listed(&points)))?;
        let present = self.control(LIMIT).map(|control| control.points()).unwrap_or_default();
        let changed = Vec::from_iter(points.into_iter().filter(|point| !present.contains(point)));
        for (done, point) in changed.iter().enumerate() {
            let unrestored = || format!("its limit is back, but other settings are not. {}", listed(&changed[done..]));
            self.put_back(turn, point).await.with_context(unrestored)?;
        }
        outcome
    }

    /// Holds the limit for this long, and then for as long as a ramp could explain any more power. Gives its power by then.
    async fn await_obedience(
        &mut self,
        turn: &mut Turn<'_>,
        ledger: &Ledger,
        trial @ (limit, _): (Number, Number),
        span: Duration,
        stop: &AtomicBool,
    ) -> Result<Option<Number>> {
        let (mut witness, began) = (Witness::default(), now());
        loop {
            let power = self.hold(turn, ledger, trial, stop).await?;
            if let Some(kw) = power {
                witness.note_power(kw, self.ratings.max_kw, Some(limit), now());
                ensure!(!witness.has_long_exceeded(now()), "it shows the limit, but goes on making {} kW", kw.short());
            } else {
                witness.note_idle(now());
            }
            if now() >= began + span && witness.power_above(limit, now()).is_none() {
                return Ok(power);
            }
            sleep(WATCH).await;
        }
    }

    async fn put_back(&self, turn: &mut Turn<'_>, (address, words): &Point) -> Result<()> {
        let is_by_function_6 = self.reader.quirks.contains(&Quirk::NoFunction16);
        for (address, words) in (*address..).zip(words.chunks(if is_by_function_6 { 1 } else { words.len() })) {
            let end = now() + PATIENCE;
            let mut write = async || {
                turn.connect_surely().await?;
                if is_by_function_6 {
                    turn.write_register(address, words[0]).await
                } else {
                    turn.write_registers(address, words).await
                }
            };
            while let Err(error) = write().await {
                ensure!(now() < end, error);
                sleep(WATCH).await;
            }
        }
        Ok(())
    }

    /// Writes and polls as a gateway does, until the device shows the limit. Gives its power by then.
    async fn hold(
        &mut self,
        turn: &mut Turn<'_>,
        ledger: &Ledger,
        (value, failsafe): (Number, Number),
        stop: &AtomicBool,
    ) -> Result<Option<Number>> {
        let end = now() + PATIENCE;
        loop {
            ensure!(!stop.load(Ordering::Relaxed), "the trial was interrupted, and the old limit is back");
            let write = Write {
                device: self.device.clone(),
                output: LIMIT.into(),
                value,
                source: Source::Rule,
                revision: Revision(0),
                version: 0,
                host: "probe".into(),
                lease: Some(Lease::new(failsafe, now() + LEASE)),
                hold: None,
            };
            match self.step(turn, ledger, &write).await {
                Err(_) if now() < end => sleep(WATCH).await,
                outcome => return outcome,
            }
        }
    }

    /// It fails unless the device shows the limit, and needs no request but to restart its timer. A slow one always needs that.
    async fn step(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, write: &Write) -> Result<Option<Number>> {
        const NOT_HELD: &str = "it acknowledges the limit, but does not hold it";
        turn.connect().await?;
        let was_needed = self.write(turn, write).await?;
        self.read_controls(turn, ledger).await?;
        let has_a_timer = write.failsafe() != Some(write.value);
        let is_shown = self.shows(LIMIT, write.value) == Some(true) || self.has_rounded(LIMIT, write.value);
        ensure!(is_shown && (!was_needed || has_a_timer && !self.is_midway(LIMIT)), NOT_HELD);
        Ok(if_given(self.sensor.measure(&mut self.reader, turn).await.and_then(if_measured))?
            .and_then(|it| it.kw().ok()?))
    }
}

/// For someone who must put them back by hand.
fn listed(points: &[Point]) -> String {
    let registers = points.iter().flat_map(|(address, words)| (*address..).zip(words));
    format!("It had {}", Vec::from_iter(registers.map(|(address, word)| format!("{word} at {address}"))).join(", "))
}

fn if_measured(frame: Frame) -> Result<Frame> {
    frame.why_void().map_or(Ok(frame), |why| Err(anyhow!(why)))
}
