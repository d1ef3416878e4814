//! Answering those who look, on the link that renews the leases.

use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::overrides::Allowed;
use poletop_protocol::message::{Message, encode};
use poletop_protocol::report::{Query, Report};

use crate::host::device;
use crate::leases::limited;
use crate::rig::{ms, set};

#[test]
fn a_long_reply_is_not_followed_by_another_while_it_may_still_be_on_the_link() {
    let mut rig = limited();
    for number in 0..200 {
        let device = DeviceName { table: "inverter".into(), id: format!("inverter number {number}").into() };
        let sensor = rig.gateway.sensor(&device, &"power".into(), &["kw".into()].into()).unwrap();
        rig.gateway.handle_sample(sensor, rig.now, &[Number::default()]);
    }
    let replies = [0, 70, 140, 400].map(|after_ms| {
        rig.wait(ms(after_ms));
        rig.say(
            0,
            Message::Question(encode(&Query {
                number: after_ms,
                wants_answers: false,
                steps: Vec::new(),
                history: None,
            })),
        );
        rig.hosts[0].replies.len()
    });
    assert_eq!(replies, [1, 1, 1, 2]);
}

#[test]
fn a_report_has_the_value_that_the_driver_has_clamped_a_write_to() {
    let mut rig = limited();
    let clamp = Allowed { at_least: Some(Number::ONE), at_most: None };
    rig.gateway.set_clamps([((device(), "limit".into()), clamp)].into());
    rig.wait(ms(700));
    rig.answer(0, [set(0.0)]);
    let query = Query { number: 1, wants_answers: false, steps: Vec::new(), history: None };
    rig.say(0, Message::Question(encode(&query)));
    let (_, report): (u64, Report) = postcard::from_bytes(&rig.hosts[0].replies[0]).unwrap();
    let shown = report.output("limit", &device().id).and_then(|it| it.written).map(|it| it.value);
    assert_eq!((rig.last().value, shown), (Number::ZERO, Some(Number::ONE)));
}
