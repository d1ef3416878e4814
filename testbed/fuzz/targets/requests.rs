//! Nothing that an operator or a gateway asks of the keepers makes one panic.
//!
//! Three keepers start from disks on which a device has just been moved. The input is given to them as a change in the API's
//! JSON, as requests for permits, and as damage to a holder's word of what it has sent and let go of. Every signature is taken to
//! be true. It may also be damage to those disks, behind their checksums, which is what a stolen leader could send as its log.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_fuzz::damaged;
use poletop_inspect::api::{Draft, PeriodsQuery};
use poletop_keeper::{Action, Answer, Change, Config, Keeper, ProgramText, Request, Role, Ticket};
use poletop_language::{Grid, Number};
use poletop_operator::api::SignedChange;
use poletop_plan::kept::SavedState;
use poletop_plan::permit::{Later, LetGo, PermitRequest, PermitRequests, SentCommand, SentCommands};
use poletop_plan::{Contact, DeviceName, NodeId};
use poletop_protocol::message::encode;

const NAMES: [&str; 3] = ["a", "b", "c"];
const HOLDER: &str = "bus/b1";
const PROGRAM: &str = "table bus(id; controller) at controller. table inverter(id; bus) at bus.
    fact cap(inverter; kw: 0..9) at inverter. input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter. failsafe limit(I, 0) if inverter(I, _).
    state wear(inverter; x: 0..9 starts 0) at inverter kept. rate wear(I, V) if inverter(I, B), voltage(B, V).
    limit(I, Kw / X) if cap(I, Kw), wear(I, X).";

type Disks = [Vec<Vec<u8>>; 3];

struct Cluster {
    keepers: [Keeper; 3],
    disks: Disks,
    now: Duration,
    answers: Vec<Answer>,
}

impl Cluster {
    /// Runs until it has a leader that may save.
    fn boot(disks: Disks) -> Cluster {
        let keeper = |at: usize| {
            let keepers = NAMES.map(|name| Contact { name: name.into(), address: "".into() }).into();
            let (seal, signer) = (Arc::new(|_: &[u8]| Vec::new()), Box::new(|_: &[u8], _: &[u8]| Some(NodeId::of(HOLDER))));
            let config = Config { name: NAMES[at].into(), boot: disks[at].len() as u64, keepers, seal, signer };
            Keeper::new(Instant(0), Duration::ZERO, config, disks[at].clone())
        };
        let mut cluster = Cluster { keepers: [0, 1, 2].map(keeper), disks, now: Duration::ZERO, answers: Vec::new() };
        cluster.run(30);
        cluster
    }

    fn leader(&mut self) -> &mut Keeper {
        self.keepers.iter_mut().find(|keeper| keeper.role() == Role::Leader).expect("one leads")
    }

    fn ask_for(&mut self, id: &str, change: Change) {
        self.leader().submit(Ticket(0), Request::unsigned(id, change));
        self.run(3);
    }

    fn pass_on(&mut self, requests: PermitRequests) {
        self.leader().handle_permit_requests(NodeId::of("a"), requests);
        self.run(3);
    }

    fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.now += Duration::from_millis(100);
            while (0..3).filter(|&at| self.advance(at)).count() > 0 {}
        }
    }

    /// Whether it did anything.
    fn advance(&mut self, at: usize) -> bool {
        self.keepers[at].advance(Instant(0) + self.now, self.now);
        let actions = Vec::from_iter(std::iter::from_fn(|| self.keepers[at].poll_action()));
        let has_acted = !actions.is_empty();
        for action in actions {
            match action {
                Action::Send { to, bytes } => {
                    let to = NAMES.iter().position(|name| NodeId::of(name) == to);
                    to.into_iter().for_each(|to| self.keepers[to].handle_message(NodeId::of(NAMES[at]), bytes.clone()));
                }
                Action::Write { record, replace } => {
                    self.disks[at].retain(|_| !replace);
                    self.disks[at].push(record);
                    self.keepers[at].handle_written(Ok(()));
                }
                Action::Chore(chore) => self.keepers[at].handle_done(chore.run()),
                Action::Compile(job) => self.keepers[at].handle_compiled(job.run(&mut Default::default())),
                Action::Answer { answer, .. } => self.answers.push(answer),
                _ => {}
            }
        }
        has_acted
    }
}

/// It says that the inverter was sent a command with this stamp.
fn request(gateway: &str, let_go: Option<LetGo>, stamp: u64) -> PermitRequests {
    let commands = vec![SentCommand::none(inverter(), "close".into(), stamp, Later::Lost)];
    let sent = Some(Box::new(SentCommands { commands, signature: Vec::new() }));
    vec![(NodeId::of(gateway), PermitRequest { nonce: stamp, terms: None, let_go, sent, kept: None, inventory: None, search: None })]
}

fn inverter() -> DeviceName {
    DeviceName { table: "inverter".into(), id: "i1".into() }
}

/// One keeper's disk is damaged, and it is given the only log, so that it leads with it.
fn start_from_damaged_disks(blows: &[u8]) {
    let bodies = DISKS[0].iter().map(|record| &record[..record.len() - 32]);
    let disk = bodies.zip(0..).map(|(body, nth)| {
        let blows = Vec::from_iter(blows.chunks(6).filter(|blow| blow[0] % 32 == nth).flat_map(|blow| &blow[1..]).copied());
        let body = damaged(body, &blows);
        [&body[..], &blake3::derive_key("poletop keeper disk 4", &body)].concat()
    });
    let mut cluster = Cluster::boot([disk.collect(), Vec::new(), Vec::new()]);
    cluster.keepers.iter().for_each(|keeper| drop((keeper.status(), keeper.snapshot().facts())));
    // Otherwise the target would no longer reach the code that it is for.
    assert!(!blows.is_empty() || cluster.leader().status().held.len() == 1);
}

static DISKS: LazyLock<Disks> = LazyLock::new(|| {
    let deploy = |bus: &str| {
        let controllers = "id,kind\na,substation\nb,substation\nc,substation\nd,substation\n".to_owned();
        let files = [("controller", controllers), ("bus", "id,controller\nb1,a\nb2,b\n".into()), ("inverter", format!("id,bus\ni1,{bus}\n"))];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap();
        Change::deploy(Some(ProgramText { name: "fuzz.rules".into(), text: PROGRAM.into() }), Some(&grid))
    };
    let mut cluster = Cluster::boot(Disks::default());
    cluster.ask_for("first", deploy("b1"));
    (1..3).for_each(|stamp| cluster.pass_on(request(HOLDER, None, stamp)));
    cluster.ask_for("move", deploy("b2"));
    assert_eq!(cluster.leader().status().held.len(), 1, "{:?}", cluster.answers);
    cluster.disks
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    _ = (serde_json::from_slice::<Draft>(input), serde_json::from_slice::<PeriodsQuery>(input));
    if let Ok(SignedChange { id, change, .. }) = serde_json::from_slice(input) {
        let mut cluster = Cluster::boot(DISKS.clone());
        cluster.ask_for(&id, change);
        cluster.keepers.iter().for_each(|keeper| drop((keeper.status(), keeper.snapshot().facts())));
    }
    let states = vec![SavedState { device: inverter(), name: "wear".into(), columns: vec![("x".into(), Number::ONE)], stamp: Default::default() }];
    let word = encode(&request(HOLDER, Some(LetGo { number: 1_000_000, states, ..LetGo::default() }), 3));
    let requests = match input {
        [b'd', blows @ ..] => postcard::from_bytes(&damaged(&word, blows)),
        [b'r', bytes @ ..] => postcard::from_bytes(bytes),
        [b'k', blows @ ..] => return start_from_damaged_disks(blows),
        _ => return,
    };
    if let Ok(requests) = requests {
        let mut cluster = Cluster::boot(DISKS.clone());
        cluster.pass_on(requests);
        cluster.pass_on(request("bus/b2", None, 4));
        // Otherwise the target would no longer reach the code that it is for.
        assert!(input != b"d" || cluster.leader().status().held.is_empty());
    }
});
