//! Stands in for the next build, whose messages each have a field that this one does not know.

use poletop_protocol::link::{Agreed, Cipher, Handshake, MAX_DATAGRAM, Security, TAG_BYTES, Token, Unsecured};
use poletop_protocol::message::{Message, encode};

/// What a datagram's short header has in the clear, and what it has before the messages.
const SHORT_HEADER: usize = 5;
const SHORT_STAMP: usize = 3;

pub fn security(plain: Unsecured, is_the_next_build: bool) -> Box<dyn Security> {
    if is_the_next_build { Box::new(NextBuild(plain)) } else { Box::new(plain) }
}

/// It adds the fields as each datagram is encrypted.
struct NextBuild<T>(T);

fn adding_fields(agreed: Agreed) -> Agreed {
    Agreed { cipher: Box::new(NextBuild(agreed.cipher)), ..agreed }
}

impl Security for NextBuild<Unsecured> {
    fn initiate(&mut self, payload: &[u8]) -> (Vec<u8>, Box<dyn Handshake>) {
        let (first, handshake) = self.0.initiate(payload);
        (first, Box::new(NextBuild(handshake)))
    }

    fn respond(&mut self, first: &[u8], payload: &[u8]) -> Option<(Vec<u8>, Agreed)> {
        self.0.respond(first, payload).map(|(second, agreed)| (second, adding_fields(agreed)))
    }

    fn token(&self, of: &[u8]) -> Token {
        self.0.token(of)
    }
}

impl Handshake for NextBuild<Box<dyn Handshake>> {
    fn finish(&mut self, second: &[u8]) -> Option<Agreed> {
        self.0.finish(second).map(adding_fields)
    }
}

impl Cipher for NextBuild<Box<dyn Cipher>> {
    /// `onto` has the header already.
    fn encrypt(&self, nonce: u64, plain: &[u8], onto: &mut Vec<u8>) {
        let mut rest = match onto.len() {
            SHORT_HEADER => &plain[SHORT_STAMP..],
            _ => postcard::take_from_bytes::<([u8; 4], Option<i16>)>(plain).expect("a stamp comes first").1,
        };
        let mut longer = plain[..plain.len() - rest.len()].to_vec();
        let added = encode(&Message::Later(nonce.to_le_bytes()[..3].to_vec()));
        while !rest.is_empty() {
            let (_, after) = postcard::take_from_bytes::<Message>(rest).expect("this build wrote it");
            if onto.len() + longer.len() + added.len() + rest.len() + TAG_BYTES <= MAX_DATAGRAM {
                longer.extend(&added);
            }
            longer.extend(&rest[..rest.len() - after.len()]);
            rest = after;
        }
        self.0.encrypt(nonce, &longer, onto);
    }

    fn decrypt(&self, nonce: u64, sealed: &[u8], into: &mut Vec<u8>) -> bool {
        self.0.decrypt(nonce, sealed, into)
    }
}
