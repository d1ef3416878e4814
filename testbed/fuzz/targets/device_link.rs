//! Any bytes on a device link, in either direction, are refused or understood; and no messages upset a gateway.
//!
//! The input is pieces of two connections' streams. Each follows one byte, which gives its connection and its length.

#![no_main]

use std::fmt::Debug;

use poletop_device::{
    ConnectionId, Decoder, DeviceTime, Effect, Event, FromDevice, Gateway, Offered, ToDevice, encode,
};
use poletop_language::Number;
use poletop_plan::DeviceName;
use serde::Serialize;
use serde::de::DeserializeOwned;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut decoder = Decoder::default();
    decoder.push(bytes);
    while let Ok(Some(message)) = decoder.pop::<FromDevice>() {
        check_round_trip(&message);
    }
    feed_gateway(bytes);
});

fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(message: &T) {
    let (mut bytes, mut decoder) = (Vec::new(), Decoder::default());
    encode(message, &mut bytes).unwrap();
    decoder.push(&bytes);
    assert_eq!(decoder.pop::<T>().unwrap().as_ref(), Some(message));
}

fn feed_gateway(mut bytes: &[u8]) {
    let mut gateway = Gateway::default();
    // Short names, so that the fuzzer can find them.
    let device = gateway.add_device(DeviceName { table: "".into(), id: "".into() });
    let input = Offered::new("", &["", "a"]);
    let mut decoders = [Decoder::default(), Decoder::default()];
    (0..2)
        .for_each(|index| gateway.handle_opened(DeviceTime(0), ConnectionId(index), poletop_plan::ControllerId(index)));

    let (mut now, mut holder) = (DeviceTime(0), None);
    while let Some((&lead, rest)) = bytes.split_first() {
        let (piece, rest) = rest.split_at(rest.len().min(usize::from(lead / 2)));
        let (connection, decoder) = (ConnectionId(u64::from(lead % 2)), &mut decoders[usize::from(lead % 2)]);
        (bytes, now) = (rest, DeviceTime(now.0 + 1));
        decoder.push(piece);
        while let Ok(Some(message)) = decoder.pop::<ToDevice>() {
            check_round_trip(&message);
            if gateway.handle_message(now, connection, message).is_err() {
                gateway.handle_closed(connection);
            }
        }
        gateway.handle_timeout(now);
        assert!(gateway.poll_timeout().is_none_or(|due| due > now));
        gateway.handle_reading(device, &input, now, &[Number::ZERO; 2]);
        while let Some(event) = gateway.poll_event() {
            match event {
                Event::Send { connection, message: FromDevice::Claimed { .. } } => holder = Some(connection),
                Event::Send { .. } | Event::Close(_) => {}
                Event::Actuate(actuation) => {
                    if let Effect::Applied { by } = actuation.effect {
                        assert!(Some(by) == holder && now < actuation.setpoint.expires);
                    }
                }
            }
        }
    }
}
