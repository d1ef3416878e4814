use poletop_device::{
    ConnectionId, DeviceId, Effect, Event, FromDevice, Gateway, Holder, InForce, Offered, Setpoint, ToDevice, Violation,
};
use poletop_number::Number;
use poletop_plan::{ControllerId, Revocation};

use crate::{claim, claimant, inverter, ms, setpoint, wanted};

const A: ConnectionId = ConnectionId(1);
const B: ConnectionId = ConnectionId(2);

/// One inverter, which A holds on channel 0 at epoch 5.
struct Bench {
    gateway: Gateway,
    device: DeviceId,
    /// The time in milliseconds, version and effect of each.
    actuations: Vec<(u64, u64, Effect)>,
}

impl Bench {
    fn new() -> Bench {
        let mut gateway = Gateway::default();
        let device = gateway.add_device(inverter());
        gateway.handle_opened(ms(0), A, ControllerId(A.0));
        gateway.handle_opened(ms(0), B, ControllerId(B.0));
        let mut bench = Bench { gateway, device, actuations: Vec::new() };
        bench.say(0, A, claim(0, 5));
        bench
    }

    fn say(&mut self, at_ms: u64, from: ConnectionId, message: ToDevice) -> Vec<(ConnectionId, FromDevice)> {
        self.gateway.handle_message(ms(at_ms), from, message).unwrap();
        self.sent()
    }

    fn wait(&mut self, until_ms: u64) -> Vec<(ConnectionId, FromDevice)> {
        while let Some(due) = self.gateway.poll_timeout().filter(|&due| due <= ms(until_ms)) {
            self.gateway.handle_timeout(due);
        }
        self.sent()
    }

    fn sent(&mut self) -> Vec<(ConnectionId, FromDevice)> {
        let mut sent = Vec::new();
        while let Some(event) = self.gateway.poll_event() {
            match event {
                Event::Send { connection, message } => sent.push((connection, message)),
                Event::Actuate(done) => self.actuations.push((done.at.0 / 1000, done.setpoint.version, done.effect)),
                Event::Close(connection) => assert_eq!(connection, A, "only A is ever revoked"),
            }
        }
        sent
    }
}

fn write(version: u64, expires_ms: u64) -> ToDevice {
    ToDevice::Write { channel: 0, output: 0, setpoint: setpoint(version, 3.0, expires_ms) }
}

fn renew(version: u64, expires_ms: u64) -> ToDevice {
    ToDevice::Renew { channel: 0, output: 0, version, expires: ms(expires_ms) }
}

fn lapsed(version: u64) -> FromDevice {
    FromDevice::Lapsed { channel: 0, output: 0, version }
}

fn closed(channel: u32, epoch: u64, quiet_ms: Option<u32>) -> FromDevice {
    FromDevice::Closed { channel, holder: Holder { claimant: claimant(epoch), quiet_ms, standing: 0 } }
}

fn claimed(channel: u32, last: Option<(Setpoint, bool)>) -> FromDevice {
    let outputs = vec![last.map(|(setpoint, lapsed)| InForce { setpoint, lapsed })];
    FromDevice::Claimed { channel, readings: Vec::new(), outputs }
}

const BY_A: Effect = Effect::Applied { by: A };

#[test]
fn only_a_higher_epoch_takes_a_device_and_its_old_holder_then_talks_to_nobody() {
    let mut bench = Bench::new();
    bench.say(10, A, write(1, 2_000));
    bench.say(20, A, renew(1, 2_200));
    assert_eq!(bench.say(50, B, claim(1, 4)), [(B, closed(1, 5, Some(30)))]);
    assert_eq!(bench.say(60, B, claim(2, 5)), [(B, closed(2, 5, Some(40)))]);
    let in_force = Some((setpoint(1, 3.0, 2_200), false));
    assert_eq!(bench.say(70, B, claim(0, 6)), [(A, closed(0, 6, Some(0))), (B, claimed(0, in_force))]);

    for message in [write(2, 9_000), renew(1, 9_000), ToDevice::Release { channel: 0 }] {
        assert_eq!(bench.say(80, A, message), []);
    }
    assert_eq!(bench.wait(9_000), [(B, lapsed(1))]);
    assert_eq!(bench.actuations, [(10, 1, BY_A), (2_200, 1, Effect::Lapsed)]);
}

#[test]
fn a_holder_may_claim_again_with_its_epoch() {
    assert_eq!(Bench::new().say(0, A, claim(1, 5)), [(A, closed(0, 5, Some(0))), (A, claimed(1, None))]);
}

#[test]
fn the_fence_and_the_lease_outlive_their_channel() {
    let endings: [fn(&mut Bench); 2] =
        [|bench| bench.gateway.handle_closed(A), |bench| drop(bench.say(10, A, ToDevice::Release { channel: 0 }))];
    for end in endings {
        let mut bench = Bench::new();
        bench.say(10, A, write(1, 2_000));
        end(&mut bench);
        assert_eq!(bench.say(20, A, write(2, 3_000)), []);
        assert_eq!(bench.say(30, B, claim(0, 5)), [(B, closed(0, 5, None))]);
        assert_eq!(bench.wait(5_000), []);
        assert_eq!(bench.actuations, [(10, 1, BY_A), (2_000, 1, Effect::Lapsed)]);
    }
}

#[test]
fn repeated_and_backward_writes_are_not_hidden() {
    let mut bench = Bench::new();
    for version in [7, 7, 3] {
        bench.say(0, A, write(version, 2_000));
    }
    assert_eq!(bench.actuations, [(0, 7, BY_A), (0, 7, BY_A), (0, 3, BY_A)]);
}

#[test]
fn a_renewal_only_lengthens_the_lease_in_force() {
    let mut bench = Bench::new();
    bench.say(0, A, write(2, 2_000));
    assert_eq!(bench.say(1_000, A, renew(2, 3_000)), []);
    assert_eq!(bench.say(1_100, A, renew(2, 1_500)), []);
    assert_eq!(bench.say(1_200, A, renew(1, 9_000)), [(A, lapsed(1))]);
    assert_eq!(bench.wait(2_999), []);
    // Nobody woke the gateway at 3 s, and the renewal is too late all the same.
    assert_eq!(bench.say(3_500, A, renew(2, 9_000)), [(A, lapsed(2)), (A, lapsed(2))]);
    assert_eq!(bench.actuations, [(0, 2, BY_A), (3_000, 2, Effect::Lapsed)]);
    assert_eq!(bench.gateway.poll_timeout(), None);
}

#[test]
fn a_write_may_end_sooner_than_the_one_it_replaces() {
    let mut bench = Bench::new();
    bench.say(0, A, write(1, 2_000));
    bench.say(0, A, write(2, 500));
    assert_eq!(bench.wait(500), [(A, lapsed(2))]);
    assert_eq!(bench.wait(9_000), []);
}

#[test]
fn a_late_write_is_the_last_write_and_ends_the_running_lease() {
    let mut bench = Bench::new();
    bench.say(0, A, write(1, 2_000));
    assert_eq!(bench.say(900, A, write(2, 900)), [(A, lapsed(1)), (A, lapsed(2))]);
    assert_eq!(bench.say(910, A, renew(1, 9_000)), [(A, lapsed(1))]);
    assert_eq!(bench.say(920, A, renew(2, 9_000)), [(A, lapsed(2))]);
    assert_eq!(bench.say(930, B, claim(0, 6))[1], (B, claimed(0, Some((setpoint(2, 3.0, 900), true)))));
    bench.wait(9_000);
    assert_eq!(bench.actuations, [(0, 1, BY_A), (900, 1, Effect::Lapsed), (900, 2, Effect::Expired { by: A })]);
}

#[test]
fn the_holder_gets_the_columns_that_it_asked_for() {
    let mut bench = Bench::new();
    let inputs = vec![wanted("stamp", &["at_s", "absent"]), wanted("power", &["limit_kw", "kw"])];
    bench.say(0, B, ToDevice::Claim { channel: 3, device: inverter(), claimant: claimant(6), inputs, outputs: vec![] });
    let [one, two] = [1.0, 2.0].map(Number::from_f64);
    bench.gateway.handle_reading(bench.device, &Offered::new("stamp", &["at_s"]), ms(5), &[one]);
    bench.gateway.handle_reading(bench.device, &Offered::new("power", &["kw", "limit_kw"]), ms(5), &[one, two]);
    let reading = poletop_device::Reading { input: 1, taken: ms(5), values: [two, one].into() };
    assert_eq!(bench.sent(), [(B, FromDevice::Reading { channel: 3, reading })]);
}

#[test]
fn what_no_controller_would_say_is_a_violation() {
    let mut bench = Bench::new();
    let mut refusal = |message| bench.gateway.handle_message(ms(0), A, message).unwrap_err();
    assert_eq!(refusal(claim(0, 9)), Violation::ChannelInUse(0));
    assert_eq!(
        refusal(ToDevice::Renew { channel: 0, output: 1, version: 0, expires: ms(0) }),
        Violation::NoSuchOutput(0, 1)
    );
    let outputs = (0..256).map(|n| format!("o{n}").into()).collect();
    let greedy = ToDevice::Claim { channel: 1, device: inverter(), claimant: claimant(9), inputs: vec![], outputs };
    assert_eq!(refusal(greedy), Violation::TooManyPorts);
}

fn revoke_a() -> ToDevice {
    ToDevice::Revoke(Revocation::unsealed(vec![ControllerId(A.0)]))
}

#[test]
fn what_a_revoked_controller_wrote_lapses_and_its_successor_claims_again() {
    let mut bench = Bench::new();
    bench.say(0, A, write(u64::MAX, 9_000));
    bench.say(0, B, claim(0, 6));
    bench.say(0, B, renew(u64::MAX, 10_000));
    assert_eq!(bench.say(5, B, revoke_a()), [(B, lapsed(u64::MAX)), (B, closed(0, 6, None))]);
    assert_eq!(bench.actuations, [(0, u64::MAX, BY_A), (5, u64::MAX, Effect::Lapsed)]);
    assert_eq!(bench.say(6, B, claim(1, 5)), [(B, closed(1, 6, None))]);
    assert_eq!(bench.say(6, B, claim(2, 7)), [(B, claimed(2, None))]);
    assert_eq!(bench.wait(20_000), []);
}

#[test]
fn revoking_a_dead_controller_leaves_alone_what_its_successor_has_renewed() {
    let mut bench = Bench::new();
    bench.say(0, A, write(1, 2_000));
    bench.say(0, B, claim(0, 6));
    bench.say(0, B, renew(1, 3_000));
    assert_eq!(bench.say(5, B, revoke_a()), []);
    assert_eq!(bench.actuations, [(0, 1, BY_A)]);
}
