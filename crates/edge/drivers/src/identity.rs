//! Which piece of equipment each device is. There is no I/O here.
//!
//! The first identity that a device gives, such as its serial number, is remembered. Whatever answers for it later must give the
//! same, or the one that an operator has accepted in `gateway.toml`. The empty identity is that of equipment which gives none.

use std::collections::BTreeMap;
use std::fmt;

use poletop_plan::DeviceName;

/// In characters.
pub const LONGEST_IDENTITY: usize = 160;

/// What `gateway.toml` says that devices are.
pub type Accepted = BTreeMap<DeviceName, String>;

/// Other equipment answers for a device.
#[derive(Clone, Debug, PartialEq)]
pub struct Stranger {
    device: DeviceName,
    expected: String,
    found: String,
}

impl Stranger {
    /// `None` if what was `found` will do.
    pub fn among(device: &DeviceName, expected: Option<String>, found: &str) -> Option<Stranger> {
        let expected = expected.filter(|expected| expected != found)?;
        Some(Stranger { device: device.clone(), expected, found: found.into() })
    }
}

impl fmt::Display for Stranger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Stranger { device, expected, found } = self;
        match found.as_str() {
            "" => write!(f, "it does not give its identity, which was \"{expected}\"")?,
            _ => write!(f, "other equipment answers: its identity is \"{found}\", not \"{expected}\"")?,
        }
        write!(f, ". To accept it, put `\"{device}\" = \"{found}\"` under [identities] in gateway.toml")
    }
}

impl std::error::Error for Stranger {}

/// In a form that can be shown anywhere, and typed between quotes.
pub fn printable(bytes: &[u8]) -> String {
    let plain = |&byte: &u8| match byte {
        b' '..=b'~' if !b"\"\\`".contains(&byte) => char::from(byte).to_string(),
        _ => format!("%{byte:02x}"),
    };
    bytes.trim_ascii().iter().map(plain).collect()
}

/// The text in these registers, up to its first zero. It is empty if they are blank.
pub fn text_of(words: &[u16]) -> String {
    let bytes = words.iter().flat_map(|word| word.to_be_bytes());
    printable(&Vec::from_iter(bytes.take_while(|byte| !matches!(byte, 0 | 0xff))))
}
