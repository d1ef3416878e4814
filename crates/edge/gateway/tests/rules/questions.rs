//! Answering those who look, on the link that renews the leases.

use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_protocol::message::{Message, encode};
use poletop_protocol::report::Query;

use crate::leases::limited;
use crate::rig::ms;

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
