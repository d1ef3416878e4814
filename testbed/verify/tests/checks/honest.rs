//! The record of a small run that keeps every promise, written by hand so that tests can doctor it.
//!
//! `pole` holds bus `a`, and `head` holds bus `b`. Each 200 ms both buses report, `pole` sends its choice up, `head`
//! answers, and `pole` serves the sum to `a`. Bus `a` counts up for the first second, and then all is still.

use poletop_controller::{Remote, Trace};
use poletop_device::DeviceTime;
use poletop_language::{Grid, Number};
use poletop_plan::{ControllerId, DeviceName, Input, Output, PlanName, Revision};
use poletop_record::{
    Answer, HistoryEntry, InputRecord, Operation, Outcome, Record, Saved, Series, Source, Time, Traces, Write,
};
use poletop_scenario::{ProgramText, Roster};

pub const ROUNDS: u64 = 50;
/// The gateway's clock is this far ahead of the plant's.
const OFFSET: u64 = 7_000_000;

const PROGRAM: &str = r#"
    table bus(id; controller) at controller.
    table lamp(id; bus) at bus.
    input level(bus; x: number) at bus.
    output glow(lamp; x: number) at lamp.
    failsafe glow(L, -1) if lamp(L, _).
    total(sum X) if level(_, X).
    glow(L, X) if lamp(L, _), total(X).
"#;

/// A record whose traces are still open to change.
pub struct Story {
    pub record: Record,
    pub pole: Vec<Trace>,
    pub head: Vec<Trace>,
}

pub fn ms(millis: u64) -> Time {
    Time(1000 * millis)
}

pub fn number(whole: u64) -> Number {
    Number::from_integer(whole as i64).unwrap()
}

pub fn on_device(time: Time) -> DeviceTime {
    DeviceTime(time.0 + OFFSET)
}

impl Story {
    pub fn new() -> Story {
        let glow = Output {
            device: device("lamp", "l"),
            name: "glow".into(),
            kind: poletop_plan::OutputKind::Leased { failsafe: number(1).negated() },
        };
        let (pole, head) = (vec![started("pole", "a", vec![glow])], vec![started("head", "b", Vec::new())]);
        let mut story = Story { record: empty_record(), pole, head };
        (1..=ROUNDS).for_each(|round| story.round(round));
        story
    }

    /// In round N, each controller's choice is number 2 N and its answer 2 N + 1.
    fn round(&mut self, round: u64) {
        let (taken, level) = (ms(200 * round), round.min(5));
        let (choice, answer, expires) = (2 * round, 2 * round + 1, ms(200 * round + 1990));
        self.series("a").push(taken, &[number(0), number(level)]);
        self.series("b").push(taken, &[number(round), number(10)]);

        let remote = |name, number| Some(Remote { controller: ControllerId::of(name), boot: 1, number });
        let chose = |children| Trace::Chose { part: 0, choice, readings: vec![Some(on_device(taken))], children };
        let (version, value) = (level, number(10 + level));
        self.head.extend([chose(vec![remote("pole", choice)]), Trace::Answered { answer, choice, parent: None }]);
        self.pole.extend([
            chose(Vec::new()),
            Trace::Answered { answer, choice, parent: remote("head", answer) },
            Trace::Served { answer, expires: on_device(expires), outputs: vec![(0, version, value)] },
        ]);
        if level == round {
            let (at, controller, revision) = (ms(200 * round + 60), ControllerId::of("pole"), Revision(1));
            let (source, outcome) = (Source::Rule, Outcome::Applied);
            self.writes().push(Write { at, controller, revision, version, value, source, outcome, expires });
        }
        self.last_write().expires = expires;
    }

    pub fn series(&mut self, bus: &str) -> &mut Series {
        self.record.plant.readings.get_mut("level").unwrap().devices.entry(bus.into()).or_default()
    }

    pub fn writes(&mut self) -> &mut Vec<Write> {
        self.record.plant.writes.entry("glow".into()).or_default().entry("l".into()).or_default()
    }

    pub fn last_write(&mut self) -> &mut Write {
        self.writes().last_mut().unwrap()
    }

    pub fn finish(mut self) -> Record {
        for (name, said) in [("pole", self.pole), ("head", self.head)] {
            let mut traces = Traces::new(ControllerId::of(name), 1);
            said.iter().for_each(|trace| traces.push(trace));
            self.record.traces.push(traces);
        }
        self.record
    }
}

fn device(table: &str, id: &str) -> DeviceName {
    DeviceName { table: table.into(), id: id.into() }
}

fn started(controller: &str, bus: &str, outputs: Vec<Output>) -> Trace {
    let inputs = vec![Input { device: device("bus", bus), name: "level".into(), columns: ["x".into()].into() }];
    let site = ControllerId::of(controller).home_site();
    Trace::Started { part: 0, site, plan: PlanName(1), revision: Revision(1), inputs, outputs }
}

fn empty_record() -> Record {
    let files = [
        ("controller", "id,substation,kind\nhead,s,substation\npole,s,pole\n"),
        ("bus", "id,controller\na,pole\nb,head\n"),
        ("lamp", "id,bus\nl,a\n"),
    ];
    let grid = Grid::parse(files.map(|(name, text)| (name.into(), text.into()))).unwrap();
    let mut record = Record::default();
    (record.run.roster, record.run.zero, record.run.end) = (Roster::of(&grid), ms(300), ms(200 * ROUNDS + 100));
    record.run.history = Some(vec![HistoryEntry { revision: Revision(1), request: "first".into() }]);
    record.operator.push(operation("first", Time(0), Answer::Saved(Revision(1))));
    let program = ProgramText { name: "sum.rules".into(), text: PROGRAM.into() };
    record.revisions.insert(Revision(1), Saved { program, grid });
    record.plant.clock_offsets.insert("s".into(), OFFSET);
    // The program does not read the first column, which never stops changing.
    let columns = vec!["unread".into(), "x".into()];
    record.plant.readings.insert("level".into(), InputRecord { key: "bus".into(), columns, ..Default::default() });
    record
}

pub fn operation(request: &str, sent: Time, answer: Answer) -> Operation {
    let (verb, what, answered) = ("deploy".into(), "sum.rules".into(), Time(sent.0 + 100_000));
    Operation { sent, answered, verb, what, request: request.into(), answer }
}
