//! Finds a device's models, and reads each in as few requests as the device allows.
//!
//! A model is read from its header on, which has its number and length. So each answer shows that the model has not moved.
//! If the device will not give that in one piece, the header is [checked](Reader::check_headers) by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use sunspec::SUNS_IDENTIFIER;
use tokio_modbus::ExceptionCode;

use super::block::{Block, NOT_IMPLEMENTED, Wanted, span_of};
use super::common;
use super::quirks::{Quirk, Quirks};
use crate::grid::is_blank;
use crate::modbus::{Table, Turn, changed, doubted_until, if_given, is_ignored, is_unanswered, refusal};
use crate::now;

const BASES: [u16; 3] = [40_000, 0, 50_000];
const END_OF_MODELS: u16 = 0xffff;
/// In registers.
const HEADER: u16 = 2;
/// A broken device could make the list endless.
const MOST_MODELS: usize = 64;
/// A read that was ignored may only have been lost, so it is tried again. Each try costs a timeout, so the wait doubles.
const RETRY: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(3_600);
/// How often a model that is read in pieces is tried again, in case the device was only starting.
const REVIEW: Duration = Duration::from_secs(10);
/// So many times running, a scale factor may move while its values are being read.
const MOST_TORN_READS: usize = 2;

#[derive(Default)]
pub struct Reader {
    /// The place in [`BASES`] where the marker was last found, and how many searches since have met silence.
    base: usize,
    silences: usize,
    /// The address and length of each model's body.
    places: BTreeMap<u16, (u16, u16)>,
    plans: BTreeMap<u16, Plan>,
    /// By address and count: until when a read that was ignored is not tried, and how long that wait is.
    ignored: BTreeMap<(u16, u16), (Duration, Duration)>,
    pub quirks: Quirks,
    /// The device has been seen to differ from `places`, or from what was learned with them.
    has_changed: bool,
}

#[derive(Clone, Default)]
struct Plan {
    /// The offsets of each request. There are none until the device has given some of the model.
    pieces: Vec<Range<u16>>,
    review_due: Duration,
    /// Its one request begins at the header.
    has_header: bool,
}

impl Reader {
    /// Returns true if the device is laid out otherwise than it was. All that was learned of the last one is then forgotten.
    pub async fn discover(&mut self, turn: &mut Turn<'_>) -> Result<bool> {
        self.find_marker(turn).await?;
        let (mut found, mut address, mut has_end) = (Vec::new(), BASES[self.base] + 2, false);
        for _ in 0..MOST_MODELS {
            let Ok(header) = self.try_read(turn, address, 2).await? else { break };
            let (model, length) = (header[0], header[1]);
            has_end = model == END_OF_MODELS;
            let next = address.checked_add(2).and_then(|body| body.checked_add(length));
            let Some(next) = next.filter(|_| !has_end && model != 0) else { break };
            found.push((model, (address + 2, length)));
            address = next;
        }
        // Of each other model, the first counts.
        let mut places = BTreeMap::from_iter(found.iter().rev().copied());
        let own_common = common::position_among(&Vec::from_iter(found.iter().map(|&(model, _)| model)));
        places.extend(own_common.map(|at| found[at]));
        // A list that is broken off may have only a logger's common model.
        let is_known = |(model, place): (&u16, _)| match self.places.get(model) {
            Some(_) if *model == common::MODEL && own_common.is_none() => true,
            known => known == Some(place),
        };
        let is_broken_off = !has_end && places.iter().all(is_known);
        let is_new = std::mem::take(&mut self.has_changed) || places != self.places && !is_broken_off;
        if is_new {
            (self.places, self.plans) = (places, BTreeMap::new());
            self.quirks = Quirks::from_iter((!has_end).then_some(Quirk::NoEndMarker));
        }
        self.plans.retain(|_, plan| !plan.pieces.is_empty());
        Ok(is_new)
    }

    /// A device that is off must cost its line only one timeout, so a search ends at the first silence. Every second search
    /// then begins at another base.
    async fn find_marker(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        let first = self.base + [0, 1, 0, 2][self.silences % 4];
        for base in (first..first + BASES.len()).map(|base| base % BASES.len()) {
            turn.connect_surely().await?;
            let answer = match turn.read(Table::Holding, BASES[base], 2).await {
                // Few other reads have this length, so its answer ends the doubt.
                Err(error) if doubted_until(&error).is_some() => turn.read_despite_doubt(BASES[base], 5).await,
                answer => answer,
            };
            match answer {
                Ok(marker) if marker.starts_with(&SUNS_IDENTIFIER) => {
                    (self.base, self.silences) = (base, 0);
                    return Ok(());
                }
                Err(error) if is_unanswered(&error) || is_busy(&error) => {
                    self.silences += usize::from(is_ignored(&error) || is_busy(&error));
                    return Err(error);
                }
                _ => {}
            }
        }
        bail!("it has no SunSpec marker at address 40000, 0 or 50000")
    }

    /// The inner error is that the device will not give these registers: it refuses, or ignores the read twice while it
    /// answers another. The outer one says nothing of them.
    async fn try_read(&mut self, turn: &mut Turn<'_>, address: u16, count: u16) -> Result<Result<Vec<u16>>> {
        let (until, wait) = self.ignored.get(&(address, count)).copied().unwrap_or_default();
        if now() >= until {
            for _ in 0..if wait.is_zero() { 2 } else { 1 } {
                match turn.read(Table::Holding, address, count).await {
                    Err(error) if is_ignored(&error) => {
                        turn.connect().await?;
                        // Few other reads have this length, so its answer cannot be a late one.
                        if_given(turn.read_despite_doubt(BASES[self.base], 3).await)?;
                    }
                    Err(error) if is_unanswered(&error) || is_busy(&error) => return Err(error),
                    answer => {
                        self.ignored.remove(&(address, count));
                        turn.connect_surely().await?;
                        return Ok(answer);
                    }
                }
            }
            let wait = (wait * 2).clamp(RETRY.start, RETRY.end);
            self.ignored.insert((address, count), (now() + wait, wait));
        }
        Ok(Err(anyhow!("it ignores a read of address {address}")))
    }

    pub fn has(&self, model: u16) -> bool {
        self.places.contains_key(&model)
    }

    pub fn has_room_for(&self, model: u16, end: u16) -> bool {
        self.places.get(&model).is_some_and(|&(_, length)| end <= length)
    }

    /// Gives the error that has the device opened again, and taken for a new one.
    pub fn note_change(&mut self) -> anyhow::Error {
        self.has_changed = true;
        changed()
    }

    /// Fails if one of these models has moved, or one that is read without its header. A refusal shows nothing.
    pub async fn check_headers(&mut self, turn: &mut Turn<'_>, mut models: BTreeSet<u16>) -> Result<()> {
        let is_unchecked = |plan: &Plan| !plan.has_header && !plan.pieces.is_empty();
        models.extend(self.plans.iter().filter(|(_, plan)| is_unchecked(plan)).map(|(&model, _)| model));
        for model in models {
            let (address, length) = self.places[&model];
            let header = if_given(self.try_read(turn, address - HEADER, HEADER).await)?.and_then(Result::ok);
            if header.is_some_and(|header| header != [model, length]) {
                return Err(self.note_change());
            }
        }
        Ok(())
    }

    /// These offsets of a model that the device has.
    pub async fn read_span(&self, turn: &mut Turn<'_>, model: u16, span: &Range<u16>) -> Result<Vec<u16>> {
        turn.read(Table::Holding, self.places[&model].0 + span.start, span.end - span.start).await
    }

    /// The same, as [`Reader::try_read`] does it.
    pub async fn try_span(&mut self, turn: &mut Turn<'_>, model: u16, span: &Range<u16>) -> Result<Result<Vec<u16>>> {
        self.try_piece(turn, self.places[&model].0, span).await
    }

    /// The model's body up to `end`. `None` if the device has never given that with the header, and does not now.
    async fn read_with_header(&mut self, turn: &mut Turn<'_>, model: u16, end: u16) -> Result<Option<Vec<u16>>> {
        let (address, length) = self.places[&model];
        let plan = self.plans.get(&model).cloned().unwrap_or_default();
        if plan.has_header {
            let words = turn.read(Table::Holding, address - HEADER, HEADER + end).await?;
            return words
                .strip_prefix(&[model, length])
                .map(|body| Some(body.to_vec()))
                .ok_or_else(|| self.note_change());
        }
        if !plan.pieces.is_empty() || now() < plan.review_due {
            return Ok(None);
        }
        let words = self.try_read(turn, address - HEADER, HEADER + end).await?.unwrap_or_default();
        Ok(words.strip_prefix(&[model, length]).map(<[u16]>::to_vec))
    }

    pub fn models(&self) -> impl Iterator<Item = u16> {
        self.places.keys().copied()
    }

    /// `None` if the device has no such model. One that it has ever given whole is never read in pieces.
    pub async fn read(&mut self, turn: &mut Turn<'_>, wanted: &Wanted) -> Result<Option<Block>> {
        let (model, whole) = (wanted.model, wanted.whole());
        let Some(&(address, length)) = self.places.get(&model) else { return Ok(None) };
        ensure!(whole.end <= length, "its model {model} is too short");
        let words = vec![NOT_IMPLEMENTED; whole.end.into()];
        let mut block = Block { model, address, words, pieces: vec![whole.clone()], ..Block::default() };
        if let Some(body) = self.read_with_header(turn, model, whole.end).await? {
            self.plans
                .insert(model, Plan { pieces: block.pieces.clone(), review_due: Duration::MAX, has_header: true });
            let (others, wanted) = body.split_at(whole.start.into());
            block.words[others.len()..].copy_from_slice(wanted);
            return Ok(Some(Block { has_other_points: !is_blank(others), ..block }));
        }
        let mut plan = self.plans.get(&model).cloned().unwrap_or_default();
        if now() >= plan.review_due && (plan.pieces.is_empty() || turn.can_afford(plan.pieces.len() as u32 + 2)) {
            match self.try_piece(turn, address, &whole).await? {
                Ok(words) => {
                    self.plans.insert(
                        model,
                        Plan { pieces: block.pieces.clone(), review_due: Duration::MAX, has_header: false },
                    );
                    block.words[whole.start.into()..].copy_from_slice(&words);
                    return Ok(Some(block));
                }
                Err(refusal) => {
                    plan = self.review(turn, wanted, plan).await?;
                    self.plans.insert(model, plan.clone());
                    if plan.pieces.is_empty() {
                        return Err(refusal);
                    }
                }
            }
        }
        if !plan.pieces.is_empty() {
            block.pieces = plan.pieces;
        }
        block.unread = left_out(wanted, &block.pieces).map(|point| point.start).collect();
        if block.pieces != [whole] {
            self.quirks.insert(if block.unread.is_empty() { Quirk::ShortReads } else { Quirk::UnreadablePoints });
        }
        read_pieces(turn, wanted, block).await.map(Some)
    }

    async fn try_piece(&mut self, turn: &mut Turn<'_>, address: u16, piece: &Range<u16>) -> Result<Result<Vec<u16>>> {
        self.try_read(turn, address + piece.start, piece.end - piece.start).await
    }

    /// For a model that has just not been given whole. Its plan is made again if it has none, or a point that it leaves out is given.
    async fn review(&mut self, turn: &mut Turn<'_>, wanted: &Wanted, Plan { pieces, .. }: Plan) -> Result<Plan> {
        let address = self.places[&wanted.model].0;
        let may_be_bettered = match left_out(wanted, &pieces).next() {
            Some(point) => pieces.is_empty() || self.try_piece(turn, address, point).await?.is_ok(),
            None => false,
        };
        let pieces = if may_be_bettered { self.split(turn, address, &wanted.points).await? } else { pieces };
        // A try that is ignored would cost a device that is being read its readings.
        let is_costly = self.ignored.contains_key(&(address + wanted.whole().start, wanted.whole().len() as u16));
        let period = if is_costly && !pieces.is_empty() { RETRY.end } else { REVIEW };
        Ok(Plan { pieces, review_due: now() + period, has_header: false })
    }

    /// Gives the longest run of points that the device will give, from the first that it gives at all, and so on to the last.
    async fn split(&mut self, turn: &mut Turn<'_>, address: u16, mut points: &[Range<u16>]) -> Result<Vec<Range<u16>>> {
        let mut pieces = Vec::new();
        while !points.is_empty() {
            // Runs grow by one point at a time, so that only one read is ignored for each.
            let mut count = 0;
            while count < points.len() && self.try_piece(turn, address, &span_of(&points[..=count])).await?.is_ok() {
                ensure!(!turn.must_give_way(), "an urgent write was waiting");
                count += 1;
            }
            pieces.extend((count > 0).then(|| span_of(&points[..count])));
            points = &points[count.max(1)..];
        }
        Ok(pieces)
    }

    /// Reads a model in one request with its number and length. `None` unless it is still where it was.
    pub async fn find_again(&self, turn: &mut Turn<'_>, wanted: &Wanted) -> Result<Option<Block>> {
        let (model, whole) = (wanted.model, wanted.whole());
        let takes_any_read = [Quirk::ShortReads, Quirk::UnreadablePoints].iter().all(|it| !self.quirks.contains(it));
        let Some(&(address, length)) = self.places.get(&model).filter(|_| takes_any_read && !self.has_changed) else {
            return Ok(None);
        };
        let words = if_given(turn.read_despite_doubt(address - HEADER, HEADER + whole.end).await)?.unwrap_or_default();
        if turn.is_doubted() {
            // The device's identity must be read before it is written. Few other reads have this length, so its answer ends the doubt.
            if_given(turn.read_despite_doubt(BASES[self.base], 4).await)?;
        }
        let block = Block { model, address, pieces: vec![whole], ..Block::default() };
        Ok(words.strip_prefix(&[model, length]).map(|body| Block { words: body.to_vec(), ..block }))
    }
}

fn left_out<'a>(wanted: &'a Wanted, pieces: &[Range<u16>]) -> impl Iterator<Item = &'a Range<u16>> {
    wanted.points.iter().filter(|point| !pieces.iter().any(|piece| piece.contains(&point.start)))
}

/// Some devices change a scale factor with its value. So one that comes in a later piece than its values is also read before them.
async fn read_pieces(turn: &mut Turn<'_>, wanted: &Wanted, mut block: Block) -> Result<Block> {
    let is_apart = |&&(value, factor): &&(u16, u16)| {
        block.pieces.iter().any(|piece| piece.contains(&factor) && !piece.contains(&value))
    };
    let factors = Vec::from_iter(wanted.factors.iter().filter(is_apart).map(|&(_, factor)| factor));
    for _ in 0..=MOST_TORN_READS {
        let mut before = Vec::new();
        for factor in &factors {
            before.extend(turn.read(Table::Holding, block.address + factor, 1).await?);
        }
        for piece in &block.pieces {
            let words = turn.read(Table::Holding, block.address + piece.start, piece.end - piece.start).await?;
            block.words[piece.start.into()..piece.end.into()].copy_from_slice(&words);
        }
        if factors.iter().map(|&factor| block.words[usize::from(factor)]).eq(before) {
            return Ok(block);
        }
    }
    bail!("its scale factors keep changing between the reads of one measurement")
}

pub fn is_busy(error: &anyhow::Error) -> bool {
    refusal(error) == Some(ExceptionCode::ServerDeviceBusy)
}
