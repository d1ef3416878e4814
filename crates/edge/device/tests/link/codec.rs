use poletop_device::{CodecError, Decoder, MAX_MESSAGE, ToDevice, encode};

use crate::{claim, inverter, wanted};

fn decode(bytes: &[u8]) -> Result<Option<ToDevice>, CodecError> {
    let mut decoder = Decoder::default();
    decoder.push(bytes);
    decoder.pop()
}

#[test]
fn messages_survive_any_way_of_cutting_the_stream() {
    let sent = [claim(1, 300), ToDevice::Idle, ToDevice::Ping { token: u64::MAX }];
    let mut stream = Vec::new();
    sent.iter().for_each(|message| encode(message, &mut stream).unwrap());
    for size in 1..=stream.len() {
        let (mut decoder, mut received) = (Decoder::default(), Vec::<ToDevice>::new());
        for piece in stream.chunks(size) {
            decoder.push(piece);
            received.extend(std::iter::from_fn(|| decoder.pop::<ToDevice>().unwrap()));
        }
        assert_eq!(received, sent);
    }
}

#[test]
fn a_bad_message_is_refused() {
    assert_eq!(decode(&[0, 0, 1, 0]), Ok(None));
    assert_eq!(decode(&[1, 0, 1, 0]), Err(CodecError::TooLong(MAX_MESSAGE + 1)));
    assert_eq!(decode(&[2, 0, 0, 0, 7, 7]), Err(CodecError::LeftOver(1)));
    for malformed in [&[0, 0, 0, 0][..], &[1, 0, 0, 0, 8], &[1, 0, 0, 0, 6, 1]] {
        assert!(matches!(decode(malformed), Err(CodecError::Malformed(_))), "{malformed:?}");
    }
}

#[test]
fn a_message_that_is_too_long_is_not_sent() {
    let peek = ToDevice::Peek { channel: 0, device: inverter(), inputs: vec![wanted(&"x".repeat(MAX_MESSAGE), &[])] };
    let mut stream = vec![9];
    assert!(matches!(encode(&peek, &mut stream), Err(CodecError::TooLong(_))));
    assert_eq!(stream, [9]);
}
