//! Overrides, stops and lifts at the keepers.

use std::collections::{BTreeMap, BTreeSet};

use poletop_keeper::{Answer, Change, Request, Role, Ticket};
use poletop_plan::directive::Directive;
use poletop_plan::manifest::Manifest;
use poletop_plan::permit::{ForGateways, PermitRequest};
use poletop_plan::{DeviceName, SiteId};

use crate::bench::{Cluster, seconds};
use crate::operator::{CURTAIL, deploy, grid, grid_with, put};
use crate::permits::{NEW, OLD, at_a_start};
use crate::restoring::{backed_up, restore};

fn tag(name: &str, on: &str) -> Change {
    bound(name, "limit", "0", on, None)
}

fn bound(name: &str, output: &str, at_most: &str, on: &str, for_s: Option<u32>) -> Change {
    let [name, output, at_most, on, reason] = [name, output, at_most, on, "a crew"].map(String::from);
    Change::Override {
        name,
        output,
        at_most: Some(at_most),
        at_least: None,
        on: vec![on],
        for_s,
        reason,
        shelve: Vec::new(),
    }
}

fn stop() -> Change {
    Change::Stop { reason: "an order".into() }
}

fn lift(name: &str) -> Change {
    Change::lift(name, false)
}

#[test]
fn a_reason_cannot_begin_a_line_of_what_another_operator_is_told() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.send_as("ann", leader, Change::Stop { reason: "a crew\nSaved: lift stop".into() });
    cluster.run_for(seconds(2));
    cluster.assert_refuses(lift("stop"), "a crew\\nSaved");
    cluster.save(stop());
    let answer = cluster.try_change(lift("stop"));
    assert!(matches!(answer, Some(Answer::Saved { warnings, .. }) if warnings.lines().count() == 1));
}

impl Cluster {
    /// The names of those that the leader has saved.
    fn overrides(&mut self) -> Vec<String> {
        let leader = self.settle(3);
        let all = self.boards[leader].keeper.as_ref().unwrap().overrides(usize::MAX);
        let mut names = Vec::from_iter(all.into_iter().filter(|it| it.since_unix_s.is_some()).map(|it| it.name));
        names.sort();
        names
    }

    /// All that any keeper has sealed.
    fn directives(&self) -> Vec<Directive> {
        let sealed = self
            .for_gateways
            .iter()
            .filter_map(|it| if let ForGateways::Directives(all) = it { Some(all) } else { None });
        sealed.flatten().map(|it| it.directive.clone()).collect()
    }

    /// The last that any keeper has made for each site with gateways.
    fn manifests(&self) -> BTreeMap<SiteId, Manifest> {
        let made = self
            .for_gateways
            .iter()
            .filter_map(|it| if let ForGateways::Manifests(all) = it { Some(all) } else { None });
        let all = made.flatten().map(|it| (it.manifest.site, Manifest::clone(&it.manifest)));
        all.filter(|(_, it)| it.gateways != Manifest::digest_of(&[])).collect()
    }

    /// Whether no site's manifest names it, and those of its gateways end it.
    fn has_ended(&self, piece: &Directive) -> bool {
        let (all, is_for_all) = (self.manifests(), piece.gateways().is_none());
        all.values().all(|it| it.ends(piece) || !is_for_all && !it.names(piece.subject))
            && all.values().any(|it| it.ends(piece))
    }

    /// The pieces that the manifests name for the gateway. Its permit must agree.
    fn in_force_under(&mut self, permit: &poletop_plan::permit::Permit) -> Vec<Directive> {
        self.run_for(seconds(3));
        let named = BTreeSet::from_iter(self.manifests().values().flat_map(|it| it.pieces_for(permit.gateway)));
        let its = self.directives().into_iter().filter(|it| named.contains(&it.name()) && it.is_for(permit.gateway));
        let its = BTreeMap::from_iter(its.map(|it| (it.name(), it)));
        assert_eq!(permit.in_force().overrides, Directive::digest_of(its.keys().copied()));
        its.into_values().collect()
    }

    fn binds(&mut self, gateway: &str, inverter: &str) -> bool {
        let (permit, device) = (self.permit(gateway), DeviceName { table: "inverter".into(), id: inverter.into() });
        self.in_force_under(&permit).iter().any(|it| it.piece.bounds(&device, "limit"))
    }

    fn show_them(&mut self, found: &[Directive]) {
        self.boards
            .iter_mut()
            .filter_map(|it| it.keeper.as_mut())
            .for_each(|keeper| keeper.handle_found(found.to_vec()));
        self.run_for(seconds(1));
    }

    fn answer_to(&mut self, operator: &str, at: usize, change: Change) -> Answer {
        let ticket = self.send_as(operator, at, change);
        self.answer_for(ticket, at)
    }

    /// The leader's, to a request under this id that was first sent so many seconds ago.
    fn answer_to_old(&mut self, operator: &str, id: &str, age_s: u64, change: Change) -> Answer {
        let (leader, ticket) = (self.settle(3), Ticket(self.requests.len() as u64));
        let request = Request { operator: operator.into(), ..Request::unsigned(id, change) };
        self.requests.push(request.id.clone());
        let first_sent = self.clocks(leader).0 - seconds(age_s);
        let keeper = self.boards[leader].keeper.as_mut().unwrap();
        keeper.note_first_sent(&request, first_sent);
        keeper.submit(ticket, request);
        self.answer_for(ticket, leader)
    }

    fn answer_for(&mut self, ticket: Ticket, at: usize) -> Answer {
        self.drive(at);
        self.run_until(seconds(1), |cluster| cluster.answers.contains_key(&ticket));
        self.answers.get(&ticket).expect("it is answered within a second").clone()
    }
}

#[test]
fn an_override_waits_behind_no_compile_and_gets_its_place_in_the_history_afterwards() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.compile_time = seconds(20);
    cluster.send_as("bob", leader, deploy("slow.rules", CURTAIL));
    cluster.drive(leader);
    let compiles = cluster.boards[leader].compiles;
    for change in [stop(), tag("wo-12", "feeder/f1"), lift("stop")] {
        assert!(matches!(cluster.answer_to("bob", leader, change), Answer::Saved { .. }));
    }
    assert_eq!(cluster.read().unnumbered[0].what, "stop (an order)");
    cluster.run_for(seconds(25));
    assert_eq!(cluster.boards[leader].compiles, compiles);
    let tagged = "override wo-12 (a crew): limit at most 0 on feeder/f1";
    assert_eq!(cluster.history()[1..], ["deploy slow.rules", "stop (an order)", tagged, "lift stop"]);
}

#[test]
fn a_request_that_is_repeated_after_its_lift_puts_nothing_back() {
    let mut cluster = Cluster::of(3);
    for _ in 0..2 {
        for (id, change) in [("<a>", stop()), ("<b>", lift("stop"))] {
            assert!(matches!(cluster.try_as(id, &change), Some(Answer::Saved { .. })));
        }
    }
    assert_eq!((cluster.overrides().len(), cluster.history().len()), (0, 3));
}

#[test]
fn only_its_owner_lifts_it_unless_an_administrator_says_so() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    for (operator, change) in [("ann", tag("wo-12", "feeder/f1")), ("ann", stop()), ("bob", stop())] {
        cluster.answer_to(operator, leader, change);
    }
    let refusal = cluster.answer_to("bob", leader, lift("wo-12"));
    assert!(matches!(refusal, Answer::Refused { reason } if reason.contains("wo-12 is ann's")));
    let answer = cluster.answer_to("bob", leader, lift("stop"));
    assert!(matches!(answer, Answer::Saved { warnings, .. } if warnings.contains("ann's stop is still in force")));
    assert_eq!(cluster.overrides(), ["stop", "wo-12"]);
    cluster.answer_to("bob", leader, Change::lift("wo-12", true));
    assert_eq!(cluster.overrides(), ["stop"]);
}

#[test]
fn a_lift_that_was_held_up_spares_a_stop_given_since() {
    let mut cluster = Cluster::of(3);
    cluster.answer_to_old("ann", "<first>", 0, stop());
    cluster.run_for(seconds(20));
    cluster.answer_to_old("ann", "<second>", 4, Change::Stop { reason: "a fire".into() });
    let answer = cluster.answer_to_old("ann", "<lift>", 9, lift("stop"));
    assert!(matches!(answer, Answer::Saved { warnings, .. } if warnings.contains("still in force: a fire")));
    assert!(matches!(cluster.answer_to_old("ann", "<another>", 9, lift("stop")), Answer::Refused { .. }));

    cluster.crash(0..3);
    cluster.start(0..3);
    assert!(matches!(cluster.answer_to_old("ann", "<restarted>", 60, lift("stop")), Answer::Refused { .. }));
    assert_eq!(cluster.overrides(), ["stop"]);
    cluster.answer_to_old("ann", "<fresh>", 0, lift("stop"));
    assert_eq!(cluster.overrides().len(), 0);
}

#[test]
fn a_lift_that_names_one_stop_ends_no_other() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    for operator in ["ann", "ann", "bob"] {
        cluster.answer_to(operator, leader, stop());
    }
    let ids = |cluster: &Cluster| {
        Vec::from_iter(cluster.boards[leader].keeper.as_ref().unwrap().overrides(9).into_iter().map(|it| it.id))
    };
    let all = ids(&cluster);
    let one = Change::Lift { name: "stop".into(), force: true, ids: all[..1].to_vec(), stops_in_doubt: [].into() };
    assert!(matches!(cluster.answer_to("ann", leader, one.clone()), Answer::Saved { .. }));
    assert!(matches!(cluster.answer_to("ann", leader, one), Answer::Refused { .. }));
    assert_eq!(ids(&cluster), all[1..]);
}

#[test]
fn a_stop_is_not_called_saved_on_the_strength_of_another_operators_or_of_one_that_is_lifted() {
    let mut cluster = Cluster::of(3);
    cluster.answer_to_old("ann", "<wo-12>", 0, stop());
    let bobs = cluster.answer_to_old("bob", "<wo-12>", 0, stop());
    assert!(matches!(bobs, Answer::Refused { reason } if reason.contains("used by ann")));
    cluster.answer_to_old("ann", "<lift>", 0, lift("stop"));
    let again = cluster.answer_to_old("ann", "<wo-12>", 0, stop());
    assert!(matches!(again, Answer::Saved { warnings, .. } if warnings.contains("NOT in force")));
}

#[test]
fn a_row_finds_its_devices_however_a_header_is_spelt_and_one_that_finds_none_is_refused() {
    let local = "table bus(id; controller) at controller.\ntable inverter(id; bus, rated_kw: number) at bus.\n\
                 input voltage(bus; pu: number) at bus.\noutput limit(inverter; kw: number) at inverter take min.\n\
                 failsafe limit(I, 1) if inverter(I, _, _).\nlimit(I, R) if inverter(I, B, R), voltage(B, _).";
    let mut cluster = Cluster::of(3);
    cluster.save(deploy("local.rules", local).shelving_all());
    cluster.save(grid_with("bus", |text| text.replacen("feeder", "Feeder", 1)));
    cluster.save(tag("wo-12", "feeder/f1"));
    assert!(cluster.binds("bus/f1b5", "f1i1"));
    cluster.assert_refuses(tag("wo-13", "bus/f1b0"), "no inverter belongs to bus/f1b0");
}

#[test]
fn a_mistake_is_refused_and_nothing_goes_out() {
    let mut cluster = Cluster::of(3);
    let more = "output trip(inverter; on: number) at inverter hold.\ntrip(I, 1) if power(I, P, _), P > 99.\n\
                output tilt(inverter; by: 1..9) at inverter.\nfailsafe tilt(I, 1) if inverter(I, _, _).\ntilt(I, 2) if power(I, _, _).";
    cluster.save(deploy("more.rules", &format!("{CURTAIL}\n{more}")));
    for (change, words) in [
        (tag("wo", "feeder/f99"), "no row feeder/f99"),
        (tag("wo", "f1"), "its table and its id"),
        (tag("stop", "feeder/f1"), "poletop stop"),
        (tag("two\nlines", "feeder/f1"), "one line"),
        (bound("wo", "limt", "0", "feeder/f1", None), "no output `limt`"),
        (bound("wo", "trip", "0", "feeder/f1", None), "declared `hold`"),
        (bound("wo", "tilt", "0", "feeder/f1", None), "has the range"),
        (bound("wo", "limit", "1,5", "feeder/f1", None), "not a number"),
    ] {
        cluster.assert_refuses(change, words);
    }
    cluster.assert_refuses(lift("wo"), "no override named wo");
    assert_eq!(cluster.directives(), []);
    cluster.save(tag("wo", "feeder/f1"));
    cluster.assert_refuses(tag("wo", "feeder/f2"), "choose another name");
}

#[test]
fn a_device_that_joins_the_row_is_covered_and_one_that_leaves_stays_covered() {
    let mut cluster = Cluster::of(3);
    cluster.save(tag("wo-12", "feeder/f1"));
    assert!(cluster.binds("bus/f1b5", "f1i1"));
    assert_eq!(cluster.permit("bus/f4b2").in_force().overrides, 0);
    cluster.save(grid_with("inverter", |text| text.replace("f1i1,f1b5,", "f1i1,f4b2,") + "new,f1b5,5\n"));
    assert!(cluster.binds("bus/f1b5", "new") && cluster.binds("bus/f4b2", "f1i1"));
    assert!(!cluster.binds("bus/f4b2", "f4i13"));
}

#[test]
fn the_keepers_lift_it_when_its_time_is_up_even_under_another_leader() {
    let mut cluster = Cluster::of(3);
    cluster.save(bound("wo-12", "limit", "0", "inverter/f1i1", Some(30)));
    let (saved, leader) = (cluster.now, cluster.with_role(Role::Leader));
    cluster.crash(leader);
    assert!(cluster.run_until(seconds(40), |cluster| cluster.has_ended(&cluster.directives()[0])));
    assert!((seconds(29)..seconds(32)).contains(&(cluster.now - saved)));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.history().pop().unwrap(), "lift wo-12, whose time is up");
}

#[test]
fn with_no_leader_a_keeper_passes_a_stop_on_and_the_next_leader_saves_it() {
    let mut cluster = Cluster::of(3);
    cluster.crash(1..3);
    cluster.run_for(seconds(10));
    let answer = cluster.answer_to("ann", 0, stop());
    assert!(matches!(answer, Answer::Unknown { reason } if reason.contains("not known to be saved")));
    assert!(matches!(cluster.answer_to("ann", 0, lift("stop")), Answer::Unavailable(_)));
    let passed_on = cluster.directives();
    assert_eq!(passed_on.len(), 1);
    cluster.start(1..3);
    cluster.settle(3);
    cluster.show_them(&passed_on);
    assert_eq!(cluster.overrides(), ["stop"]);
    cluster.assert_refuses(lift("stop"), "stop is ann's");
}

#[test]
fn a_restore_lifts_none_and_brings_none_back() {
    let mut cluster = Cluster::of(3);
    cluster.save(tag("kept", "feeder/f1"));
    cluster.save(tag("ended", "feeder/f2"));
    let backup = cluster.backup();
    for change in [
        lift("ended"),
        tag("later", "feeder/f3"),
        put("exempt inverter=f1i0"),
        restore(&backup),
        Change::rollback(None),
    ] {
        cluster.save(change);
    }
    assert_eq!(cluster.overrides(), ["kept", "later"]);

    let in_the_field = cluster.directives();
    cluster.lose_every_disk(seconds(10));
    cluster.save(restore(&backup));
    assert_eq!(cluster.overrides(), ["ended", "kept"]);
    let [lifted, later] =
        ["ended", "later"].map(|name| in_the_field.iter().find(|it| it.piece.of.name == name).unwrap());
    assert!(cluster.manifests().values().all(|it| !it.ends(later)));
    cluster.boards.iter_mut().filter_map(|it| it.keeper.as_mut()).for_each(|it| it.handle_lifted(vec![lifted.subject]));
    cluster.show_them(&in_the_field);
    assert_eq!(cluster.overrides(), ["kept", "later"]);
    assert!(cluster.has_ended(lifted));
}

#[test]
fn a_stop_that_comes_back_after_any_number_of_later_lifts_is_ended_again() {
    let mut cluster = Cluster::of(3);
    for _ in 0..70 {
        cluster.save(stop());
        cluster.save(lift("stop"));
    }
    cluster.run_for(seconds(1));
    let (first, last) = (cluster.directives().remove(0), cluster.directives().pop().unwrap());
    assert_eq!([&first, &last].map(|it| cluster.has_ended(it)), [false, true]);
    cluster.show_them(std::slice::from_ref(&first));
    assert!(cluster.has_ended(&first) && cluster.overrides().is_empty());
}

#[test]
fn a_lift_is_in_the_manifests_that_follow_a_revocation() {
    let mut cluster = Cluster::of(3);
    for change in [stop(), tag("wo-11", "feeder/f1"), lift("stop"), lift("wo-11"), tag("wo-12", "feeder/f1")] {
        cluster.save(change);
    }
    cluster.run_for(seconds(1));
    let pieces = cluster.directives();
    cluster.for_gateways.clear();
    cluster.save(Change::Revoke { controller: "p1".into() });
    cluster.run_for(seconds(3));
    assert!(!cluster.manifests().is_empty());
    assert!(pieces.iter().all(|it| cluster.has_ended(it) == (it.piece.of.name != "wo-12")));
}

#[test]
fn an_override_and_its_lift_bring_new_manifests_only_to_their_own_sites() {
    let mut cluster = Cluster::of(3);
    cluster.save(tag("wo-11", "feeder/f2"));
    for change in [tag("wo-12", "inverter/f1i1"), lift("wo-12")] {
        cluster.run_for(seconds(3));
        cluster.for_gateways.clear();
        cluster.save(change);
        cluster.run_for(seconds(3));
        assert_eq!(cluster.manifests().len(), 1);
    }
}

#[test]
fn manifests_from_a_lost_log_are_outranked_whatever_their_numbers() {
    let mut cluster = Cluster::of(3);
    cluster.save(tag("wo-12", "feeder/f1"));
    let leader = cluster.settle(3);
    for number in [1 << 40, u64::MAX] {
        cluster.boards[leader].keeper.as_mut().unwrap().handle_numbered(number);
        cluster.run_for(seconds(3));
        assert!(cluster.manifests().values().all(|it| (1 << 40) < it.number && it.number < u64::MAX));
    }
}

#[test]
fn the_history_says_that_a_stop_from_the_field_has_no_effect_if_it_is_repeated_after_its_lift() {
    let mut cluster = Cluster::of(3);
    cluster.crash(1..3);
    cluster.run_for(seconds(10));
    cluster.send_to(0, "<a>", Some(stop()));
    cluster.drive(0);
    // Only the field then knows of it.
    cluster.crash([0]);
    cluster.start(0..3);
    cluster.settle(3);
    cluster.show_them(&cluster.directives());
    cluster.save(lift("stop"));
    let answer = cluster.try_as("<a>", &stop());
    assert!(matches!(answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("NOT in force")));
    cluster.run_for(seconds(1));
    assert!(cluster.overrides().is_empty() && cluster.history().pop().unwrap().starts_with("WITHOUT EFFECT"));
}

#[test]
fn an_override_that_the_next_leader_refuses_has_not_gone_out() {
    let mut cluster = Cluster::of(3);
    let first = cluster.settle(3);
    cluster.isolate(&[first]);
    cluster.send_to(first, "<a>", Some(tag("wo-12", "feeder/f1")));
    cluster.run_for(seconds(10));
    let gone_out = cluster.directives();
    cluster.save(tag("wo-12", "feeder/f2"));
    assert!(matches!(cluster.try_as("<a>", &tag("wo-12", "feeder/f1")), Some(Answer::Refused { .. })));
    assert!(gone_out.is_empty(), "it was refused, and has gone out");
}

#[test]
fn a_lift_ends_a_stop_that_has_yet_to_reach_the_leader_and_only_its_senders() {
    let mut cluster = Cluster::of(3);
    let stops_in_doubt = ["<anns>", "<bobs>"].map(|id| (id.into(), "an order".into())).into();
    let lift = Change::Lift { name: "stop".into(), force: false, ids: Vec::new(), stops_in_doubt };
    cluster.answer_to_old("ann", "<another>", 0, stop());
    assert!(matches!(cluster.answer_to_old("ann", "<lift>", 0, lift), Answer::Saved { .. }));
    cluster.answer_to_old("ann", "<anns>", 0, stop());
    assert_eq!(cluster.overrides(), ["stop"]);
    cluster.answer_to_old("bob", "<bobs>", 0, stop());
    assert_eq!(cluster.overrides(), ["stop"; 2]);
}

#[test]
fn a_stop_that_has_not_left_a_lone_keepers_board_by_its_deadline_is_never_saved() {
    let mut cluster = Cluster::of(3);
    let lone = (cluster.settle(3) + 1) % 3;
    let deadline = cluster.clocks(lone).0 + seconds(5);
    cluster.requests.push("<late>".into());
    let (ticket, keeper) = (Ticket(cluster.requests.len() as u64 - 1), cluster.boards[lone].keeper.as_mut().unwrap());
    keeper.submit_by(deadline, ticket, Request { operator: "ann".into(), ..Request::unsigned("<late>", stop()) });
    let listed = [2, 5].map(|time| {
        cluster.run_for(seconds(time));
        cluster.boards[lone].keeper.as_ref().unwrap().overrides(9).len()
    });
    assert!(listed == [1, 0] && cluster.for_gateways.iter().any(|it| matches!(it, ForGateways::Recall(_))));
}

fn support(on: &str, shelve: &str) -> Change {
    let terms = r#""do": "override", "output": "limit", "at_least": "4", "reason": "a peak""#;
    serde_json::from_str(&format!(r#"{{{terms}, "name": "{on}", "on": ["{on}"], "shelve": [{shelve}]}}"#)).unwrap()
}

#[test]
fn an_at_least_overrules_a_fact_only_with_leave() {
    for rule in [
        "limit(I, 0) if tag(I).",
        "limit(I, 0) if tag(I). limit(I, 0) if power(I, P, _), P > 50.",
        "limit(I, 0) if tag(I), power(I, P, _), P >= 0.",
        "out(I) if tag(I). out(I) if power(I, P, _), P > 50. limit(I, 0) if out(I).",
        "out(I) if tag(I), power(I, _, _). off(I) if out(I). limit(I, 0) if off(I).",
        "cap(I, min 0) if tag(I). cap(I, min P) if power(I, P, _). limit(I, Kw) if cap(I, Kw).",
        "out(B) if tag(I), inverter(I, B, _). limit(I, 0 * R) if out(B), inverter(I, B, R).",
        "limit(I, min(0, 9 - P)) if tag(I), power(I, P, _).",
        "limit(I, Kw) if tag(I), inverter(I, _, R), power(I, P, _), Share = clamp(P, 0, 1), Kw = (R - R) * Share.",
        "limit(I, 0 - abs(P) / 2) if tag(I), power(I, P, _).",
    ] {
        let mut cluster = Cluster::of(3);
        cluster.save(deploy("tags.rules", &format!("{CURTAIL} fact tag(inverter) at inverter. {rule}")));
        cluster.save(put("tag inverter=f1i1"));
        cluster.assert_refuses(support("feeder/f1", ""), "it would raise f1i1, which the fact `tag` holds at 0");
        cluster.save(support("feeder/f1", r#""tag""#));
        cluster.save(support("feeder/f2", ""));
        let answer = cluster.try_change(put("tag inverter=f2i1"));
        assert!(
            matches!(answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("feeder/f2 would raise f2i1"))
        );
    }
}

#[test]
fn an_at_least_needs_no_leave_for_a_fact_that_readings_can_outweigh() {
    let mut cluster = Cluster::of(3);
    let rule = "limit(I, max(0, 9 - P)) if tag(I), power(I, P, _).";
    cluster.save(deploy("tags.rules", &format!("{CURTAIL} fact tag(inverter) at inverter. {rule}")));
    cluster.save(put("tag inverter=f1i1"));
    cluster.save(support("feeder/f1", ""));
}

/// The 2 is the inverter's rating, which the first rule gives with no fact.
#[test]
fn known_issue_an_at_least_needs_no_leave_for_a_value_of_the_grid_model() {
    let mut cluster = Cluster::of(3);
    let rules = "limit(I, R) if inverter(I, _, R), power(I, _, _).
        limit(I, min(R, G - P)) if inverter(I, _, R), gain(I, G), power(I, P, _).";
    cluster.save(deploy("gain.rules", &format!("{CURTAIL} fact gain(inverter; kw: number) at inverter. {rules}")));
    cluster.save(put("gain inverter=f1i1 kw=100"));
    cluster.save(support("feeder/f1", ""));
    let rate =
        |id| Change::patch_grid([("inverter".into(), format!("id,rated_kw\n{id},2\n"))].into(), Default::default());
    assert!(matches!(cluster.try_change(rate("f1i0")), Some(Answer::Saved { .. })), "one with no fact is refused");
    let is_refused =
        |it: &Answer| matches!(it, Answer::Refused { reason } if reason.contains("which the fact `gain` holds at 2"));
    let answer = cluster.try_change(rate("f1i1")).filter(|it| !matches!(it, Answer::Saved { .. }));
    assert!(answer.iter().all(is_refused), "{answer:?}");
    poletop_known::Issue { measure: "needless refusals", right: 0.0, worst: 1.0 }.counts(answer.iter().count());
}

#[test]
fn a_deploy_sets_an_at_least_against_a_fact_only_with_leave() {
    let rules =
        |kw| deploy("tags.rules", &format!("{CURTAIL} fact tag(inverter) at inverter. limit(I, {kw}) if tag(I)."));
    let bus = grid().find("inverter", "id", "f1i0").map(|(sheet, row)| sheet.named_row(row)["bus"].clone()).unwrap();
    let moving = Change::patch_grid([("inverter".into(), format!("id,bus\nf2i1,{bus}\n"))].into(), Default::default());
    for (kw, tagged, change) in [(0, "f2i1", moving), (5, "f1i1", rules(0))] {
        let mut cluster = Cluster::of(3);
        cluster.save(rules(kw));
        cluster.save(put(&format!("tag inverter={tagged}")));
        cluster.save(support("feeder/f1", ""));
        let before = cluster.read();
        assert_eq!(before.after(change.clone().shelving_all()).unwrap().shelved_since(&before)[0].fact, "tag");
        let refusal = format!("the override feeder/f1 would raise {tagged}, which the fact `tag` holds at 0");
        cluster.assert_refuses(change.clone(), &refusal);
        cluster.save(change.shelving(vec!["tag".into()]));
        cluster.save(rules(-1));
    }
}

#[test]
fn a_stop_that_was_given_with_no_leader_keeps_its_time_and_its_operator_whoever_saves_it() {
    let mut cluster = Cluster::of(3);
    cluster.crash(1..3);
    cluster.run_for(seconds(10));
    let given = cluster.clocks(0).1.as_secs();
    cluster.answer_to("ann", 0, stop());
    let passed_on = cluster.directives();
    cluster.run_for(seconds(70));
    cluster.start(1..3);
    cluster.settle(3);
    cluster.crash([0]);
    cluster.settle(2);
    cluster.show_them(&passed_on);
    let line = cluster.read().history().next_back().unwrap();
    assert_eq!((&*line.what, &*line.operator, line.unix_s), ("stop (an order)", "ann", given));
}

impl Cluster {
    /// As a gateway whose pieces have seals that no longer count. Says how many pieces are then in force for it.
    fn tell_of(&mut self, pieces: &[Directive], gateway: &str, signer: &str) -> usize {
        self.permit(gateway);
        let mut inventory = self.inventory(gateway, signer);
        inventory.as_mut().unwrap().overrides = pieces.to_vec();
        let permit = self.ask_once(gateway, PermitRequest { inventory, ..at_a_start() }).unwrap();
        self.in_force_under(&permit).len()
    }
}

#[test]
fn a_lost_override_whose_seal_no_longer_counts_is_saved_for_its_gateways_own_devices_until_it_is_lifted() {
    for (change, name) in [(tag("crew", "feeder/f1"), "crew"), (stop(), "lost-stop")] {
        let (mut cluster, backup) = backed_up();
        cluster.permit(OLD);
        cluster.save(change);
        let pieces = cluster.directives();
        cluster.lose_every_disk(seconds(1));
        cluster.save(restore(&backup));
        assert_eq!(cluster.tell_of(&pieces, OLD, "p1"), 0);
        assert_eq!(cluster.tell_of(&pieces, OLD, OLD), 1);
        assert_eq!(cluster.tell_of(&pieces, OLD, OLD), 1);
        assert_eq!(cluster.overrides(), [name]);
        assert!(cluster.permit(NEW).in_force().overrides == 0);
        cluster.save(lift(name));
        assert_eq!(cluster.tell_of(&pieces, OLD, OLD), 0);
    }
}

#[test]
fn keepers_that_have_lost_nothing_take_no_override_on_a_gateways_word() {
    let (mut cluster, _) = backed_up();
    cluster.save(stop());
    let thiefs = Directive { subject: poletop_plan::directive::Subject(7), ..cluster.directives().remove(0) };
    cluster.save(lift("stop"));
    assert_eq!(cluster.tell_of(&[thiefs], OLD, OLD), 0);
}

/// The gateway tells of just what it would if the lost log had had a crew's.
#[test]
fn known_issue_a_thiefs_override_ends_with_its_revocation_though_the_keepers_have_lost_their_log() {
    let (mut cluster, backup) = backed_up();
    cluster.permit(OLD);
    cluster.save(stop());
    let thiefs = Directive { subject: poletop_plan::directive::Subject(7), ..cluster.directives().remove(0) };
    cluster.lose_every_disk(seconds(1));
    cluster.save(restore(&backup));
    poletop_known::Issue { measure: "a thief's overrides that stand", right: 0.0, worst: 1.0 }.counts(cluster.tell_of(
        &[thiefs],
        OLD,
        OLD,
    ));
}

impl Cluster {
    /// Whether this keeper, asked now, says with no doubt that there is no stop.
    fn denies_a_stop(&mut self, at: usize) -> bool {
        let ticket = Ticket(self.random.u64(..));
        self.boards[at].keeper.as_mut().unwrap().read_anywhere(ticket);
        self.drive(at);
        self.run_until(seconds(1), |it| it.reads.contains_key(&ticket));
        let keeper = self.boards[at].keeper.as_ref().unwrap();
        let is_current = self.reads.get(&ticket).is_some_and(Result::is_ok) && keeper.doubt_of_overrides().is_none();
        keeper.overrides(usize::MAX).is_empty() && (is_current || keeper.status().overrides_in_doubt.is_none())
    }
}

#[test]
fn keepers_that_resume_do_not_deny_a_stop_that_another_has_passed_on() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    let (follower, third) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.run_for(seconds(1));
    assert!((0..3).all(|at| cluster.denies_a_stop(at)));
    for at in [leader, follower] {
        cluster.boards[at].paused_until = cluster.now + seconds(14);
    }
    cluster.isolate(&[third]);
    cluster.answer_to("ann", third, stop());
    cluster.run_until(seconds(15), |it| it.now > it.boards[leader].paused_until);
    // The link to the third comes back only after some seconds, and no controller has brought the stop yet.
    for (step, at) in [leader, follower].repeat(100).into_iter().enumerate() {
        if step == 30 {
            cluster.cuts.clear();
        }
        assert!(!cluster.denies_a_stop(at), "at step {step}");
        cluster.run_for(seconds(1) / 10);
    }
    cluster.show_them(&cluster.directives());
    assert_eq!(cluster.overrides(), ["stop"]);
}

#[test]
fn a_dead_keeper_leaves_a_new_leader_in_doubt_of_stops_only_for_a_while() {
    let mut cluster = Cluster::of(3);
    let dead = cluster.settle(3);
    cluster.crash([dead]);
    let leader = cluster.settle(2);
    assert!(!cluster.denies_a_stop(leader));
    cluster.run_for(seconds(10));
    assert!(cluster.denies_a_stop(leader));
}

#[test]
fn a_change_that_is_repeated_after_it_has_been_undone_says_so() {
    let mut cluster = Cluster::of(3);
    let row = || [("inverter".to_owned(), "f1i0".to_owned())].into();
    let timed = || Change::Put { relation: "exempt".into(), row: row(), for_s: Some(20), based_on: None };
    let delete = || Change::Delete { relation: "exempt".into(), row: row(), revision: None, all: false };
    let mut warnings = |id: &str, change, then_s| {
        let Answer::Saved { warnings, .. } = cluster.answer_to_old("ann", id, 0, change) else { panic!("{id}") };
        cluster.run_for(seconds(then_s));
        warnings
    };
    for then_s in [0, 25] {
        assert_eq!(warnings("timed", timed(), then_s), "");
    }
    assert!(warnings("timed", timed(), 0).contains("NOT in force"));
    for (id, change) in [("put", put("exempt inverter=f1i0")), ("delete", delete())] {
        assert_eq!([warnings(id, change.clone(), 0), warnings(id, change, 0)], ["", ""]);
    }
    assert!(warnings("put", put("exempt inverter=f1i0"), 0).contains("NOT in force"));
    warnings("again", put("exempt inverter=f1i0"), 0);
    assert!(warnings("delete", delete(), 0).contains("IS in force"));
    for id in ["first", "second"] {
        warnings(id, deploy(id, &format!("{CURTAIL}// {id}\n")), 0);
    }
    assert!(warnings("first", deploy("first", &format!("{CURTAIL}// first\n")), 0).contains("taken its place"));
}

#[test]
fn the_history_says_which_of_several_stops_a_lift_has_ended() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    for (operator, reason) in [("ann", "a fire"), ("bob", "a flood")] {
        cluster.answer_to(operator, leader, Change::Stop { reason: reason.into() });
    }
    cluster.answer_to("bob", leader, lift("stop"));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.history().pop().unwrap(), "lift stop: bob's (a flood)");
}
