//! What a line remembers of one unit's answers: how long they take, and whether any may still be on its way.
//!
//! An answer on a serial line does not say which address it is for. So one that comes after its question was given up
//! looks just like the answer to a later question of the same shape. Such an answer is not believed, and the unit is
//! not read until any others have had time to come. An answer of another shape shows that none is left, since a unit
//! answers in order.
//!
//! No wait is sure to be long enough, and a new port knows nothing of the last start's questions. One answer too many would
//! then shift all the rest, for good. So in both cases the next read is preceded by a *marker*: a read of another length.
//! A link may also repeat an answer, so the second of two reads that are alike is made wider. If the unit refuses or ignores
//! such reads, its answers are believed only once it is shown that no answer is left over. Where only listening can show that, it
//! is not sure. But a repeat is the same as the answer before it, so a poll is also distrusted if that is so of one for the first time,
//! and [`Repeats`] says what more it takes after that.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tokio_modbus::Request;

use super::repeats::Repeats;

/// However quick a unit has been, its answer is not overdue before this.
const LEAST_PATIENCE: Duration = Duration::from_millis(100);
/// A neighbour's readings outlive two waits of this length.
pub const HURRIED_PATIENCE: Duration = Duration::from_millis(400);
/// The longest wait for further late answers, once one has come.
const LONGEST_DOUBT: Duration = Duration::from_secs(2);
const RESTS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(2);
/// A unit is read with no marker once it has ignored so many, and has answered the read after each.
const MOST_IGNORED_MARKERS: u8 = 3;

/// All that an answer shows of its question.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Shape {
    function: u8,
    /// How many registers it reads, or bytes of bits.
    length: u16,
    pub is_write: bool,
}

impl Shape {
    pub fn of(request: &Request<'_>) -> Shape {
        let (length, is_write) = match *request {
            Request::ReadHoldingRegisters(_, count) | Request::ReadInputRegisters(_, count) => (count, false),
            Request::ReadCoils(_, count) | Request::ReadDiscreteInputs(_, count) => (count.div_ceil(8), false),
            _ => (0, true),
        };
        Shape { function: request.function_code().value(), length, is_write }
    }
}

#[derive(Default)]
pub struct Answers {
    /// The longest that a recent read took, and a recent write.
    slowest: [Duration; 2],
    /// The same, but for the slowest of all, which may have been a mere stumble.
    pub second_slowest: [Duration; 2],
    /// When the last one came, if any has.
    pub last: Option<Duration>,
    /// The last question, and when it was asked.
    question: (Shape, Duration),
    /// When the first of the questions that are still open was asked, and how many they are.
    open: Option<(Duration, u32)>,
    /// The shapes of all those but the last.
    given_up: Vec<Shape>,
    /// Until when answers to questions that were given up may still come.
    pub doubted_until: Option<Duration>,
    /// The shapes of those questions.
    doubted: Vec<Shape>,
    /// Whether it has answered a marker since then.
    is_in_step: bool,
    /// The address and the kind of the last marker, if it has had no answer and no read has followed it.
    open_marker: Option<(u16, Next)>,
    ignored_markers: u8,
    refuses_wider_reads: bool,
    /// Whether it has refused a reading since the last proof, and whether it had before that.
    has_refused: [bool; 2],
    /// The last that was ignored. A unit may take some and not others.
    ignored: Option<(u16, Next)>,
    /// The address of the last reading, and its words unless it was refused.
    last_reading: Option<(u16, Option<Vec<u16>>)>,
    /// Until then the line is watched more closely, since an answer has been lost or has come unasked.
    wary_until: Duration,
    /// The addresses whose last reading was the same as the one before it.
    alike: BTreeSet<u16>,
    pub repeats: Repeats,
    /// How many requests it has refused since it last took one, and how long that has held the line.
    refusals: (u32, Duration),
}

/// What the next read is good for.
#[derive(Clone, Copy, PartialEq)]
pub enum Next {
    Reading,
    /// It is a reading only if no answer is left over afterwards.
    Unproven,
    /// It is a reading unless it is refused, and a marker either way.
    Wider,
    Marker,
    /// It only shows whether the unit ignores markers.
    Trial,
}

impl Answers {
    pub fn note_question(&mut self, shape: Shape, now: Duration) {
        let (last, _) = std::mem::replace(&mut self.question, (shape, now));
        if self.open.is_some() {
            self.wary_until = now + LONGEST_DOUBT;
        }
        if self.open.is_some() && !self.given_up.contains(&last) {
            self.given_up.push(last);
        }
        let (since, count) = self.open.unwrap_or((now, 0));
        self.open = Some((since, count.saturating_add(1)));
    }

    /// An answer has come that fits the last question. `is_numbered` if it says which one it is for, as on TCP.
    pub fn note_answer(&mut self, now: Duration, is_refusal: bool, is_numbered: bool) {
        let (shape, asked) = self.question;
        let (kind, took) = (usize::from(shape.is_write), now - asked);
        let (slowest, second) = (self.slowest[kind] * 15 / 16, self.second_slowest[kind] * 15 / 16);
        (self.slowest[kind], self.second_slowest[kind]) = (slowest.max(took), second.max(slowest.min(took)));
        self.last = Some(now);
        let (count, wasted) = self.refusals;
        self.refusals = if is_refusal { (count.saturating_add(1), wasted + took) } else { (0, Duration::ZERO) };
        // A refusal shows only the function.
        let is_alike = |other: &Shape| *other == shape || is_refusal && other.function == shape.function;
        let given_up = std::mem::take(&mut self.given_up);
        let may_be_late = given_up.iter().any(is_alike) && !is_numbered;
        if self.doubted_until.is_none() || !may_be_late && !self.doubted.iter().any(is_alike) {
            (self.doubted_until, self.doubted) = (None, Vec::new());
        }
        if let Some((since, count)) = self.open.take().filter(|_| may_be_late) {
            // If this answer is to the first question, each of the others may take as long again, and half more.
            let doubt = ((now - since) * 3 / 2).saturating_mul(count - 1).min(LONGEST_DOUBT);
            self.doubted_until = self.doubted_until.max(Some(now + doubt));
            self.doubted.retain(|it| *it != shape && !given_up.contains(it));
            self.doubted.extend(given_up.into_iter().chain([shape]));
            (self.is_in_step, self.ignored_markers) = (false, self.ignored_markers.min(MOST_IGNORED_MARKERS - 1));
        }
    }

    /// On a serial line, where `spoke_last` if no other unit has answered since this one. Call [`Answers::note_read`] if
    /// anything but a reading is answered.
    pub fn next_read(&mut self, shape: Shape, address: u16, spoke_last: bool) -> Next {
        let is_alike = (spoke_last || self.repeats.may_be_behind()) && shape == self.question.0;
        if self.ignored_markers >= MOST_IGNORED_MARKERS {
            return if is_alike { Next::Unproven } else { Next::Reading };
        }
        if let Some(ignored) = self.open_marker.take() {
            (self.ignored, self.is_in_step) = (Some(ignored), false);
            return Next::Trial;
        }
        let next = match self.is_in_step {
            true if is_alike && self.refuses_wider_reads => return Next::Unproven,
            true if is_alike => Next::Wider,
            true => return Next::Reading,
            false => Next::Marker,
        };
        self.open_marker = Some((address, next));
        next
    }

    /// `words` is `None` if it was refused. Returns true if it is the same as that of another address just before it, and was not last time.
    pub fn note_reading(&mut self, address: u16, words: Option<Vec<u16>>) -> bool {
        self.has_refused[0] |= words.is_none();
        let last = self.last_reading.replace((address, words.clone()));
        if last.is_some_and(|(other, theirs)| other != address && theirs == words) {
            return self.alike.insert(address);
        }
        self.alike.remove(&address);
        false
    }

    /// An answer has come that nobody asked for, so more may be on their way.
    pub fn note_surprise(&mut self, now: Duration) {
        (self.is_in_step, self.wary_until) = (false, now + LONGEST_DOUBT);
    }

    pub fn is_wary(&self, now: Duration) -> bool {
        now < self.wary_until
    }

    /// Whether a marker can show that no answer is left over. It cannot if one could be a refusal, as the marker's own may be.
    pub fn can_prove(&self) -> bool {
        self.has_refused == [false; 2] && self.ignored_markers < MOST_IGNORED_MARKERS
    }

    /// Ends a run of reads, and says whether a marker is to follow them.
    pub fn begin_proof(&mut self, address: u16) -> bool {
        let can = self.can_prove();
        self.has_refused = [false, self.has_refused[0]];
        self.open_marker = can.then_some((address, Next::Wider));
        can
    }

    pub fn note_read(&mut self, read: Next, is_refused: bool) {
        self.refuses_wider_reads |= read == Next::Wider && is_refused;
        if read == Next::Trial {
            self.ignored_markers += 1;
            self.repeats.note_ignored_marker();
        } else {
            self.is_in_step = self.doubted_until.is_none();
            if self.open_marker.take() == self.ignored {
                self.ignored_markers = 0;
            }
        }
    }

    /// For how long it should leave the line to others, if it has held that for long with nothing but refusals. That doubles with each,
    /// as the wait of a silent unit does.
    pub fn rest(&self) -> Option<Duration> {
        let (count, wasted) = self.refusals;
        let rest = || RESTS.start.saturating_mul(2u32.saturating_pow(count - 1) - 1).min(RESTS.end);
        (wasted >= LEAST_PATIENCE).then(rest)
    }

    /// Whether it answers, and with more than slow refusals.
    pub fn is_of_use(&self) -> bool {
        self.is_answering() && self.rest().is_none()
    }

    /// Whether it is reasonable to ask it for more registers than are wanted.
    pub fn heeds_wider_reads(&self) -> bool {
        self.ignored_markers == 0
    }

    pub fn note_ignored_wider_read(&mut self) {
        self.ignored_markers = MOST_IGNORED_MARKERS;
    }

    /// Whether it has ever answered, and has answered its last question.
    pub fn is_answering(&self) -> bool {
        self.open.is_none() && self.last.is_some()
    }

    /// How long the answer to the last question is waited for on a shared bridge. A unit whose pace is not known gets all
    /// the time that it may have, but ever more seldom.
    pub fn hurried_patience(&self) -> Duration {
        let is_known = !self.slowest[usize::from(self.question.0.is_write)].is_zero();
        let is_given_time = !is_known && self.open.is_some_and(|(_, count)| count.is_power_of_two());
        if is_given_time { Duration::MAX } else { HURRIED_PATIENCE.max(self.overdue_after()) }
    }

    /// After this long, the answer to the last question is not waited for at the cost of an urgent write.
    pub fn overdue_after(&self) -> Duration {
        overdue_after(self.slowest[usize::from(self.question.0.is_write)])
    }
}

/// For a unit that has taken this long.
pub fn overdue_after(slowest: Duration) -> Duration {
    LEAST_PATIENCE.max(slowest * 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(count: u16) -> Shape {
        Shape::of(&Request::ReadHoldingRegisters(0, count))
    }

    #[test]
    fn after_a_lost_answer_only_one_that_could_be_mistaken_for_it_is_doubted() {
        for (count, is_refusal, is_doubted) in [(2, false, true), (3, false, false), (3, true, true)] {
            let mut answers = Answers::default();
            answers.note_question(read(2), Duration::ZERO);
            answers.note_question(read(count), Duration::from_millis(350));
            answers.note_answer(Duration::from_millis(400), is_refusal, false);
            assert_eq!(answers.doubted_until, is_doubted.then_some(Duration::from_secs(1)));
        }
    }

    #[test]
    fn an_answer_of_another_shape_ends_the_doubt() {
        let mut answers = Answers::default();
        answers.note_question(read(2), Duration::ZERO);
        let is_doubted = [(2, false), (2, false), (4, true), (4, false)].map(|(count, is_refusal)| {
            answers.note_question(read(count), Duration::from_millis(350));
            answers.note_answer(Duration::from_millis(400), is_refusal, false);
            answers.doubted_until.is_some()
        });
        assert_eq!(is_doubted, [true, true, true, false]);
    }

    #[test]
    fn a_unit_that_has_been_quick_is_not_waited_for_long_when_it_falls_silent() {
        let mut answers = Answers::default();
        answers.note_question(read(2), Duration::ZERO);
        assert_eq!(answers.hurried_patience(), Duration::MAX);
        answers.note_answer(Duration::from_millis(20), false, true);
        answers.note_question(read(2), Duration::from_millis(200));
        assert_eq!(answers.hurried_patience(), HURRIED_PATIENCE);
    }

    #[test]
    fn one_slow_answer_does_not_make_a_unit_slow() {
        let mut answers = Answers::default();
        let is_slow = [5, 800, 5, 5, 800].map(|took_ms| {
            answers.note_question(read(2), Duration::ZERO);
            answers.note_answer(Duration::from_millis(took_ms), false, true);
            answers.second_slowest[0] > LEAST_PATIENCE
        });
        assert_eq!(is_slow, [false, false, false, false, true]);
    }

    #[test]
    fn quick_reads_do_not_make_a_slow_write_overdue() {
        let (mut answers, write) = (Answers::default(), Shape::of(&Request::WriteSingleRegister(0, 0)));
        for (shape, took_ms) in [(write, 250)].into_iter().chain([(read(2), 5); 100]) {
            answers.note_question(shape, Duration::ZERO);
            answers.note_answer(Duration::from_millis(took_ms), false, true);
        }
        answers.note_question(write, Duration::ZERO);
        assert_eq!(answers.overdue_after(), Duration::from_millis(500));
    }
}
