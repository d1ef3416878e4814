//! The check `omission`, and the one excuse that `convergence` has for a wrong computed value.

use poletop_plan::Command;
use poletop_protocol::Trace;
use poletop_record::{FaultKind, Source};
use poletop_scenario::{Burst, Conditions, Member};

use crate::honest::{Story, ms, number, sampled};
use crate::{breaks, burst, fall_back, fault, override_last};

pub fn make_levels_optional(story: &mut Story) {
    let program = &mut story.record.revisions.values_mut().next().unwrap().program;
    program.text = program.text.replace("number) at bus.", "number) at bus optional.");
}

/// Levels are optional. From the round at second 9 the head's choices lack the gateway `b`, and the lamp gets this.
fn without_b(story: &mut Story, value: u64) {
    const FROM: u64 = 2 * 45 + 1;
    make_levels_optional(story);
    story.record.run.links = vec![(ms(0), Conditions::HARSH)];
    for round in 51..65 {
        for (bus, level) in [("a", 5), ("b", 10)] {
            story.series(bus).push(ms(200 * round), &[number(0), number(level)]);
        }
    }
    for trace in story.head.iter_mut().chain(&mut story.a) {
        match trace {
            Trace::Chose { choice: FROM.., children, .. } => children.truncate(1),
            Trace::Served { answer, outputs, .. } if answer.number >= FROM => {
                outputs[0] = (0, 6, Command::Set(number(value)));
            }
            _ => {}
        }
    }
    override_last(story, 9060, Source::Rule, number(value));
    story.writes()[4].expires = ms(8800 + 1990);
}

fn silence(gateway: &str, packets: u64, from: u64, until: u64) -> Burst {
    Burst { from: gateway.into(), to: Burst::ANYONE.into(), ..burst(packets, from, until) }
}

#[test]
fn a_value_may_not_lack_a_gateway_that_nothing_has_befallen() {
    let verdict = breaks(&["convergence", "omission"], |story| without_b(story, 5));
    assert!(verdict.to_string().contains("glow(l) was served 5.000000, and with these readings"), "{verdict}");
}

#[test]
fn a_value_may_lack_a_gateway_all_of_whose_packets_were_lost() {
    let verdict = breaks(&[], |story| {
        without_b(story, 5);
        story.record.plant.field.silences = vec![silence("bus/b", 12, 8000, 9500)];
    });
    assert!(verdict.checked.omission > 0 && verdict.excused.len() == 1, "{verdict}");
}

#[test]
fn no_other_loss_excuses_it() {
    for silence in [
        silence("bus/b", 7, 8000, 9500),
        silence("bus/b", 20, 8700, 9100),
        silence("bus/b", 20, 6000, 7000),
        silence("bus/a", 12, 8000, 9500),
    ] {
        breaks(&["convergence", "omission"], |story| {
            without_b(story, 5);
            story.record.plant.field.silences = vec![silence];
        });
    }
    breaks(&["convergence", "omission"], |story| {
        without_b(story, 5);
        story.record.plant.field.bursts = vec![Burst { to: "head".into(), ..silence("bus/b", 20, 8000, 9500) }];
    });
}

#[test]
fn a_silence_excuses_only_the_value_that_lacks_its_gateway() {
    breaks(&["convergence", "phantom"], |story| {
        without_b(story, 6);
        story.record.plant.field.silences = vec![silence("bus/b", 12, 8000, 9500)];
    });
}

#[test]
fn a_silence_is_of_the_devices_that_its_gateway_has_then_and_not_of_those_that_it_gets_later() {
    for (value, broken) in [(5, &[][..]), (6, &["convergence", "phantom"])] {
        breaks(broken, |story| {
            without_b(story, value);
            story.record.plant.field.silences = vec![silence("bus/b", 12, 8000, 9500)];
            let mut later = story.a[0].clone();
            let Trace::Started { part, revision, outputs, .. } = &mut later else { panic!("not a duty") };
            (*part, revision.0, *outputs) = (u64::MAX, 2, Vec::new());
            story.b.push(later);
        });
    }
}

#[test]
fn an_outage_excuses_the_lack_of_its_own_gateway_alone() {
    for (gateway, broken) in [("bus/b", &[][..]), ("bus/c", &["omission"])] {
        breaks(broken, |story| {
            without_b(story, 5);
            fault(story, 7500, FaultKind::Dark, gateway);
        });
    }
}

#[test]
fn an_outage_that_begins_later_excuses_nothing() {
    let mut story = Story::new();
    without_b(&mut story, 5);
    fault(&mut story, 10_700, FaultKind::Dark, "bus/b");
    assert!(poletop_verify::verify(&story.finish()).violations.omission > 0);
}

/// A cap writes the lamp at 9.01 s, and the answer that lacks the gateway comes at 9.06 s.
#[test]
fn near_an_override_an_outage_excuses_only_an_answer_that_came_after_it() {
    for (dark, is_excused) in [(9_030, true), (9_070, false)] {
        let mut story = Story::new();
        without_b(&mut story, 5);
        crate::overrides::cap(&mut story, 3, 9_020);
        (story.last_write().at, story.last_write().value) = (ms(9_010), number(3));
        fault(&mut story, dark, FaultKind::Dark, "bus/b");
        let verdict = poletop_verify::verify(&story.finish());
        assert!(verdict.checked.omission > 0 && (verdict.violations.omission == 0) == is_excused, "{verdict}");
    }
}

#[test]
fn one_controller_that_is_out_excuses_nothing_and_two_of_the_scope_leave_it_unchecked() {
    for (paused, is_judged) in [(["far", "head"], true), (["pole", "head"], false)] {
        let mut story = Story::new();
        without_b(&mut story, 5);
        let stranger = Member { name: "far".into(), ..story.record.run.roster.0[0].clone() };
        story.record.run.roster.0.push(stranger);
        for (at, kind) in [(5_000, FaultKind::Pause), (5_100, FaultKind::Resume)] {
            paused.iter().for_each(|name| fault(&mut story, at, kind, name));
        }
        assert_eq!(poletop_verify::verify(&story.finish()).violations.omission > 0, is_judged);
    }
}

/// The lamp is at `a`.
#[test]
fn a_controller_that_is_out_excuses_only_a_reading_that_had_no_other_way_to_the_output() {
    for (kind, behind_it, is_excused) in [
        (FaultKind::Partition, &["bus/a"][..], true),
        (FaultKind::Partition, &["bus/b"], true),
        (FaultKind::Partition, &["bus/c"], false),
        (FaultKind::Partition, &["bus/a", "bus/b"], false),
        (FaultKind::Pause, &["bus/a"], false),
        (FaultKind::Pause, &["bus/b"], true),
    ] {
        let mut story = Story::new();
        without_b(&mut story, 5);
        story.record.plant.field.only_controller.extend(behind_it.iter().map(|&it| (it.into(), "pole".into())));
        fault(&mut story, 7_500, kind, "pole");
        assert_eq!(
            poletop_verify::verify(&story.finish()).violations.omission == 0,
            is_excused,
            "{kind:?} {behind_it:?}"
        );
    }
}

#[test]
fn a_short_stall_excuses_nothing() {
    breaks(&["omission"], |story| {
        without_b(story, 5);
        fault(story, 8_500, FaultKind::Stall, "bus/b");
        fault(story, 8_550, FaultKind::Flow, "bus/b");
    });
}

#[test]
fn the_losses_of_a_gateway_that_the_rules_can_do_without_excuse_no_failsafe_at_another() {
    for (gateway, is_optional, is_excused) in [("bus/b", false, true), ("bus/b", true, false), ("bus/a", true, true)] {
        breaks(if is_excused { &[] } else { &["convergence"] }, |story| {
            story.record.run.links = vec![(ms(0), Conditions::HARSH)];
            if is_optional {
                make_levels_optional(story);
            }
            story.record.plant.field.bursts = vec![Burst { from: gateway.into(), ..burst(20, 8400, 9100) }];
            fall_back(story, 9000);
        });
    }
}

#[test]
fn a_gateway_that_stops_trying_is_not_excused() {
    breaks(&["convergence", "omission"], |story| {
        without_b(story, 5);
        let ended = Some(std::time::Duration::from_millis(9500));
        story.record.plant.field.silences = vec![Burst { ended, ..silence("bus/b", 8, 8000, 8008) }];
    });
}

/// Bus `b` is sampled at 0.2 s and then once in each period, and a gateway is paused for 144 ms.
#[test]
fn a_short_pause_excuses_only_a_slow_meter_whose_latest_samples_it_took() {
    for (period, gateway, paused, is_excused) in [
        (1_000, "bus/b", 8_150, true),
        (1_000, "bus/b", 8_210, false),
        (1_000, "bus/b", 8_050, false),
        (1_000, "bus/b", 6_150, false),
        (1_000, "bus/b", 10_150, false),
        (1_000, "bus/a", 8_150, false),
        (400, "bus/b", 8_150, false),
    ] {
        let mut story = Story::new();
        without_b(&mut story, 5);
        *story.series("b") = Default::default();
        (200..13_000).step_by(period).for_each(|at| story.series("b").push(ms(at), &[number(0), number(10)]));
        for (rounds, trace) in (0..).zip(&mut story.b[1..]) {
            let Trace::Read { readings, .. } = trace else { panic!("not a reading") };
            readings[0] = sampled(ms(200 + 200 * rounds / period as u64 * period as u64));
        }
        fault(&mut story, paused, FaultKind::Pause, gateway);
        fault(&mut story, paused + 144, FaultKind::Resume, gateway);
        let verdict = poletop_verify::verify(&story.finish());
        assert!(verdict.checked.omission > 0);
        assert_eq!(verdict.violations.omission == 0, is_excused, "{period} {gateway} {paused}");
    }
}
