//! What a controller does with manifests, and with the overrides that they end.

use poletop_plan::directive::{Confirmation, Directive, FromTheField, Headcount, Subject};
use poletop_plan::evidence::Standing;
use poletop_plan::manifest::{Era, Manifest, Named, Position, SealedManifest};
use poletop_plan::overrides::{Allowed, Cover, Override, Piece, Reach};
use poletop_protocol::directives::catching_up::{CatchingUp, Rows};
use poletop_protocol::directives::{DirectiveTalk, Given, HeadcountTalk};
use poletop_protocol::link::{Proof, Taken};

use super::*;

fn at(era: u64, index: u64) -> Position {
    Position { era: Era(era), term: 2, index }
}

fn give(given: Given) -> Message {
    Message::Directives(DirectiveTalk::Give(given))
}

impl Victim {
    /// An override of its gateway's, which was saved as the tenth entry of the first era.
    fn crews(&self) -> Directive {
        let [name, owner, reason, output] = ["crew", "ann", "a fire", "limit"].map(String::from);
        let of = Arc::new(Override { name, owner, reason, output, allowed: Allowed::NO_POWER, until_unix_s: None });
        let cover = Cover { row: "bus/b".into(), gateway: self.gateway(), table: "bus".into(), ids: vec!["b".into()] };
        let piece = Arc::new(Piece { of, reach: Reach::Devices(vec![cover]) });
        Directive { subject: Subject(1), generation: 0, saved: Some(at(1, 10)), piece }
    }

    fn manifest(&self, number: u64, saves: &[Position], in_force: &[Directive]) -> Manifest {
        let label = &self.slice.label;
        let mut manifest =
            Manifest { number, ..Manifest::bare(label.site, label.revision, &sealed(&self.slice).gateways) };
        saves.iter().for_each(|&save| manifest.coverage.add(save));
        manifest.overrides = in_force.iter().map(|it| Named { piece: it.name(), gateways: Vec::new() }).collect();
        manifest
    }

    fn hand(&mut self, given: Given) {
        self.say(self.other_host_of(self.slice.label.site), give(given));
        self.wait(PATIENCE);
    }

    fn hand_piece(&mut self, piece: Directive) {
        self.hand(Given::Piece(piece.seal(|text| text.into())));
    }

    fn hand_manifest(&mut self, manifest: Manifest) {
        self.hand(Given::Manifest(seal(manifest)));
    }
}

fn seal(manifest: Manifest) -> SealedManifest {
    manifest.seal(|text| text.into())
}

#[test]
fn an_override_ends_only_by_a_sealed_manifest_of_its_gateway_that_covers_its_save_and_leaves_it_out() {
    let mut victim = Victim::new(false, 0);
    victim.hand_piece(victim.crews());
    let lift = |victim: &Victim, number| victim.manifest(number, &[at(1, 10)], &[]);
    victim.hand_manifest(victim.manifest(1, &[at(1, 9), at(2, 50)], &[]));
    victim.hand_manifest(victim.manifest(2, &[at(1, 10)], &[victim.crews()]));
    victim.hand_manifest(Manifest { gateways: Manifest::digest_of(&[]), ..lift(&victim, 3) });
    victim.hand(Given::Manifest(lift(&victim, 4).seal(|_| b"thief".into())));
    assert!(victim.controller.has_an_override());
    victim.hand_manifest(lift(&victim, 5));
    assert!(!victim.controller.has_an_override());
    victim.hand_piece(victim.crews());
    assert!(!victim.controller.has_an_override(), "an old disk has brought it back");
}

#[test]
fn a_host_that_restarts_alone_still_offers_its_gateway_the_overrides_and_the_manifest() {
    let mut victim = Victim::new(false, 0);
    let (piece, manifest) = (victim.crews(), victim.manifest(1, &[at(1, 10)], &[victim.crews()]));
    victim.hand_piece(piece.clone());
    victim.hand_manifest(manifest.clone());
    let stored = |it: &Action| if let Action::StoreDirectives(all) = it { Some(all.clone()) } else { None };
    let directives = victim.actions.iter().rev().find_map(stored).unwrap();
    let disk = Stored { slices: vec![sealed(&victim.slice)], directives, ..Default::default() };
    (victim.controller, victim.peers, victim.now) =
        (start_with(victim.controller.out.me, disk), Vec::new(), Instant(0));
    let gateway = victim.meet(victim.gateway());
    victim.wait(PATIENCE);
    let ids = |message| match message {
        Message::Directives(DirectiveTalk::Offer(ids)) => ids,
        Message::Directives(DirectiveTalk::Give(given)) => vec![given.id()],
        _ => Vec::new(),
    };
    let offered = std::collections::BTreeSet::from_iter(victim.told(gateway).into_iter().flat_map(ids));
    assert_eq!(offered, [piece.id(), manifest.id()].into());
}

#[test]
fn restored_keepers_are_told_of_a_lift_that_they_have_lost_until_they_have_it() {
    let mut board = Victim::new(true, 0);
    board.hand_manifest(board.manifest(30, &[at(1, 20)], &[]));
    let restored = Slice {
        label: poletop_plan::Label { revision: Revision(1_000_000), ..board.slice.label.clone() },
        ..board.slice.clone()
    };
    board.slice = restored;
    let (piece, manifest) = (board.crews(), seal(board.manifest(12, &[at(1, 10)], &[board.crews()])));
    board.controller.publish(board.now, vec![sealed(&board.slice).with_manifest(&manifest)], true);
    board.controller.send_to_gateways(board.now, ForGateways::Manifests(vec![manifest]));
    board.controller.send_to_gateways(board.now, ForGateways::Directives(vec![piece.seal(|text| text.into())]));
    let is_told = |board: &mut Victim| {
        board.actions.clear();
        board.exchange();
        board.wait(PATIENCE);
        board
            .actions
            .iter()
            .any(|it| matches!(it, Action::FromTheField(FromTheField::Lifted(all)) if *all == [Subject(1)]))
    };
    assert!(is_told(&mut board) && is_told(&mut board));
    board.controller.send_to_gateways(board.now, ForGateways::Lifted(vec![Subject(1)]));
    assert!(!is_told(&mut board));
}

#[test]
fn a_slice_is_not_taken_without_its_own_manifest() {
    let victim = Victim::new(true, 0);
    let (me, whole) = (victim.controller.out.me, sealed(&victim.slice));
    let anothers = seal(Manifest { slices: vec![Revision(2)], ..victim.manifest(0, &[], &[]) });
    let forged = victim.manifest(0, &[], &[]).seal(|_| b"thief".into());
    let slices = [
        SealedSlice { manifest: None, ..whole.clone() },
        whole.clone().with_manifest(&anothers),
        whole.clone().with_manifest(&forged),
        whole,
    ];
    assert_eq!(slices.map(|slice| start(me, slice).slices.len()), [0, 0, 0, 1]);
}

#[test]
fn a_gateway_that_returns_within_a_second_of_the_leaders_word_needs_no_other() {
    let mut board = Victim::new(true, 0);
    let (gateway, mut asked) = (board.gateway(), 0);
    let mut is_told_at_once = |board: &mut Victim| {
        asked += 1;
        let told = board.say(gateway, CatchingUp::Question(asked).into());
        told.iter().any(|it| matches!(it, Message::Directives(DirectiveTalk::CatchingUp(CatchingUp::Reply(number, _, Rows::Settled, _))) if *number == asked))
    };
    assert!(!is_told_at_once(&mut board));
    board.wait(PATIENCE / 4);
    board
        .controller
        .send_to_gateways(board.now, ForGateways::Led(1, poletop_plan::permit::Handover::Done { has_a_plan: false }));
    board.exchange();
    assert!(is_told_at_once(&mut board));
    // The second runs from the question, since the leader may have spoken straight after that.
    board.wait(PATIENCE / 3);
    assert!(!is_told_at_once(&mut board));
}

/// The gateway's proof for this host, as it would reach the first.
fn proof_of(victim: &mut Victim, taken: Taken) -> Proof {
    let (place, me, gateway) = (victim.meet(victim.gateway()), victim.controller.out.me, victim.gateway());
    victim.peers[place].1.acknowledge(taken, gateway, [me].into_iter());
    let told = victim.told(place).into_iter();
    told.filter_map(|it| if let Message::Taken(_, proofs) = it { Some(proofs[0].1) } else { None }).next().unwrap()
}

#[test]
fn a_twins_word_spares_a_gateway_an_offer_only_with_that_gateways_proof_of_that_piece() {
    let is_offered = |prove: fn(&mut Victim, Taken) -> Proof| {
        let mut victim = Victim::new(false, 1);
        let (piece, gateway, twin) = (victim.crews(), victim.gateway(), victim.slice.label.hosts[0]);
        let (place, taken) = (victim.meet(gateway), Taken::Directive(piece.id()));
        let proof = prove(&mut victim, taken);
        victim.say(twin, give(Given::Piece(piece.seal(|text| text.into()))));
        victim.say(twin, Message::TakenBy(taken, vec![(gateway, proof)]));
        victim.wait(PATIENCE);
        victim.told(place).iter().any(|it| matches!(it, Message::Directives(_)))
    };
    assert!(!is_offered(proof_of));
    assert!(is_offered(|_, _| Proof::default()));
    assert!(is_offered(|victim, _| proof_of(victim, Taken::Directive(*Subject(2).pieces().start()))));
}

#[test]
fn a_gateway_is_asked_to_confirm_only_if_it_is_wanted_once_for_all_who_ask_and_seldom_once_it_has_answered() {
    let questions_in_two_seconds = |is_wanted: bool, answers: bool| {
        let mut victim = Victim::new(false, 0);
        let (piece, gateway) = (victim.crews(), victim.gateway());
        let (place, headcount) = (victim.meet(gateway), Headcount { subject: piece.subject, number: 1 });
        victim.say(gateway, give(Given::Piece(piece.seal(|text| text.into()))));
        let mut told = Vec::new();
        for depot in victim.slice.label.hosts.clone().into_iter().skip(1) {
            let wanted = Vec::from_iter(is_wanted.then_some(gateway));
            victim.say(depot, Message::Headcount(HeadcountTalk::AskSites(headcount, wanted)));
            told.extend(victim.told(place));
        }
        if answers {
            let answer = Confirmation { others: vec![("limit/b".into(), Standing::Unknown)], ..Default::default() };
            victim.say(gateway, Message::Headcount(HeadcountTalk::Gateway(headcount, answer)));
        }
        victim.wait(PATIENCE);
        told.into_iter().chain(victim.told(place)).filter(|it| matches!(it, Message::Headcount(_))).count()
    };
    let cases = [(false, false), (true, false), (true, true)];
    assert_eq!(cases.map(|(is_wanted, answers)| questions_in_two_seconds(is_wanted, answers)), [0, 5, 2]);
}

#[test]
fn a_host_has_its_gateways_offer_to_a_twin_that_does_not_answer() {
    let mut victim = Victim::new(false, 0);
    let (place, hosts) = (victim.meet(victim.gateway()), victim.slice.label.hosts.clone());
    victim.say(hosts[1], give(Given::Piece(victim.crews().seal(|text| text.into()))));
    victim.wait(PATIENCE * 10);
    let unreached = |it| if let Message::Directives(DirectiveTalk::Unreached(twin)) = it { Some(twin) } else { None };
    assert_eq!(Vec::from_iter(victim.told(place).into_iter().filter_map(unreached)), [hosts[2]; 6]);
}
