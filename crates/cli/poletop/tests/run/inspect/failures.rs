//! What the commands say when sensors, gateways and controllers have failed.

use super::*;

#[test]
fn why_names_the_silent_sensor_and_the_silent_inverter() {
    let village = Village::start("event = [{ at = 0, do = \"mute\", buses = [\"f1b5\"], inverters = [\"f2i0\"] }]");
    village.why("f1i0", |reason| {
        matches!(reason, Reason::MissingReading { missing } if (&*missing.device, &*missing.site) == ("f1b5", "p2") && !missing.site_silent)
    });
    let account = village.why("f2i0", |reason| matches!(reason, Reason::NoCandidate));
    assert_eq!((&*account.missing[0].input, &*account.missing[0].device), ("power", "f2i0"));
}

#[test]
fn sites_and_why_follow_a_rehoming_and_the_loss_of_every_host() {
    let village = Village::start("");
    let before = village.site("p2", SiteState::Home);
    village.running.signal("p2", Signal::SIGSTOP);
    let after = village.site("p2", SiteState::Rehomed);
    assert!(!after.home_answers && after.silent_gateways.is_empty(), "{after:?}");
    assert!(before.hosts[1..].contains(&after.holder.unwrap()));
    assert!(village.say("status").contains("rehomed"));

    before.hosts.iter().for_each(|host| village.running.signal(host, Signal::SIGSTOP));
    village.site("p2", SiteState::Unreachable);
    village.until("watch peak --once", |rows: &Rows| rows.freshness.unheard.contains(&"p2".to_owned()).then_some(()));
    assert!(village.site("p2", SiteState::Unreachable).failsafes > 0, "its devices are presumed to have lapsed");
    let presumed =
        |rows: &Rows| rows.table.rows.iter().find(|row| row[2].to_string() == "presumed").map(|row| row[0].to_string());
    let device = village.until("watch limit --once", presumed);
    assert!(village.say(&format!("why {device}")).contains("is presumed to be"));
    let own = village.client().devices(Some("controller:p1")).unwrap().setpoints[0].rows[0][0].to_string();
    village.why(
        &own,
        |it| matches!(it, Reason::MissingReading { missing } if missing.site == "p2" && missing.site_silent),
    );
}

#[test]
fn why_says_where_the_break_is_when_the_root_is_lost() {
    let village = Village::start("");
    // A scope of two poles. The one with the sensor is the root.
    village.write("pair.rules", "input voltage(bus; pu: number) at bus.\nlimit(\"f1i16\", V) if voltage(\"f1b5\", V).");
    village.say("deploy pair.rules --yes");
    village.why("f1i16", |it| matches!(it, Reason::Rule { winner, .. } if winner.rule.line == 7));
    village.site("p2", SiteState::Home).hosts.iter().for_each(|host| village.running.signal(host, Signal::SIGSTOP));
    let account = village.why(
        "f1i16",
        |it| matches!(it, Reason::MissingReading { missing } if missing.site == "p2" && missing.site_silent),
    );
    assert_eq!(account.setpoint.map(|it| (it.value, it.source)), Some((1.0, Source::Failsafe)));
}

#[test]
fn a_dead_gateway_is_named_by_sites_status_and_why() {
    let village = Village::start("event = [{ at = 0, do = \"kill\", gateways = [\"f1b5\"] }]");
    let lacks_it = |site: &Site| site.name == "p2" && site.silent_gateways == ["bus/f1b5"];
    village.until("sites --troubled", |all: &Sites| all.sites.iter().any(lacks_it).then_some(()));
    village.until("status", |it: &Value| it["sites"].as_str()?.contains("silent gateways: 1 (bus/f1b5)").then_some(()));
    village.why("f1i11", |reason| matches!(reason, Reason::GatewaySilent));
    village.why("f1i0", |reason| matches!(reason, Reason::MissingReading { missing } if missing.gateway_silent));
}

#[test]
fn the_last_keeper_can_still_look() {
    let village = Village::start("");
    ["s1a", "s1b"].iter().for_each(|keeper| village.running.signal(keeper, Signal::SIGSTOP));
    // The standbys of s1a are s1b and the pole p1.
    assert_eq!(village.site("s1a", SiteState::Rehomed).holder.unwrap(), "p1");
    village.why("f1i0", |reason| matches!(reason, Reason::Rule { .. }));
}
