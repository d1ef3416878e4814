//! What the rules are for. Each that can be switched off is shown to be needed.

use poletop_twins::trials::{Fault, Load, reactions, surge, traffic};
use poletop_twins::{Rules, SCOPES, Scope};

fn scope(name: &str) -> Scope {
    SCOPES.into_iter().find(|scope| scope.name == name).unwrap()
}

#[test]
fn the_loss_of_two_hosts_costs_no_time_and_no_failsafe() {
    for fault in [Fault::None, Fault::Hosts(1), Fault::Hosts(2), Fault::Restart] {
        let found = reactions(Rules::LEAN, scope("14"), Load::Calm, fault, 0..100);
        assert_eq!((found.percentile(98) <= 60, found.harmed), (true, 0), "{:?}", found.times);
    }
    let unmirrored =
        reactions(Rules { mirrors: false, ..Rules::LEAN }, scope("14"), Load::Calm, Fault::Hosts(1), 0..100);
    assert!(unmirrored.percentile(98) > 300);
}

#[test]
fn a_last_host_repeats_its_news() {
    let tail = |repeats| {
        reactions(Rules { repeats, ..Rules::LEAN }, scope("64"), Load::Calm, Fault::Hosts(3), 0..40).percentile(90)
    };
    assert!(tail(true) < 300 && tail(false) > 300);
}

#[test]
fn traffic_has_a_ceiling() {
    let packets = |rules, load| traffic(rules, scope("64"), load, 1, 60_000).gateway_packets;
    let [calm, busy, churn] = [Load::Calm, Load::Busy, Load::Churn].map(|load| packets(Rules::LEAN, load));
    assert!(calm < 2.5 && busy < 10.6 && churn < 1.3 * busy, "{calm}, {busy} and {churn}");
    assert!(packets(Rules { calls: false, ..Rules::LEAN }, Load::Calm) > calm);
    let [during, after] = surge(Rules::LEAN, scope("14"), 1);
    assert!(during < 4.0 && after < 1.1, "{during} and {after}");
}

#[test]
fn no_output_returns_on_older_readings() {
    let returns =
        |guards| traffic(Rules { guards, ..Rules::LEAN }, scope("14, harsh"), Load::Flicker, 1, 300_000).tally.returns;
    assert!(returns(true) == 0 && returns(false) > 0);
}
