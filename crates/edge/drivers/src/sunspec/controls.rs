//! An inverter's two controls: which model each is in, and how each is read and written.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;

use super::block::Block;
use super::control::{Control, Request};
use super::functions::{Choice, is_illegal};
use super::leftover::Leftover;
use super::quirks::{Quirk, Quirks};
use super::ratings::Ratings;
use super::reader::{Reader, is_busy};
use super::{OUTPUTS, Timer, layout};
use crate::modbus::{Turn, if_given, is_unanswered, refusal};
use crate::{Write, now};

/// The better comes first.
const MODELS: [u16; 2] = [704, 123];
/// A device that has answered within this long, and then ignores a write, is not merely off.
const JUST_NOW: Duration = Duration::from_millis(500);
/// A model that has been busy for this long gives way to the next. One that is refused is tried again this often.
const PATIENCE: Duration = Duration::from_secs(3);

pub struct Controls {
    timer: Timer,
    /// That of each of [`OUTPUTS`], or why the device has none.
    each: [Result<Control, &'static str>; 2],
    /// What each has in the other model.
    leftovers: [Option<Leftover>; 2],
    /// The models that were refused when they were last asked for: since when they have been, and when that was.
    refused: BTreeMap<u16, (Duration, Duration)>,
    /// The models that have shown a scale factor. A blank block would give them another, so it counts as refused.
    scaled: BTreeSet<u16>,
    habits: Habits,
    pub last_read: Duration,
}

/// What has been learned of how the device takes writes.
#[derive(Default)]
struct Habits {
    /// The addresses of the points that can be neither read nor written.
    absent: BTreeSet<u16>,
    /// For a point of one register, and of two, the other way is function 6. For a whole control it is point by point.
    ways: [Choice; 3],
}

impl Controls {
    pub fn new(timer: Timer) -> Controls {
        let (leftovers, refused, scaled, habits, last_read) = Default::default();
        Controls {
            timer,
            each: ["it has not been read yet"; 2].map(Err),
            leftovers,
            refused,
            scaled,
            habits,
            last_read,
        }
    }

    pub fn get(&self, output: &str) -> Result<&Control, &'static str> {
        let place = place_of(output).ok_or("a SunSpec inverter has only the outputs `limit` and `reactive`")?;
        self.each[place].as_ref().map_err(|why| *why)
    }

    pub fn get_mut(&mut self, output: &str) -> Option<&mut Control> {
        self.each[place_of(output)?].as_mut().ok()
    }

    pub fn doubt_long_timers(&mut self) {
        self.each.iter_mut().flatten().for_each(Control::doubt_a_long_timer);
    }

    /// Those that its controls are in.
    pub fn models(&self) -> impl Iterator<Item = u16> {
        self.each.iter().flatten().map(Control::model)
    }

    /// Looks for each control in every model.
    pub async fn find(&mut self, reader: &mut Reader, turn: &mut Turn<'_>, ratings: &Ratings) -> Result<()> {
        self.scaled.clear();
        let models = Vec::from_iter(MODELS.into_iter().filter(|&model| reader.has(model)));
        if models.is_empty() {
            self.each = ["it has neither model 704 nor model 123"; 2].map(Err);
        }
        self.read_models(reader, turn, ratings, &models).await?;
        if self.each.iter().flatten().any(|control| control.model() != models[0]) {
            reader.quirks.insert(Quirk::IncompleteControls);
        }
        Ok(())
    }

    /// Reads the models of these outputs. If it has none of them, it is the model in which they may yet appear.
    pub async fn read(
        &mut self,
        reader: &mut Reader,
        turn: &mut Turn<'_>,
        ratings: &Ratings,
        outputs: &[&str],
    ) -> Result<()> {
        let mut models = Vec::from_iter(outputs.iter().filter_map(|it| self.get(it).ok()).map(Control::model));
        models.dedup();
        if models.is_empty() {
            models.extend(MODELS.into_iter().find(|&model| reader.has(model)));
        }
        let other = self.model_in_doubt().filter(|model| !models.contains(model));
        models.extend(other);
        self.read_models(reader, turn, ratings, &models).await
    }

    /// One that is due to be read, since it may have a setpoint which nobody wants. The longer it has been refused, the rarer that is.
    fn model_in_doubt(&self) -> Option<u16> {
        let left = self.leftovers.iter().flatten().find(|it| it.must_be_read(now())).map(|it| it.control.model());
        let is_due = |&(since, last): &(Duration, Duration)| now() >= last + PATIENCE.max((last - since) / 4);
        left.or_else(|| self.refused.iter().find(|(_, times)| is_due(times)).map(|(&model, _)| model))
    }

    async fn read_models(
        &mut self,
        reader: &mut Reader,
        turn: &mut Turn<'_>,
        ratings: &Ratings,
        models: &[u16],
    ) -> Result<()> {
        self.last_read = now();
        for &model in models {
            let outcome = reader.read(turn, &layout::wanted(model)).await;
            let refused_since = self.refused.remove(&model).map_or(now(), |(since, _)| since);
            if outcome.as_ref().is_err_and(|error| refusal(error).is_some()) {
                self.refused.insert(model, (refused_since, now()));
            }
            let is_only_busy = outcome.as_ref().is_err_and(is_busy) && now() < refused_since + PATIENCE;
            match if_given(outcome)?.flatten() {
                Some(block) if !(self.scaled.contains(&model) && block.is_blank()) => self.take(block, ratings),
                _ => {
                    for control in self.each.iter_mut().flatten().filter(|control| control.model() == model) {
                        control.note_unread(now());
                    }
                }
            }
            // It may have the controls, which must not be settled on the next.
            if is_only_busy && self.each.iter().any(Result::is_err) {
                let skipped = models.iter().skip_while(|&&it| it != model).skip(1);
                self.refused.extend(skipped.map(|&it| (it, (now(), now()))));
                break;
            }
        }
        for (left, used) in self.leftovers.iter_mut().zip(&self.each) {
            if let (Some(left), Ok(used)) = (left, used) {
                left.compare(used, now());
            }
        }
        reader.quirks.extend(self.each.iter().flatten().any(Control::is_write_only).then_some(Quirk::WriteOnlyControl));
        Ok(())
    }

    /// Reads the first control in one request, and says whether it is still where it was.
    pub async fn find_again(&mut self, reader: &Reader, turn: &mut Turn<'_>, ratings: &Ratings) -> Result<bool> {
        let Some(model) = self.models().next() else { return Ok(false) };
        let Some(block) = reader.find_again(turn, &layout::wanted(model)).await? else { return Ok(false) };
        self.take(block, ratings);
        Ok(true)
    }

    /// A control stays in the model where it was found, since a limit that was left behind there would go on acting.
    fn take(&mut self, mut block: Block, ratings: &Ratings) {
        if layout::has_a_scale_factor(&block) {
            self.scaled.insert(block.model);
        } else {
            self.scaled.remove(&block.model);
        }
        block.write_only =
            layout::unshown(&block).filter(|at| !self.habits.absent.contains(&(block.address + at))).collect();
        let layouts = [layout::limit(&block, ratings.max_kw), layout::reactive(&block, ratings)];
        for ((control, left), layout) in self.each.iter_mut().zip(&mut self.leftovers).zip(layouts) {
            if control.as_ref().ok().is_none_or(|control| control.model() == block.model) {
                let last = std::mem::replace(control, Err("")).ok();
                *control = layout.map(|layout| Control::new(layout, block.clone(), self.timer, last));
                left.take_if(|left| left.control.model() == block.model);
            } else {
                let other = layout.ok().map(|layout| Control::new(layout, block.clone(), self.timer, None));
                *left = other.and_then(|other| Leftover::review(left.take(), other, now()));
            }
        }
    }

    /// Sends one request towards this write. Returns false if none was needed.
    pub async fn write(&mut self, turn: &mut Turn<'_>, write: &Write, quirks: &mut Quirks) -> Result<bool> {
        let (Some(at), now) = (place_of(&write.output), now()) else { return Ok(false) };
        let Ok(control) = &mut self.each[at] else { return Ok(false) };
        control.must_send = turn.must_send;
        let mut request = control.next_request(write, turn.time_for_a_write(), now);
        quirks.extend(control.has_a_short_timer().then_some(Quirk::ShortTimer));
        if let (None, Some(left)) = (&request, &mut self.leftovers[at]) {
            if let Some(request) = left.next_request(control, write, now) {
                let outcome = self.habits.send(turn, &mut left.control, request, quirks).await;
                // A refusal is not one of the write.
                return if_given(outcome.inspect_err(|_| left.note_failure())).map(|_| true);
            }
            request = control.next_request(write, turn.time_for_a_write(), now);
        }
        let Some(request) = request else { return Ok(false) };
        self.habits.send(turn, control, request, quirks).await.map(|()| true)
    }
}

impl Habits {
    async fn send(
        &mut self,
        turn: &mut Turn<'_>,
        control: &mut Control,
        request: Request,
        quirks: &mut Quirks,
    ) -> Result<()> {
        let now = now();
        let (one_register, was_there) = (control.as_one_register(&request), turn.has_answered_within(JUST_NOW));
        let mut only_way = Choice::default();
        let way = match one_register {
            _ if request.is_whole() => &mut self.ways[2],
            Some(_) => &mut self.ways[request.words.len() - 1],
            None => &mut only_way,
        };
        let by_function_6 = one_register.filter(|_| way.is_other);
        let Err(error) = send(turn, &request, by_function_6).await else {
            way.note_taken();
            quirks.extend(by_function_6.map(|_| Quirk::NoFunction16));
            quirks.extend(control.wants_single_points().then_some(Quirk::ShortWrites));
            control.acknowledged(request, now);
            return Ok(());
        };
        let has_another_way = way.note_failure(&error, was_there) && (request.is_whole() || one_register.is_some());
        if has_another_way && request.is_whole() {
            control.send_single_points();
        }
        if has_another_way && !is_unanswered(&error) {
            return Ok(());
        }
        if is_illegal(&error) && control.may_have_a_fixed_switch(&request) {
            quirks.insert(Quirk::FixedSwitch);
            control.note_fixed_switch(request, now);
        } else if is_illegal(&error) && control.shorten_the_timer(&request) {
            quirks.insert(Quirk::ShortTimer);
        } else if is_illegal(&error) && control.do_without(&request) {
            self.absent.insert(request.address);
        } else if !control.failed(&request, &error, now) {
            return Err(error);
        }
        Ok(())
    }
}

async fn send(turn: &mut Turn<'_>, request: &Request, by_function_6: Option<(u16, u16)>) -> Result<()> {
    match by_function_6 {
        Some((address, word)) => turn.write_register(address, word).await,
        None => turn.write_registers(request.address, &request.words).await,
    }
}

fn place_of(output: &str) -> Option<usize> {
    OUTPUTS.iter().position(|&name| name == output)
}
