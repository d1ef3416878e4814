//! Notes and frames as bytes. A busy gateway has ten a second, so a field that is empty costs one bit.
//!
//! Each form begins with a variable-length integer that has a bit for each field, the commonest first. The fields that are
//! present follow in that order.

use std::sync::Arc;

use poletop_plan::{Rows, Snug, TreeName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use super::{Channel, Dated, Down, Header, Note, Up};
use crate::order::Proof;
use crate::plans::{Edition, MOST_PLANS, Revisions};
use crate::{Frame, Instant};

type Bytes = SmallVec<[u8; 96]>;

#[derive(Default)]
struct Writer {
    present: u32,
    next: u32,
    fields: Bytes,
}

fn append(bytes: &mut Bytes, value: &(impl Serialize + ?Sized)) {
    struct Onto<'a>(&'a mut Bytes);
    impl Extend<u8> for Onto<'_> {
        fn extend<I: IntoIterator<Item = u8>>(&mut self, bytes: I) {
            // They mostly come one at a time, which `SmallVec::extend` is slow at.
            bytes.into_iter().for_each(|byte| self.0.push(byte));
        }
    }
    postcard::to_extend(value, Onto(bytes)).expect("a field always encodes");
}

impl Writer {
    fn always(&mut self, value: &impl Serialize) {
        append(&mut self.fields, value);
    }

    fn flag(&mut self, is_set: bool) {
        self.present |= u32::from(is_set) << self.next;
        self.next += 1;
    }

    fn option<T: Serialize + ?Sized>(&mut self, value: Option<&T>) {
        self.flag(value.is_some());
        if let Some(value) = value {
            append(&mut self.fields, value);
        }
    }

    fn field<T: Serialize + Default + PartialEq>(&mut self, value: &T) {
        self.option(Some(value).filter(|&value| *value != T::default()));
    }

    /// A list of one item needs no length.
    fn list<T: Serialize>(&mut self, items: &[T]) {
        self.option(items.first().filter(|_| items.len() == 1));
        self.option(Some(items).filter(|items| items.len() > 1));
    }

    fn finish(self, bytes: &mut Bytes) {
        append(bytes, &self.present);
        bytes.extend_from_slice(&self.fields);
    }
}

/// Each method reads what that of a [`Writer`] wrote, and gives `None` if the bytes are damaged.
struct Reader<'a> {
    present: u32,
    bytes: &'a [u8],
}

impl Reader<'_> {
    fn new(bytes: &[u8]) -> Option<Reader<'_>> {
        postcard::take_from_bytes(bytes).ok().map(|(present, bytes)| Reader { present, bytes })
    }

    fn always<T: DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.bytes) = postcard::take_from_bytes(self.bytes).ok()?;
        Some(value)
    }

    fn flag(&mut self) -> bool {
        let is_set = self.present & 1 == 1;
        self.present >>= 1;
        is_set
    }

    fn option<T: DeserializeOwned>(&mut self) -> Option<Option<T>> {
        if self.flag() { self.always().map(Some) } else { Some(None) }
    }

    fn field<T: DeserializeOwned + Default>(&mut self) -> Option<T> {
        self.option().map(Option::unwrap_or_default)
    }

    fn list<T: DeserializeOwned>(&mut self) -> Option<SmallVec<[T; 1]>> {
        let mut items = self.option()?.map_or_else(SmallVec::new, |only| SmallVec::from_buf([only]));
        self.option::<Vec<T>>()?.into_iter().for_each(|several| items.extend(several));
        Some(items)
    }

    /// Some bytes that have a length. There are none if the field is left out.
    fn block(&mut self) -> Option<&[u8]> {
        let mut block = &[][..];
        if self.flag() {
            (block, self.bytes) = postcard::take_from_bytes(self.bytes).ok()?;
        }
        Some(block)
    }
}

fn write_proofs(proofs: &[Proof]) -> Bytes {
    let mut bytes = Bytes::new();
    for proof in proofs {
        let mut writer = Writer::default();
        writer.always(&proof.at);
        writer.field(&proof.lane);
        writer.option(proof.made.as_ref());
        writer.option(proof.digest.as_ref());
        writer.list(&proof.passed);
        writer.flag(proof.is_behind);
        writer.finish(&mut bytes);
    }
    bytes
}

fn read_proofs(mut bytes: &[u8]) -> Option<Box<[Proof]>> {
    let mut proofs = Vec::new();
    while !bytes.is_empty() {
        let mut reader = Reader::new(bytes)?;
        proofs.push_snug(Proof {
            at: reader.always()?,
            lane: reader.field()?,
            made: reader.option()?,
            digest: reader.option()?,
            passed: reader.list()?,
            is_behind: reader.flag(),
        });
        bytes = reader.bytes;
    }
    Some(proofs.into())
}

fn write_frame(Dated { age_ms, frame }: &Dated, bytes: &mut Bytes) {
    let mut writer = Writer::default();
    writer.always(&(age_ms, frame.id));
    writer.field(&frame.edition);
    writer.field(&frame.news);
    writer.field(&frame.moves.to_le_bytes());
    writer.option(frame.made.as_ref());
    writer.list(&frame.stirs);
    writer.list(&frame.answers);
    writer.option(Some(&write_proofs(&frame.proofs)[..]).filter(|proofs| !proofs.is_empty()));
    writer.field(&frame.missing);
    writer.field(&frame.lacks);
    writer.field(&frame.descent_ms);
    writer.field(&frame.past);
    writer.field(&frame.slow);
    writer.field(&frame.partial);
    writer.option(frame.watched.as_ref());
    writer.option(frame.restarted.as_ref());
    writer.field(&frame.premature);
    writer.field(&frame.unreached);
    writer.flag(frame.lacks_the_living);
    writer.field(&(frame.left_for, frame.rewired_after));
    writer.flag(frame.shares_rows);
    writer.field(&frame.strays);
    writer.option(frame.shares.as_ref());
    writer.option(Some(&frame.wanted).filter(|wanted| wanted[..] != usually_wanted(frame.edition)[..]));
    writer.field(&frame.others);
    writer.flag(frame.shares_far_rows);
    writer.field(&frame.witnessed);
    writer.finish(bytes);
    frame.rows.write(bytes);
}

fn usually_wanted(edition: Edition) -> Revisions {
    Revisions::from_iter((edition != Edition::default()).then_some(edition.revision))
}

/// There is `room` for so many inside it.
fn read_frame(bytes: &[u8], room: usize) -> Option<Dated> {
    let mut reader = Reader::new(bytes)?;
    let (age_ms, id) = reader.always()?;
    let mut frame = Frame {
        edition: reader.field()?,
        news: reader.field()?,
        moves: u16::from_le_bytes(reader.field()?),
        made: reader.option()?,
        stirs: reader.list()?,
        answers: reader.list()?,
        proofs: read_proofs(reader.block()?)?,
        missing: reader.field()?,
        lacks: reader.field()?,
        descent_ms: reader.field()?,
        past: reader.field()?,
        slow: reader.field()?,
        partial: reader.field()?,
        watched: reader.option()?,
        restarted: reader.option()?,
        premature: reader.field()?,
        unreached: reader.field()?,
        lacks_the_living: reader.flag(),
        ..Frame::empty(id, Instant::LONG_AGO)
    };
    (frame.left_for, frame.rewired_after) = reader.field()?;
    frame.shares_rows = reader.flag();
    frame.strays = reader.field()?;
    frame.shares = reader.option()?;
    frame.wanted = reader.option()?.unwrap_or_else(|| usually_wanted(frame.edition));
    let others: Vec<Vec<u8>> = reader.field()?;
    frame.shares_far_rows = reader.flag();
    frame.witnessed = reader.field()?;
    (others.len() <= room && frame.wanted.len() <= MOST_PLANS).then_some(())?;
    frame.others = others.iter().map(|bytes| read_frame(bytes, 0)).collect::<Option<_>>()?;
    frame.rows = Rows::read(reader.bytes)?;
    Some(Dated { age_ms, frame: Arc::new(frame) })
}

/// All but its channel.
fn write_note(note: &Note) -> Bytes {
    let (mut writer, mut bytes) = (Writer::default(), Bytes::new());
    writer.flag(note.is_up());
    match &note.header {
        Header::Up(up) => {
            writer.always(&up.number);
            writer.always(&up.due_in);
            writer.field(&up.kind);
            writer.flag(up.is_chosen);
            writer.flag(up.is_unserved);
        }
        Header::Down(down) => {
            writer.option(down.echo.as_ref());
            writer.flag(down.is_call);
            writer.option(down.terms.as_ref());
        }
    }
    writer.field(&note.banded);
    writer.option(note.bands.as_ref());
    writer.option(note.awaits_ms.as_ref());
    writer.option(note.receipt.as_ref());
    writer.finish(&mut bytes);
    if let Some(frame) = &note.frame {
        write_frame(frame, &mut bytes);
    }
    bytes
}

fn read_note(bytes: &[u8]) -> Option<Note> {
    let mut reader = Reader::new(bytes)?;
    let header = match reader.flag() {
        true => Header::Up(Up {
            number: reader.always()?,
            due_in: reader.always()?,
            kind: reader.field()?,
            is_chosen: reader.flag(),
            is_unserved: reader.flag(),
        }),
        false => Header::Down(Down { echo: reader.option()?, is_call: reader.flag(), terms: reader.option()? }),
    };
    Some(Note {
        channel: Channel { tree: TreeName(0), child: 0 },
        header,
        banded: reader.field()?,
        bands: reader.option()?,
        awaits_ms: reader.option()?,
        receipt: reader.option()?,
        frame: match reader.bytes {
            [] => None,
            rest => Some(read_frame(rest, MOST_PLANS)?),
        },
    })
}

/// A note that travels without its channel.
#[derive(Clone, Debug)]
pub struct Unaddressed(Note);

impl Unaddressed {
    pub fn new(note: Note) -> Unaddressed {
        Unaddressed(note)
    }

    pub fn on(self, channel: Channel) -> Note {
        Note { channel, ..self.0 }
    }
}

impl Serialize for Unaddressed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&write_note(&self.0))
    }
}

impl<'de> Deserialize<'de> for Unaddressed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Unaddressed, D::Error> {
        read_note(Deserialize::deserialize(deserializer)?)
            .map(Unaddressed)
            .ok_or_else(|| de::Error::custom("damaged note"))
    }
}

impl Serialize for Note {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.channel, write_note(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Note {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Note, D::Error> {
        <(Channel, Unaddressed)>::deserialize(deserializer).map(|(channel, note)| note.on(channel))
    }
}

impl Serialize for Dated {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Bytes::new();
        write_frame(self, &mut bytes);
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Dated {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Dated, D::Error> {
        read_frame(Deserialize::deserialize(deserializer)?, MOST_PLANS)
            .ok_or_else(|| de::Error::custom("damaged frame"))
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::Band;
    use smallvec::smallvec;

    use super::*;
    use crate::Stir;
    use crate::edge::{Bands, Kind, Rhythm};
    use crate::message::encode;
    use crate::order::{Digest, LogicalClock, Waypoint};
    use crate::past::{Past, Since, Witnessed};
    use crate::timing::TICK;

    /// With a sum and a maximum, an hour after its gateway started.
    fn busy() -> Note {
        let (stirs, mut rows) = (smallvec![Stir { news: 3, moves: 200 }], Rows::of_shape(1));
        rows.push([23_456_789, 1_051_234]);
        let made = LogicalClock::new(Instant(0)).stamp(TICK, Instant(3_600_000_000));
        let frame = Arc::new(Frame { news: 3, made, stirs, rows, ..Frame::empty(16_000, Instant::LONG_AGO) });
        let up = Up { number: 200, kind: Kind::Plain, is_chosen: true, is_unserved: false, due_in: TICK.into() };
        let channel = Channel { tree: TreeName(u64::MAX), child: 150 };
        Note { banded: 9, ..Note::new(channel, Header::Up(up), Some(Dated { age_ms: 5, frame })) }
    }

    /// No two fields of one type are equal.
    fn full(header: Header) -> Note {
        let (note, only) = (busy(), |place| (0..8).map(|at| at == place).collect());
        let since = |micros| Some(Since::new(Instant(micros), Instant(0)));
        let made = |micros| LogicalClock::new(Instant(0)).stamp(TICK, Instant(micros));
        let at = |route, id| Waypoint { route, id };
        let frame = Frame {
            id: 1,
            edition: Edition::of(poletop_plan::PlanName(26), poletop_plan::Revision(27)),
            shares: Some(poletop_plan::SharesName(28)),
            wanted: [29, 30].map(poletop_plan::Revision).into(),
            others: note.frame.iter().cloned().collect(),
            oldest: Instant::LONG_AGO,
            slow: crate::SlowSamples::new(
                crate::Dates { oldest: Instant(0), leased: Instant(-32_000), as_of: Instant(33_000) },
                [Instant::NEVER, Instant(-1_000)].into_iter(),
            ),
            missing: 3,
            lacks: 13,
            unreached: 4,
            lacks_the_living: true,
            left_for: poletop_plan::Revision(14),
            rewired_after: poletop_plan::Revision(19),
            shares_rows: true,
            shares_far_rows: true,
            partial: only(1),
            premature: only(3),
            strays: crate::Strays::new(23, only(2)),
            watched: since(6_000),
            restarted: since(7_000),
            news: 8,
            moves: 700,
            made: made(19_000_000),
            proofs: Box::new([
                Proof {
                    lane: 2,
                    at: at(17, 18),
                    passed: smallvec![at(15, 16), at(20, 21)],
                    is_behind: true,
                    digest: Some(Digest::of_a_place(at(9, 9))),
                    made: made(22_000_000),
                },
                Proof { lane: 0, at: at(24, 25), passed: smallvec![], is_behind: false, digest: None, made: None },
            ]),
            descent_ms: 10,
            stirs: smallvec![Stir::default(); 2],
            answers: smallvec![11],
            rows: note.frame.as_ref().unwrap().frame.rows.clone(),
            past: Past::Choices(Vec::new()),
            witnessed: Box::new([Witnessed {
                field: 5,
                from: since(8_000),
                until: Since::new(Instant(9_000), Instant(0)),
                may_fall: true,
                may_rise: false,
            }]),
        };
        let bands = Some(Bands::new(&frame.rows, &[Band::of_setpoint(23_456_789)]));
        Note {
            header,
            bands,
            awaits_ms: Some(-12),
            receipt: Some(31),
            frame: Some(Dated { age_ms: 1_300, frame: Arc::new(frame) }),
            ..note
        }
    }

    fn samples() -> [Note; 4] {
        let terms =
            Some(Rhythm::at_root(poletop_plan::Timing::USUAL, [].into_iter(), None, Instant(0)).terms(Instant(0)));
        let up = Up { number: 1, kind: Kind::News, is_chosen: false, is_unserved: true, due_in: TICK.into() };
        let down = Header::Down(Down { echo: Some(0), is_call: true, terms });
        [busy(), full(Header::Up(up)), full(down), Note::new(busy().channel, Header::Down(Down::default()), None)]
    }

    #[test]
    fn every_field_comes_back_as_it_went() {
        for note in samples() {
            assert_eq!(postcard::from_bytes(&encode(&note)), Ok(note));
        }
    }

    #[test]
    fn a_busy_gateways_note_has_sixteen_bytes_beside_its_values() {
        assert_eq!(write_note(&busy()).len(), 16 + 8);
    }
}
