//! One host of an aggregator with two gateways, and a twin whose key may be stolen.

use poletop_plan::{Band, Interval, Lane, Timing, TreeName};

use super::*;
use crate::Remote;
use crate::edge::{Bands, Dated, Header, Kind, Note, Stranger, Up};
use crate::link::Sender;
use crate::order::Proof;
use crate::timing::TICK;

const GATEWAYS: [NodeId; 2] = [NodeId(1), NodeId(2)];
const TWINS: [NodeId; 3] = [NodeId(11), NodeId(12), NodeId(13)];
const DEPOT: NodeId = NodeId(20);
const PART: Channel = Channel { tree: TreeName(1), child: 9 };

struct Outside {
    now: Instant,
    hop: Duration,
    is_narrow: bool,
    notes: Vec<(NodeId, Note)>,
    mirrors: Vec<(NodeId, Mirror)>,
    in_reach: Vec<NodeId>,
    pinged: Vec<NodeId>,
}

impl crate::edge::Post for Outside {
    fn now(&self) -> Instant {
        self.now
    }

    fn next_number(&mut self) -> u64 {
        unreachable!("a host numbers nothing")
    }

    fn hop(&self, _: NodeId) -> Duration {
        self.hop
    }

    fn is_narrow(&self) -> bool {
        self.is_narrow
    }

    fn is_jammed(&self) -> bool {
        self.is_narrow
    }

    fn age_for(&self, _: NodeId, then: Instant) -> Option<Duration> {
        Some(self.now - then)
    }

    fn post(&mut self, to: NodeId, note: Note) {
        self.notes.push((to, note));
    }
}

impl Post for Outside {
    fn boot(&self) -> u64 {
        1
    }

    fn mirror(&mut self, to: NodeId, mirror: Mirror) {
        self.mirrors.push((to, mirror));
    }

    fn heard(&self, node: NodeId) -> Instant {
        if self.in_reach.contains(&node) { self.now } else { Instant::LONG_AGO }
    }

    fn ping(&mut self, node: NodeId) {
        self.pinged.push(node);
    }
}

struct Rig {
    host: Host,
    out: Outside,
}

impl Rig {
    fn new() -> Rig {
        Rig::under(Timing::USUAL)
    }

    fn under(timing: Timing) -> Rig {
        Rig::at(1, timing)
    }

    fn at(depth: Lane, timing: Timing) -> Rig {
        let member = |id: NodeId| Member { position: id.0 as u32, hosts: vec![id], gateways: 1, is_gateway: true };
        let family = Family {
            timing,
            me: NodeId(10),
            part: PART,
            depth,
            twins: TWINS.into(),
            rank: 1,
            depots: vec![DEPOT],
            children: GATEWAYS.map(member).into(),
        };
        let out = Outside {
            now: Instant(0),
            hop: TICK / 4,
            is_narrow: false,
            notes: Vec::new(),
            mirrors: Vec::new(),
            in_reach: TWINS.into(),
            pinged: Vec::new(),
        };
        Rig { host: Host::new(family, &out), out }
    }

    fn sender(&self, id: NodeId) -> Sender {
        Sender { id, is_gateway: GATEWAYS.contains(&id), boot: 1, sent: self.out.now }
    }

    fn frame(&self, id: u64) -> Dated {
        Dated { age_ms: 0, frame: Arc::new(Frame::empty(id, self.out.now)) }
    }

    fn hear(&mut self, place: usize, id: u64) {
        let up =
            Up { number: id as u8, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: (TICK * 5).into() };
        let note = Note::new(PART, Header::Up(up), Some(self.frame(id)));
        self.host.hear(place, self.sender(GATEWAYS[place]), note, &self.out).unwrap();
    }

    /// It has chosen another host.
    fn hear_an_urgent_note(&mut self, place: usize, id: u64) {
        let up = Up { number: id as u8, kind: Kind::Urgent, is_chosen: false, is_unserved: false, due_in: TICK.into() };
        let note = Note::new(PART, Header::Up(up), Some(self.frame(id)));
        self.host.hear(place, self.sender(GATEWAYS[place]), note, &self.out).unwrap();
    }

    fn hear_from(&mut self, twin: NodeId, place: u32, id: u64) -> Result<(), Stranger> {
        let frames = vec![Mirrored {
            place,
            host: None,
            boot: 1,
            frame: self.frame(id),
            due_in: (TICK * 5).into(),
            bands: MirroredBands::Unknown,
        }];
        let mirror = Mirror { frames, terms: Some(self.host.rhythm().terms(self.out.now)), ..Mirror::empty(PART) };
        self.host.hear_mirror(self.sender(twin), mirror, self.out.now)
    }

    fn wait(&mut self, time: Duration) {
        let end = self.out.now + time;
        while self.out.now < end {
            self.out.now = self.host.next_timer(self.out.now).clamp(Instant(self.out.now.0 + 1), end);
            self.host.find_witnesses(false, &mut self.out);
            self.host.expire(self.out.now);
            self.host.send(&mut self.out);
        }
    }

    fn missing(&self) -> Option<u32> {
        self.host.gist(self.out.now).map(|gist| gist.missing)
    }

    fn takes_one_for_dead(&self) -> bool {
        self.missing() == Some(1) && !self.host.lacks_the_living()
    }

    fn ids(&self) -> Vec<Option<u64>> {
        self.host.frames().map(|heard| Some(heard?.frame.id)).collect()
    }
}

#[test]
fn a_direct_frame_goes_to_every_twin_and_a_mirrored_one_to_none() {
    let mut rig = Rig::new();
    rig.hear(0, 5);
    rig.hear(1, 5);
    rig.hear_from(TWINS[0], 1, 6).unwrap();
    rig.wait(TICK * 2);
    assert!(TWINS.iter().all(|twin| rig.out.mirrors.iter().any(|(to, _)| to == twin)));
    assert!(rig.out.mirrors.iter().flat_map(|(_, mirror)| &mirror.frames).all(|frame| frame.place == 0));
}

#[test]
fn a_twin_that_has_only_followed_a_host_has_passed_it_unless_a_mirror_was_lost() {
    for is_lost in [false, true] {
        let (mut first, mut twin) = (Rig::new(), Rig::new());
        twin.hear_from(TWINS[0], 1, 4).unwrap();
        for place in [1, 0] {
            first.hear(place, 5);
            first.host.proof(first.out.now);
            first.wait(TICK * 2);
            let mirrors = std::mem::take(&mut first.out.mirrors).into_iter().filter(|(to, _)| *to == TWINS[0]);
            twin.out.now = first.out.now;
            for (_, mirror) in mirrors.filter(|_| !(is_lost && place == 1)) {
                assert!(mirror.mark.as_ref().is_some_and(|mark| !mark.is_listed()));
                twin.host.hear_mirror(twin.sender(TWINS[0]), mirror, twin.out.now).unwrap();
            }
        }
        let last = first.host.proof(first.out.now).at;
        assert_eq!(twin.host.proof(twin.out.now).passed.contains(&last), !is_lost);
    }
}

#[test]
fn a_mirrored_frame_yields_to_a_direct_one_whatever_its_id() {
    let mut rig = Rig::new();
    rig.hear_from(TWINS[0], 0, u64::MAX).unwrap();
    rig.hear(0, 5);
    assert_eq!(rig.ids(), [Some(5), None]);
}

#[test]
fn a_mirrored_frame_goes_with_its_revoked_carrier_and_its_child_is_waited_for() {
    let mut rig = Rig::new();
    rig.hear(0, 5);
    rig.hear_from(TWINS[0], 1, 6).unwrap();
    assert_eq!(rig.host.gist(rig.out.now).map(|gist| gist.missing), Some(0));
    rig.host.forget(TWINS[0], rig.out.now);
    assert_eq!((rig.ids(), rig.host.gist(rig.out.now)), (vec![Some(5), None], None));
}

#[test]
fn a_revoked_gateway_is_soon_given_up_though_its_next_beat_is_far_off() {
    let mut rig = Rig::under(Timing::promising_ms(60_000));
    for (place, gateway) in GATEWAYS.into_iter().enumerate() {
        let up = Up { number: 1, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: (TICK * 200).into() };
        let note = Note::new(PART, Header::Up(up), Some(rig.frame(1)));
        rig.host.hear(place, rig.sender(gateway), note, &rig.out).unwrap();
    }
    rig.host.forget(GATEWAYS[1], rig.out.now);
    rig.wait(TICK * 7);
    assert_eq!(rig.missing(), Some(1));
}

#[test]
fn no_mirror_is_taken_from_a_stranger_or_for_a_child_that_the_part_lacks() {
    let mut rig = Rig::new();
    assert!(rig.hear_from(GATEWAYS[0], 1, 6).is_err() && rig.hear_from(TWINS[0], 2, 6).is_err());
    assert_eq!(rig.ids(), [None, None]);
}

/// Only its mirrors may have been lost.
#[test]
fn a_twin_gives_a_child_up_only_once_some_host_has_called_it_in_vain() {
    let mut rig = Rig::new();
    rig.hear_from(TWINS[0], 1, 6).unwrap();
    let missing = Vec::from_iter((0..40).map(|tick| {
        rig.hear_from(TWINS[0], 0, 1 + tick).unwrap();
        let mirror = Mirror { unheard: Vec::from_iter((tick == 30).then_some(1)), ..Mirror::empty(PART) };
        rig.host.hear_mirror(rig.sender(TWINS[0]), mirror, rig.out.now).unwrap();
        rig.wait(TICK);
        rig.missing()
    }));
    assert_eq!([8, 9, 29, 33].map(|tick| missing[tick]), [Some(0), None, None, Some(1)]);
    assert!(rig.out.notes.is_empty(), "a twin that nobody needs calls no child");
}

#[test]
fn a_child_that_replies_to_no_call_is_given_up_at_the_limit() {
    let mut rig = Rig::new();
    rig.host.set_rhythm(Rhythm { limit: TICK * 17 / 2, last: TICK * 9, ..rig.host.rhythm() });
    rig.hear(1, 6);
    for id in 1..=9 {
        rig.hear(0, id);
        rig.wait(TICK);
        assert_eq!(rig.missing(), Some((id == 9).into()), "after {id} ticks");
    }
}

/// These are the times that are shipped.
#[test]
fn a_gateway_that_misses_a_beat_is_given_up_at_the_limit_with_no_gap_in_the_answers() {
    let mut rig = Rig::new();
    let Rhythm { beat, limit, .. } = rig.host.rhythm();
    let up = Header::Up(Up { number: 1, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: beat.into() });
    rig.host.hear(1, rig.sender(GATEWAYS[1]), Note::new(PART, up, Some(rig.frame(1))), &rig.out).unwrap();
    for id in 1..=200 {
        rig.hear(0, id.into());
        rig.wait(TICK / 20);
        assert_eq!(rig.missing(), Some((TICK / 20 * id >= limit).into()), "after {:?}", TICK / 20 * id);
    }
}

/// Its meter is slow, so its frame is too old by the time that it is first called.
#[test]
fn a_gateway_on_a_long_link_has_time_to_reply_to_a_second_call() {
    let mut rig = Rig::new();
    rig.out.hop = Duration::from_millis(350);
    let up = Header::Up(Up { number: 1, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: TICK.into() });
    let note = Note::new(PART, up, Some(Dated { age_ms: 1_300, ..rig.frame(1) }));
    rig.host.hear(1, rig.sender(GATEWAYS[1]), note, &rig.out).unwrap();
    rig.hear(0, 1);
    while rig.out.notes.iter().filter(|(to, note)| *to == GATEWAYS[1] && note.is_call()).count() < 2 {
        rig.wait(TICK / 20);
    }
    rig.wait(rig.out.hop);
    assert_eq!((rig.missing(), rig.host.lacks_the_living()), (None, false));
    rig.wait(TICK);
    assert!(rig.takes_one_for_dead());
}

#[test]
fn a_gateway_that_misses_its_calls_is_not_dead_while_it_is_heard_under_another_plan() {
    for is_heard in [true, false] {
        let mut rig = Rig::new();
        rig.hear(1, 6);
        for id in 1..=12 {
            rig.hear(0, id);
            if is_heard {
                rig.host.hear_under_another_plan(rig.sender(GATEWAYS[1]), false, rig.out.now);
            }
            rig.wait(TICK);
        }
        assert_eq!((rig.missing(), rig.host.lacks_the_living()), (Some(1), is_heard));
    }
}

#[test]
fn a_host_asks_its_twins_for_a_child_that_it_calls_in_vain_and_one_that_hears_it_replies() {
    let (mut deaf, mut twin) = (Rig::new(), Rig::new());
    deaf.hear(0, 5);
    deaf.wait(TICK);
    let (_, asking) = deaf.out.mirrors.into_iter().find(|(_, mirror)| mirror.unheard == [1]).unwrap();
    twin.hear(1, 6);
    for (wait, replies) in [(TICK * 2, true), (TICK * 3, false)] {
        twin.wait(wait);
        twin.out.mirrors.clear();
        let asking = Mirror { frames: Vec::new(), ..asking.clone() };
        twin.host.hear_mirror(twin.sender(TWINS[0]), asking, twin.out.now).unwrap();
        twin.wait(TICK);
        assert_eq!(twin.out.mirrors.iter().flat_map(|(_, mirror)| &mirror.frames).any(|it| it.place == 1), replies);
    }
}

#[test]
fn a_child_that_is_heard_is_never_dead_and_its_old_readings_never_cost_the_others_their_leases() {
    for (age_ms, is_kept) in [(1_500, true), (1_700, false)] {
        let mut rig = Rig::new();
        let up = Up { number: 1, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: TICK.into() };
        for id in 1..=30 {
            rig.hear(0, id);
            let note = Note::new(PART, Header::Up(up), Some(Dated { age_ms, ..rig.frame(id) }));
            rig.host.hear(1, rig.sender(GATEWAYS[1]), note, &rig.out).unwrap();
            rig.wait(TICK);
            assert_eq!((rig.missing(), rig.host.lacks_the_living()), (Some((!is_kept).into()), !is_kept));
        }
    }
}

#[test]
fn a_frame_whose_gateways_are_all_dead_ages_nothing() {
    for lacks_the_living in [false, true] {
        let mut rig = Rig::new();
        let blank = Frame { missing: 1, lacks_the_living, ..Frame::empty(1, rig.out.now) };
        let up = Up { number: 1, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: TICK.into() };
        let note = Note::new(PART, Header::Up(up), Some(Dated { age_ms: 900, frame: Arc::new(blank) }));
        rig.host.hear(1, rig.sender(GATEWAYS[1]), note, &rig.out).unwrap();
        rig.hear(0, 1);
        assert_eq!(rig.host.gist(rig.out.now).unwrap().oldest < rig.out.now, lacks_the_living);
    }
}

#[test]
fn a_host_takes_a_child_for_dead_only_if_it_hears_most_of_its_twins_or_a_substation_controller() {
    let cases = [(&[][..], false), (&TWINS[1..], true), (&[DEPOT][..], true)];
    for (in_reach, is_dead) in cases {
        let mut rig = Rig::new();
        rig.hear(1, 6);
        rig.out.in_reach = in_reach.into();
        let said = rig.lacks_the_living(30, |_| {});
        assert_eq!((rig.missing(), said[29], rig.out.pinged.contains(&DEPOT)), (Some(1), !is_dead, !is_dead));
        rig.out.in_reach.push(DEPOT);
        assert!(!rig.lacks_the_living(2, |_| {})[1]);
    }
}

#[test]
fn half_of_the_hosts_are_witnesses_enough_only_while_most_other_children_answer() {
    for is_the_other_heard in [true, false] {
        let mut rig = Rig::new();
        (0..2).for_each(|place| rig.hear(place, 1));
        rig.out.in_reach = TWINS[..1].into();
        for id in 2..=20 {
            if is_the_other_heard {
                rig.hear(0, id);
            }
            rig.host.hear_call(rig.out.now);
            rig.wait(TICK);
        }
        assert_eq!(rig.host.lacks_the_living(), !is_the_other_heard);
    }
}

#[test]
fn a_host_that_has_restarted_learns_from_its_twin_how_long_a_dark_gateways_frame_counts() {
    let [mut restarted, mut twin] = [60_000; 2].map(|ms| Rig::under(Timing::promising_ms(ms)));
    twin.hear_from(TWINS[1], 1, 6).unwrap();
    restarted.lacks_the_living(1, |_| {});
    for (_, mirror) in std::mem::take(&mut restarted.out.mirrors) {
        twin.host.hear_mirror(twin.sender(TWINS[0]), mirror, twin.out.now).unwrap();
    }
    twin.wait(TICK);
    for (_, mirror) in twin.out.mirrors {
        restarted.host.hear_mirror(restarted.sender(TWINS[0]), mirror, restarted.out.now).unwrap();
    }
    let said = restarted.lacks_the_living(210, |_| {});
    assert_eq!([10, 190, 209].map(|tick| said[tick]), [true, true, false]);
}

#[test]
fn a_silent_childs_frame_is_set_aside_only_while_younger_readings_are_awaited() {
    let mut rig = Rig::under(Timing::promising_ms(60_000));
    rig.hear(1, 6);
    rig.lacks_the_living(25, |_| {});
    rig.host.await_readings(rig.out.now, rig.out.now);
    let said = rig.lacks_the_living(9, |_| {});
    assert_eq!((said[0], said[6], said[8], rig.ids()[1]), (true, true, false, Some(6)));
    let said = rig.lacks_the_living(40, |rig| rig.host.await_readings(rig.out.now, rig.out.now));
    assert!(said.contains(&true) && said.windows(9).all(|ticks| ticks.contains(&false)), "{said:?}");
}

#[test]
fn a_twins_choice_is_recalled_only_with_exactly_its_frames() {
    let mut rig = Rig::new();
    [(0, 5), (1, 6), (0, 7)].into_iter().try_for_each(|(place, id)| rig.hear_from(TWINS[0], place, id)).unwrap();
    for (id, (boot, ids), is_known) in [(1, (1, [5, 6]), true), (2, (1, [4, 6]), false), (3, (2, [5, 6]), false)] {
        let frames =
            GATEWAYS.into_iter().zip(ids).map(|(controller, number)| Some(Remote { controller, boot, number }));
        let choice = Some(Choice::new(id, frames, Lineup::new()));
        let mirror = Mirror { choice, ..Mirror::empty(PART) };
        rig.host.hear_mirror(rig.sender(TWINS[0]), mirror, rig.out.now).unwrap();
        let recalled = rig.host.recall(Remote { controller: TWINS[0], boot: 1, number: id }.name());
        let recalled = recalled.map(|(frames, _)| Vec::from_iter(frames.iter().flatten().map(|it| it.frame.id)));
        assert_eq!(recalled, is_known.then(|| ids.into()));
    }
}

#[test]
fn a_twins_choice_is_recalled_though_two_hosts_of_a_child_have_used_one_id() {
    let (mut choices, now) = (Choices::new(1), Instant(0));
    let heard = |host| Heard { host, rank: 0, boot: 1, frame: Arc::new(Frame::empty(5, now)), came: now };
    for (name, host) in (1..).zip(TWINS) {
        choices.note_frame(0, &heard(host), TICK);
        choices.note_choice(name, Choice::new(name, [Some(heard(host).remote())].into_iter(), Lineup::new()));
    }
    assert_eq!([1, 2, 3].map(|name| Some(choices.recall(name)?.0[0]?.host)), TWINS.map(Some));
}

#[test]
fn a_choice_is_mirrored_with_each_frame_that_only_its_maker_may_have() {
    let mut rig = Rig::new();
    (0..2).try_for_each(|place| rig.hear_from(TWINS[0], place, 5)).unwrap();
    rig.wait(TICK);
    rig.hear_an_urgent_note(1, 6);
    let mirrored_with_a_choice = |keeps_to_a_twin| {
        rig.host.share(Choice::new(1, [None, None].into_iter(), Lineup::new()), keeps_to_a_twin, rig.out.now);
        rig.wait(TICK / 4);
        let mirrors = rig.out.mirrors.drain(..).filter(|(to, _)| *to == TWINS[0]);
        Vec::from_iter(mirrors.flat_map(|(_, mirror)| mirror.frames).map(|it| (it.place, it.frame.frame.id)))
    };
    assert_eq!([true, false, false].map(mirrored_with_a_choice), [vec![], vec![(1, 6)], vec![]]);
}

#[test]
fn a_standby_that_is_asked_for_an_echo_sends_no_more_once_a_better_twin_is_heard() {
    let answers = |twin: NodeId| {
        let mut rig = Rig::new();
        rig.hear_an_urgent_note(0, 5);
        for id in 1..=2 {
            let answer = Frame::empty(id, rig.out.now - TICK * 3 * (2 - id as u32) * 2);
            rig.host.offer([Some(Arc::new(answer)), None].into_iter(), false, rig.out.now);
            rig.wait(TICK / 2);
            rig.hear_from(twin, 1, id).unwrap();
        }
        rig.out.notes.iter().filter(|(to, note)| *to == GATEWAYS[0] && note.frame.is_some()).count()
    };
    assert_eq!([answers(TWINS[0]), answers(TWINS[1])], [1, 2]);
}

/// The better twin may have died since, or its own packet may be lost.
#[test]
fn in_a_flat_tree_a_standby_that_has_given_only_an_echo_still_tells_news() {
    let mut rig = Rig::at(0, Timing::USUAL);
    rig.hear_an_urgent_note(0, 5);
    let mut answer = Frame::empty(1, rig.out.now);
    rig.host.offer([Some(Arc::new(answer.clone())), None].into_iter(), false, rig.out.now);
    rig.wait(TICK / 2);
    rig.hear_from(TWINS[0], 1, 1).unwrap();
    rig.out.notes.clear();
    answer.id = 2;
    answer.rows.push([1]);
    rig.host.offer([Some(Arc::new(answer)), None].into_iter(), true, rig.out.now);
    rig.wait(TICK / 20);
    assert!(rig.out.notes.iter().any(|(to, note)| *to == GATEWAYS[0] && note.frame.is_some()));
}

#[test]
fn a_standby_on_a_narrow_link_takes_a_child_on_only_once_its_better_twin_is_silent() {
    let is_taken_on = |is_narrow, silence| {
        let mut rig = Rig::new();
        rig.out.is_narrow = is_narrow;
        rig.hear_from(TWINS[0], 0, 1).unwrap();
        rig.wait(silence);
        rig.hear_an_urgent_note(0, 2);
        rig.host.is_used(rig.out.now)
    };
    assert_eq!([is_taken_on(false, TICK), is_taken_on(true, TICK), is_taken_on(true, TICK * 8)], [true, false, true]);
}

#[test]
fn on_a_narrow_link_only_word_of_a_silent_child_is_mirrored_more_than_once_a_second() {
    let mut rig = Rig::new();
    rig.out.is_narrow = true;
    for id in 1..=6 {
        (0..2).for_each(|place| rig.hear(place, id));
        rig.wait(TICK);
    }
    assert_eq!(rig.out.mirrors.len(), 2 * TWINS.len());
    let asks = Mirror { unheard: vec![0], ..Mirror::empty(PART) };
    rig.host.hear_mirror(rig.sender(TWINS[1]), asks, rig.out.now).unwrap();
    rig.wait(TICK);
    assert_eq!(rig.out.mirrors.len(), 3 * TWINS.len());
}

#[test]
fn endless_news_sends_a_child_little_over_an_answer_a_tick_and_the_last_is_sent() {
    let mut rig = Rig::new();
    for turn in 1..=3_000 {
        if turn % 100 == 1 {
            (0..2).for_each(|place| rig.hear(place, turn));
        }
        let mut answer = Frame::empty(turn, rig.out.now);
        answer.rows.push([(turn % 2 * 1_000_000 + turn * 100_000) as i64]);
        rig.host.offer(std::iter::repeat(Some(Arc::new(answer))), true, rig.out.now);
        rig.wait(TICK / 20);
    }
    rig.wait(TICK);
    let answers = rig.out.notes.iter().filter(|(to, _)| *to == GATEWAYS[0]).filter_map(|(_, note)| note.frame.as_ref());
    let ids = Vec::from_iter(answers.map(|dated| dated.frame.id));
    assert!((150..220).contains(&ids.len()) && ids.last() == Some(&3_000), "{} in 30 s: {:?}", ids.len(), ids.last());
}

/// No value could change on the answer that the child has, and it has asked for no other.
#[test]
fn known_issue_an_answer_that_is_at_last_proved_to_be_in_order_is_sent_at_once() {
    let mut rig = Rig::new();
    let (oldest, at) = (rig.out.now, Remote { controller: NodeId(10), boot: 1, number: 1 });
    (0..2).for_each(|place| rig.hear(place, 1));
    let mut sent = |id, is_behind| {
        let mut answer = Frame::empty(id, oldest);
        answer.proofs = [Proof { is_behind, ..Proof::of_a_gateway(at, None) }].into();
        rig.out.notes.clear();
        rig.host.offer(std::iter::repeat(Some(Arc::new(answer))), false, rig.out.now);
        rig.wait(TICK * 2);
        GATEWAYS.iter().filter(|it| rig.out.notes.iter().any(|(to, note)| to == *it && note.frame.is_some())).count()
    };
    assert_eq!(sent(1, true), GATEWAYS.len());
    poletop_known::Issue { measure: "children that are not told", right: 0.0, worst: 2.0 }
        .counts(GATEWAYS.len() - sent(2, false));
}

/// The first host may have told it something else in between, which was no news.
#[test]
fn a_twin_tells_news_though_its_answer_is_the_same_as_at_the_last() {
    let mut rig = Rig::new();
    for turn in 1..=2 {
        (0..2).try_for_each(|place| rig.hear_from(TWINS[0], place, turn)).unwrap();
        rig.out.notes.clear();
        rig.host.offer(std::iter::repeat(Some(Arc::new(Frame::empty(turn, rig.out.now)))), true, rig.out.now);
        rig.wait(TICK * 5);
        assert!(GATEWAYS.iter().all(|gateway| rig.out.notes.iter().any(|(to, _)| to == gateway)), "turn {turn}");
    }
}

#[test]
fn a_twin_tells_news_only_to_a_child_whose_mirrored_band_it_leaves() {
    let mut rig = Rig::new();
    let answer = |word, now| {
        let mut answer = Frame::empty(1, now);
        answer.rows.push([word]);
        answer
    };
    for (place, high) in [(0, 10), (1, 30)] {
        let under = Interval { high, ..Interval::ALL };
        let bands =
            MirroredBands::Whole(Bands::new(&answer(0, rig.out.now).rows, &[Band { firm: under, calm: under }]));
        let frames = vec![Mirrored { place, host: None, boot: 1, frame: rig.frame(1), due_in: TICK.into(), bands }];
        rig.host.hear_mirror(rig.sender(TWINS[0]), Mirror { frames, ..Mirror::empty(PART) }, rig.out.now).unwrap();
    }
    rig.host.offer(std::iter::repeat(Some(Arc::new(answer(20, rig.out.now)))), true, rig.out.now);
    rig.wait(TICK / 4);
    assert_eq!(Vec::from_iter(rig.out.notes.iter().map(|(to, _)| *to)), [GATEWAYS[0]]);
}

#[test]
fn only_a_better_twin_passes_on_the_parents_answer_which_keeps_its_age_and_goes_with_its_carrier() {
    let mut rig = Rig::new();
    for (twin, is_kept) in [(TWINS[1], false), (TWINS[0], true)] {
        let answer = Some(Relayed { host: NodeId(99), boot: 1, frame: Dated { age_ms: 200, ..rig.frame(1) } });
        let sender = Sender { sent: rig.out.now - TICK, ..rig.sender(twin) };
        rig.host.hear_mirror(sender, Mirror { answer, ..Mirror::empty(PART) }, rig.out.now).unwrap();
        assert_eq!(rig.host.relayed().map(|it| rig.out.now - it.frame.oldest >= 2 * TICK), is_kept.then_some(true));
    }
    rig.host.forget(TWINS[0], rig.out.now);
    assert_eq!(rig.host.relayed(), None);
}

#[test]
fn an_overtaken_frame_is_dropped_unless_its_sender_has_restarted_and_none_looks_younger_than_it_is() {
    let mut rig = Rig::new();
    rig.hear(0, 5);
    rig.wait(TICK * 3);
    let up = Header::Up(Up { number: 1, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: TICK.into() });
    for (boot, held) in [(1, 5), (2, 4)] {
        let sender = Sender { boot, sent: rig.out.now - TICK / 2, ..rig.sender(GATEWAYS[0]) };
        let note = Note::new(PART, up, Some(Dated { age_ms: 100, ..rig.frame(4) }));
        rig.host.hear(0, sender, note, &rig.out).unwrap();
        assert_eq!(rig.ids(), [Some(held), None]);
    }
    assert!(rig.host.frames().flatten().all(|heard| rig.out.now - heard.frame.oldest >= TICK));
}

impl Rig {
    /// For so many ticks the first gateway sends its frames, and the second does this. Gives what the host made of each.
    fn lacks_the_living(&mut self, ticks: u32, second: impl Fn(&mut Rig)) -> Vec<bool> {
        Vec::from_iter((0..ticks).map(|_| {
            self.hear(0, 1 + self.out.now.0 as u64);
            second(self);
            self.wait(TICK);
            self.host.lacks_the_living()
        }))
    }

    fn hear_under_another_plan(&mut self) {
        self.host.hear_under_another_plan(self.sender(GATEWAYS[1]), true, self.out.now);
    }
}

#[test]
fn a_restarted_gateway_with_no_frame_is_given_up_in_time_but_as_one_that_lives() {
    let mut rig = Rig::new();
    rig.hear(1, 6);
    let said = rig.lacks_the_living(9, |rig| {
        let up =
            Header::Up(Up { number: 0, kind: Kind::Reply, is_chosen: false, is_unserved: false, due_in: TICK.into() });
        rig.host.hear(1, Sender { boot: 2, ..rig.sender(GATEWAYS[1]) }, Note::new(PART, up, None), &rig.out).unwrap();
    });
    assert_eq!((rig.missing(), said[8]), (Some(1), true));
}

#[test]
fn a_host_that_cannot_hear_a_gateway_learns_from_its_twin_that_it_lives() {
    let (mut deaf, mut twin) = (Rig::new(), Rig::new());
    twin.lacks_the_living(10, Rig::hear_under_another_plan);
    assert!(!deaf.lacks_the_living(10, |_| {})[9]);
    for (_, mirror) in twin.out.mirrors {
        deaf.host.hear_mirror(deaf.sender(TWINS[0]), mirror, deaf.out.now).unwrap();
    }
    let said = deaf.lacks_the_living(20, |_| {});
    assert!(said[0] && !said[19]);
}

#[test]
fn a_gateway_that_is_done_without_counts_as_alive_only_once_it_has_talked_for_a_lease() {
    for (ticks, counts) in [(4, false), (12, true)] {
        let mut rig = Rig::new();
        rig.lacks_the_living(20, |_| {});
        assert_eq!(rig.lacks_the_living(ticks, Rig::hear_under_another_plan).contains(&true), counts);
        assert!(!rig.lacks_the_living(ticks, |_| {}).pop().unwrap());
    }
}

#[test]
fn a_gateway_that_is_given_up_is_called_just_before_outputs_would_do_without_it() {
    let mut rig = Rig::new();
    rig.hear(1, 6);
    rig.lacks_the_living(8, |_| {});
    rig.hear(0, u64::MAX);
    let too_late = rig.host.table.hoped_for_until(1, &rig.host.rhythm()).unwrap();
    rig.wait(too_late - rig.out.hop * 3 - rig.out.now);
    rig.out.notes.clear();
    rig.wait(rig.out.hop);
    assert_eq!(rig.out.notes.iter().filter(|(to, note)| *to == GATEWAYS[1] && note.is_call()).count(), 1);
}

#[test]
fn under_a_long_lease_a_child_is_called_in_time_though_its_frame_is_older_here_than_it_knows() {
    let mut rig = Rig::under(Timing::promising_ms(60_000));
    for (place, age_ms) in [(0, 10_000), (1, 0)] {
        let due_in = Duration::from_secs(38).into();
        let up = Up { number: 1, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in };
        let note = Note::new(PART, Header::Up(up), Some(Dated { age_ms, ..rig.frame(1) }));
        rig.host.hear(place, rig.sender(GATEWAYS[place]), note, &rig.out).unwrap();
    }
    rig.wait(Duration::from_millis(29_700));
    let is_called = |gateway| rig.out.notes.iter().any(|(to, note)| *to == gateway && note.is_call());
    assert_eq!(GATEWAYS.map(is_called), [true, false]);
}
