//! The little of XML that the standard uses. `roxmltree` does the parsing.

use std::fmt::{self, Display, Write};

use poletop_number::Number;
use roxmltree::{Document, Node};
use serde::{Deserialize, Serialize};

use crate::request::Refusal;

const SEP: &str = "urn:ieee:std:2030.5:ns";
const CSIP_AUS: &str = "https://csipaus.org/ns";
/// A name with this before it is in the namespace of CSIP-AUS, whatever prefix the client chose.
pub(crate) const PREFIX: &str = "csipaus:";
/// The parser compares each attribute with all the others of its element.
const MOST_ATTRIBUTES: usize = 512;

pub(crate) type Parsed<T> = Result<T, Refusal>;

pub(crate) fn parse<T>(body: &[u8], read: impl FnOnce(Element) -> Parsed<T>) -> Parsed<T> {
    if body.iter().filter(|byte| **byte == b'=').count() > MOST_ATTRIBUTES {
        return Err(Refusal::TooLarge);
    }
    let text = str::from_utf8(body).map_err(|_| Refusal::Malformed("the body is not UTF-8".into()))?;
    // It refuses a DTD, and so any entity.
    let document = Document::parse(text).map_err(|_| Refusal::Malformed("the body is not well-formed XML".into()))?;
    read(Element(document.root_element()))
}

/// Children that nobody asks for are ignored, since later editions of the standard add some.
#[derive(Clone, Copy)]
pub(crate) struct Element<'a>(Node<'a, 'a>);

impl<'a> Element<'a> {
    pub(crate) fn is(self, name: &str) -> bool {
        self.0.has_tag_name(name.strip_prefix(PREFIX).map_or((SEP, name), |name| (CSIP_AUS, name)))
    }

    pub(crate) fn expect(self, name: &str) -> Parsed<Element<'a>> {
        if self.is(name) { Ok(self) } else { Err(Refusal::Malformed(format!("the body is not a {name}"))) }
    }

    pub(crate) fn all(self, name: &'static str) -> impl Iterator<Item = Element<'a>> {
        self.0.children().map(Element).filter(move |child| child.is(name))
    }

    pub(crate) fn optional<T>(self, name: &'static str, read: impl FnOnce(Self) -> Parsed<T>) -> Parsed<Option<T>> {
        let mut all = self.all(name);
        match (all.next(), all.next()) {
            (_, Some(_)) => Err(Refusal::Malformed(format!("{name} is given twice"))),
            (only, None) => only.map(read).transpose(),
        }
    }

    pub(crate) fn required<T>(self, name: &'static str, read: impl FnOnce(Self) -> Parsed<T>) -> Parsed<T> {
        self.optional(name, read)?.ok_or_else(|| Refusal::Malformed(format!("{name} is missing")))
    }

    pub(crate) fn invalid(self) -> Refusal {
        Refusal::Invalid(format!("{} has a value that it cannot have", self.0.tag_name().name()))
    }

    /// A comment may split it.
    fn content(self) -> String {
        self.0.children().filter(Node::is_text).filter_map(|node| node.text()).collect()
    }

    pub(crate) fn text(self, most_chars: usize) -> Parsed<String> {
        Some(self.content().trim().to_owned())
            .filter(|text| text.chars().count() <= most_chars)
            .ok_or_else(|| self.invalid())
    }

    pub(crate) fn value<T: std::str::FromStr>(self) -> Parsed<T> {
        self.content().trim().parse().map_err(|_| self.invalid())
    }

    pub(crate) fn within(self, least: i64, most: i64) -> Parsed<i64> {
        Some(self.value()?).filter(|value| (least..=most).contains(value)).ok_or_else(|| self.invalid())
    }

    pub(crate) fn hex(self, most_bytes: usize) -> Parsed<Hex> {
        Hex::parse(self.content().trim(), most_bytes).ok_or_else(|| self.invalid())
    }

    pub(crate) fn multiplier(self) -> Parsed<i8> {
        self.within(-9, 9).map(|power| power as i8)
    }
}

/// `value` times ten to the `power` of an [`Element::multiplier`], to six places.
pub(crate) fn scaled(value: i64, power: i8) -> Parsed<Number> {
    let millionths = i128::from(value) * 10_i128.pow((power + 9) as u32) / 1000;
    Number::from_millionths(millionths).map_err(|_| Refusal::Invalid("a value is 10^12 or more".into()))
}

/// A `hexBinary`, which is given back as wide as it came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Hex {
    pub(crate) value: u128,
    bytes: u8,
}

impl Hex {
    pub(crate) fn parse(text: &str, most_bytes: usize) -> Option<Hex> {
        let is_sound = text.len() <= 2 * most_bytes && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let value = u128::from_str_radix(text, 16).ok().filter(|_| is_sound)?;
        Some(Hex { value, bytes: text.len().div_ceil(2) as u8 })
    }
}

impl Display for Hex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:01$X}", self.value, 2 * usize::from(self.bytes))
    }
}

pub(crate) type Attributes<'a> = &'a [(&'a str, &'a dyn Display)];

/// Escapes every value, and gives the first element the namespaces.
#[derive(Default)]
pub(crate) struct Writer {
    text: String,
    is_nested: bool,
    /// The next element is a notification's, which gives its name as a type.
    is_a_resource: bool,
}

/// Children that a [`Writer`] has written, to be put in an element later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fragment(Box<str>);

impl Writer {
    pub(crate) fn fragment(write: impl FnOnce(&mut Writer) -> Parsed<()>) -> Parsed<Fragment> {
        let mut writer = Writer { is_nested: true, ..Writer::default() };
        write(&mut writer).map(|()| Fragment(writer.text.into()))
    }

    pub(crate) fn element<T>(
        &mut self,
        name: &str,
        attributes: Attributes,
        children: impl FnOnce(&mut Writer) -> T,
    ) -> T {
        if std::mem::take(&mut self.is_a_resource) {
            return self.element("Resource", &[&[("xsi:type", &name as &dyn Display)], attributes].concat(), children);
        }
        self.open(name, attributes);
        self.text.push('>');
        let result = children(self);
        self.text.extend(["</", name, ">"]);
        result
    }

    pub(crate) fn as_resource(&mut self) -> &mut Writer {
        self.is_a_resource = true;
        self
    }

    pub(crate) fn empty(&mut self, name: &str, attributes: Attributes) {
        self.open(name, attributes);
        self.text.push_str("/>");
    }

    pub(crate) fn leaf(&mut self, name: &str, value: impl Display) {
        self.element(name, &[], |writer| writer.escaped(&value));
    }

    pub(crate) fn leaf_if_any(&mut self, name: &str, value: Option<impl Display>) {
        if let Some(value) = value {
            self.leaf(name, value);
        }
    }

    pub(crate) fn insert(&mut self, fragment: &Fragment) {
        self.text.push_str(&fragment.0);
    }

    pub(crate) fn finish(self) -> String {
        self.text
    }

    fn open(&mut self, name: &str, attributes: Attributes) {
        self.text.extend(["<", name]);
        if !std::mem::replace(&mut self.is_nested, true) {
            self.text.reserve(1024);
            self.text.extend([" xmlns=\"", SEP, "\" xmlns:csipaus=\"", CSIP_AUS, "\""]);
        }
        for (name, value) in attributes {
            self.text.extend([" ", name, "=\""]);
            self.escaped(value);
            self.text.push('"');
        }
    }

    fn escaped(&mut self, value: &dyn Display) {
        write!(Escaping(&mut self.text), "{value}").expect("a string takes any text");
    }
}

struct Escaping<'a>(&'a mut String);

impl Write for Escaping<'_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for character in text.chars() {
            match character {
                '&' => self.0.push_str("&amp;"),
                '<' => self.0.push_str("&lt;"),
                '>' => self.0.push_str("&gt;"),
                '"' => self.0.push_str("&quot;"),
                other => self.0.push(other),
            }
        }
        Ok(())
    }
}
