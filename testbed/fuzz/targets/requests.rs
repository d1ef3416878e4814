//! Nothing that an operator or a gateway asks of the keepers makes one panic.
//!
//! Three keepers start from disks on which a device has just been moved. The input is given to them as a change in the API's
//! JSON, as requests for permits, and as damage to a holder's word that it has let go. Every signature is taken to be true.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_fuzz::damaged;
use poletop_inspect::api::{Draft, PeriodsQuery};
use poletop_keeper::{Action, Answer, Change, Config, Keeper, ProgramText, Request, Role, Ticket};
use poletop_language::{Grid, Number};
use poletop_operator::api::SignedChange;
use poletop_plan::permit::{LetGo, PermitRequest, PermitRequests, SavedState};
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
                Action::Compile(job) => self.keepers[at].handle_compiled(job.run(&mut Default::default())),
                Action::Answer { answer, .. } => self.answers.push(answer),
                _ => {}
            }
        }
        has_acted
    }
}

fn request(gateway: &str, let_go: Option<LetGo>) -> PermitRequests {
    vec![(NodeId::of(gateway), PermitRequest { nonce: 1, terms: None, let_go, sent: None, search: None })]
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
    cluster.pass_on(request(HOLDER, None));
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
    let device = DeviceName { table: "inverter".into(), id: "i1".into() };
    let states = vec![SavedState { device, name: "wear".into(), columns: vec![("x".into(), Number::ONE)] }];
    let word = encode(&request(HOLDER, Some(LetGo { number: 1_000_000, states, signature: Vec::new() })));
    let requests = match input {
        [b'd', blows @ ..] => postcard::from_bytes(&damaged(&word, blows)),
        [b'r', bytes @ ..] => postcard::from_bytes(bytes),
        _ => return,
    };
    if let Ok(requests) = requests {
        let mut cluster = Cluster::boot(DISKS.clone());
        cluster.pass_on(requests);
        cluster.pass_on(request("bus/b2", None));
        // Otherwise the target would no longer reach the code that it is for.
        assert!(input != b"d" || cluster.leader().status().held.is_empty());
    }
});
