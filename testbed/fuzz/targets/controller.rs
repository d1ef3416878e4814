//! No packet, bulk message or inspection message from a peer makes a controller panic.
//!
//! Random bytes would never name a session or a plan. So five controllers run a real plan, one of them from an empty
//! disk. The input damages their real messages, and is also sent whole: as each kind, and behind a session's true tag.

#![no_main]

use std::sync::LazyLock;

use poletop_controller::inspect::{Letter, Question, Reply};
use poletop_controller::{Action, Config, Controller, Instant};
use poletop_fuzz::{PLAN, damage};
use poletop_plan::{Contact, ControllerId, SealedSlice, Signatures};

static SLICES: LazyLock<Vec<SealedSlice>> =
    LazyLock::new(|| PLAN.slices.iter().map(|slice| slice.seal(|_| Vec::new())).collect());
static IDS: LazyLock<[ControllerId; 5]> = LazyLock::new(|| ["c0", "c1", "c2", "c3", "c4"].map(ControllerId::of));

type Handler = fn(&mut Controller, Instant, ControllerId, &[u8]);
const HANDLERS: [Handler; 3] = [Controller::handle_packet, Controller::handle_bulk, Controller::handle_inspection];

struct OnlyThePlan;

impl Signatures for OnlyThePlan {
    fn sealed_by(&self, body: &[u8], _: &[u8]) -> Option<ControllerId> {
        SLICES.iter().any(|slice| *slice.body == *body).then_some(IDS[0])
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        false
    }
}

fn boot(at: usize) -> Controller {
    let config = Config {
        id: IDS[at],
        boot: 1 + at as u64,
        contacts: Vec::new(),
        keepers: vec![Contact { name: "c0".into(), address: "".into() }],
        routes: Default::default(),
        trace: true,
        check_seal: Box::new(OnlyThePlan),
    };
    Controller::new(Instant(0), config, if at == 4 { Vec::new() } else { SLICES.clone() })
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    Reply::unpack(input);
    let (mut controllers, mut sent) = ([0, 1, 2, 3, 4].map(boot), 0_u16);
    controllers[0].publish(Instant(0), SLICES.clone(), true);
    for tick in 0..45 {
        let now = Instant(tick * 100_000);
        if tick == 35 {
            let survey = Letter { controller: IDS[2], id: 1, content: Question::Survey };
            controllers[0].inquire(now, IDS[1], vec![survey]);
            HANDLERS.iter().for_each(|handle| handle(&mut controllers[1], now, IDS[0], input));
        }
        for from in 0..IDS.len() {
            controllers[from].advance(now);
            while let Some(action) = controllers[from].poll_action() {
                let (handle, to, mut bytes) = match action {
                    Action::Packet { to, bytes } => (HANDLERS[0], to, bytes),
                    Action::Bulk { to, bytes } => (HANDLERS[1], to, bytes),
                    Action::Inspection { to, bytes } => (HANDLERS[2], to, bytes),
                    _ => continue,
                };
                let Some(to) = IDS.iter().position(|&id| id == to) else { continue };
                if tick == 36 {
                    bytes.splice(bytes.len().min(4).., input.iter().copied());
                }
                sent = sent.wrapping_add(1);
                damage(&mut bytes, sent, input);
                handle(&mut controllers[to], now, IDS[from], &bytes);
            }
        }
    }
});
