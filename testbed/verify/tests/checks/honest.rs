//! The record of a small run that keeps every promise, written by hand so that tests can doctor it.
//!
//! The gateway `a` is under `pole`, and the gateway `b` under the root, `head`. Each 200 ms both buses report, `pole`
//! sends its choice up, `head` answers, and `a` gives the sum to its lamp. Bus `a` counts up for the first second, and
//! then all is still.

use poletop_language::{Grid, Number};
use poletop_plan::{Command, DeviceName, Input, Lane, NodeId, Output, OutputKind, PlanName, Revision};
use poletop_protocol::{Instant, Reading, Remote, Trace};
use poletop_record::{
    Answer, HistoryEntry, InputRecord, Operation, Record, Saved, Series, Source, Time, Traces, Write,
};
use poletop_scenario::{ProgramText, Roster};

pub const ROUNDS: u64 = 50;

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
    pub a: Vec<Trace>,
    pub b: Vec<Trace>,
}

pub fn ms(millis: u64) -> Time {
    Time(1000 * millis)
}

pub fn number(whole: u64) -> Number {
    Number::from_integer(whole as i64).unwrap()
}

/// The plant has put its gateways' traces on its own clock.
pub fn instant(time: Time) -> Instant {
    Instant(time.0 as i64)
}

pub fn remote(name: &str, number: u64) -> Remote {
    Remote { controller: NodeId::of(name), boot: 1, number }
}

/// Of equipment, whose values are in the plant's record.
pub fn sampled(at: Time) -> Option<Reading> {
    Some(Reading { taken: instant(at), own: None })
}

impl Story {
    pub fn new() -> Story {
        let glow = lamps("glow", OutputKind::leased(number(1).negated()));
        let mut story = Story::begin(PROGRAM, vec![input("level", device("bus", "a"), 0)], vec![glow]);
        (1..=ROUNDS).for_each(|round| story.round(round));
        story
    }

    /// Before the first round. The inputs and outputs are those of the gateway `a`.
    pub fn begin(program: &str, inputs: Vec<Input>, outputs: Vec<Output>) -> Story {
        let started = |inputs, outputs| {
            vec![Trace::Started {
                part: 0,
                program: Default::default(),
                plan: PlanName(1),
                revision: Revision(1),
                inputs,
                outputs,
            }]
        };
        let (a, b) = (started(inputs, outputs), started(vec![input("level", device("bus", "b"), 0)], Vec::new()));
        let (pole, head) = (started(Vec::new(), Vec::new()), started(Vec::new(), Vec::new()));
        Story { record: empty_record(program), pole, head, a, b }
    }

    /// In round N, each node's choice going up is number 2 N, and each controller's answer is 2 N + 1.
    fn round(&mut self, round: u64) {
        let (taken, level) = (ms(200 * round), round.min(5));
        let (choice, answer, expires) = (2 * round, 2 * round + 1, ms(200 * round + 1990));
        self.series("a").push(taken, &[number(0), number(level)]);
        self.series("b").push(taken, &[number(round), number(10)]);

        let read = Trace::Read { part: 0, choice, readings: vec![sampled(taken)] };
        let (version, value) = (level, number(10 + level));
        self.b.push(read.clone());
        self.head.extend([
            Trace::Chose { part: 0, choice: answer, children: vec![remote("pole", choice), remote("bus/b", choice)] },
            Trace::Answered { answer, lane: 0, parent: None },
        ]);
        self.pole.extend([
            Trace::Chose { part: 0, choice, children: vec![remote("bus/a", choice)] },
            Trace::Chose { part: 0, choice: answer, children: vec![remote("bus/a", choice)] },
            Trace::Answered { answer, lane: 1, parent: Some(remote("head", answer)) },
        ]);
        let outputs = vec![(0, version, Command::Set(value))];
        self.a.extend([
            read,
            Trace::Served {
                part: 0,
                host: NodeId::of("pole"),
                answer: remote("pole", answer),
                expires: instant(expires),
                outputs,
            },
        ]);
        if level == round {
            let (at, controller, revision) = (ms(200 * round + 60), NodeId::of("pole"), Revision(1));
            let source = Source::Rule;
            self.writes().push(Write { at, controller, revision, version, value, source, expires });
        }
        self.last_write().expires = expires;
    }

    pub fn series(&mut self, bus: &str) -> &mut Series {
        self.record.plant.readings.get_mut("level").unwrap().devices.entry(bus.into()).or_default()
    }

    /// Gives a bus another level in each round.
    pub fn resample(&mut self, bus: &str, level: impl Fn(u64) -> u64) {
        *self.series(bus) = Series::default();
        (1..=ROUNDS).for_each(|round| self.series(bus).push(ms(200 * round), &[number(0), number(level(round))]));
    }

    pub fn writes(&mut self) -> &mut Vec<Write> {
        self.record.plant.writes.entry("glow".into()).or_default().entry("l".into()).or_default()
    }

    pub fn last_write(&mut self) -> &mut Write {
        self.writes().last_mut().unwrap()
    }

    pub fn finish(mut self) -> Record {
        for (name, said) in [("pole", self.pole), ("head", self.head), ("bus/a", self.a), ("bus/b", self.b)] {
            let mut traces = Traces::new(NodeId::of(name), 1);
            for trace in &said {
                traces.push(trace);
                if let Trace::Served { answer, .. } = trace {
                    traces.served_at.push(ms(200 * (answer.number / 2) + 60));
                }
            }
            if name.starts_with("bus/") { &mut self.record.plant.traces } else { &mut self.record.traces }.push(traces);
        }
        self.record
    }
}

pub fn device(table: &str, id: &str) -> DeviceName {
    DeviceName { table: table.into(), id: id.into() }
}

pub fn input(name: &str, device: DeviceName, lane: Lane) -> Input {
    Input {
        device,
        name: name.into(),
        columns: ["x".into()].into(),
        lane,
        is_optional: false,
        is_timed: false,
        is_scheduled: false,
        held_for: Default::default(),
        known_as: None,
    }
}

/// An output of the one lamp.
pub fn lamps(name: &str, kind: OutputKind) -> Output {
    Output { device: device("lamp", "l"), name: name.into(), kind, awaits_reports: false }
}

fn empty_record(program: &str) -> Record {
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
    let program = ProgramText { name: "sum.rules".into(), text: program.into() };
    record.revisions.insert(Revision(1), Saved::alone(program, grid));
    // The program does not read the first column, which never stops changing.
    let columns = vec!["unread".into(), "x".into()];
    record.plant.readings.insert("level".into(), InputRecord { key: "bus".into(), columns, ..Default::default() });
    record
}

pub fn operation(request: &str, sent: Time, answer: Answer) -> Operation {
    let (verb, what, answered) = ("deploy".into(), "sum.rules".into(), Time(sent.0 + 100_000));
    Operation { sent, answered, verb, what, request: request.into(), answer }
}
