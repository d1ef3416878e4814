//! How IEEE 2030.5 names a client or a device.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A long-form device identifier. A client's comes from its certificate, and an aggregator chooses those of its devices.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Lfdi(#[serde(with = "hex")] pub [u8; 20]);

impl Lfdi {
    /// The first 160 bits of the SHA-256 of a certificate in DER.
    pub fn of_certificate(der: &[u8]) -> Lfdi {
        let digest = ring::digest::digest(&ring::digest::SHA256, der);
        Lfdi(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// How late the device starts, where the server spreads starts and does not leave that to clients. It is the same each time.
    pub fn delay_s(self, most_s: u16) -> u16 {
        (digest(&self) % (u64::from(most_s) + 1)) as u16
    }

    /// The short form: the first 36 bits in decimal, and a check digit. Two of 100,000 devices share one in 7% of
    /// fleets, so nothing here is found by it.
    pub fn sfdi(self) -> u64 {
        with_check_digit(u64::from_be_bytes(*self.0.first_chunk().expect("an LFDI has 20 bytes")) >> 28)
    }
}

/// With one more digit, which brings the sum of the digits to a multiple of ten.
fn with_check_digit(number: u64) -> u64 {
    let sum: u64 = std::iter::successors(Some(number), |rest| (*rest >= 10).then_some(rest / 10)).map(|n| n % 10).sum();
    number * 10 + (10 - sum % 10) % 10
}

impl FromStr for Lfdi {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Lfdi, Self::Err> {
        hex::FromHex::from_hex(text).map(Lfdi)
    }
}

impl fmt::Display for Lfdi {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut digits = [0; 40];
        hex::encode_to_slice(self.0, &mut digits).expect("two digits for each byte");
        digits.make_ascii_uppercase();
        f.write_str(str::from_utf8(&digits).expect("digits are ASCII"))
    }
}

impl fmt::Debug for Lfdi {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The identifier of something that the server made for one device. It is worked out and not counted, so a server that has
/// lost its memory repeats none with other content, and still knows which device one was for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mrid {
    /// A digest of the content.
    pub(crate) content: u64,
    device: u32,
    enterprise: u32,
}

impl Mrid {
    pub(crate) fn new(content: u64, device: Lfdi, enterprise: u32) -> Mrid {
        Mrid { content, device: digest(&device) as u32, enterprise }
    }

    /// The content of `mrid`, if it is one that [`Mrid::new`] gives for this device.
    pub(crate) fn content_of(mrid: u128, device: Lfdi) -> Option<u64> {
        ((mrid >> 32) as u32 == digest(&device) as u32).then_some((mrid >> 64) as u64)
    }
}

impl fmt::Display for Mrid {
    /// CSIP-AUS writes the enterprise number in decimal digits.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016X}{:08X}{:08}", self.content, self.device, self.enterprise)
    }
}

/// The same on any machine and in any release, for a value of the same shape.
pub(crate) fn digest(value: &impl Serialize) -> u64 {
    let bytes = postcard::to_stdvec(value).expect("plain data can be serialised");
    u64::from_be_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_short_form_is_36_bits_and_a_check_digit() {
        let lfdi: Lfdi = "3e4f45ab31edfe5b67e343e5e4562e31984e23e5".parse().unwrap();
        assert_eq!(lfdi.sfdi(), 167_261_211_391);
        assert_eq!(lfdi.to_string(), "3E4F45AB31EDFE5B67E343E5E4562E31984E23E5");
        assert_eq!(Lfdi([0; 20]).sfdi(), 0);
    }
}
