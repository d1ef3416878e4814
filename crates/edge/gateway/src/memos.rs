//! What a later start, or a device's next gateway, must know of an output or a state, and could not find out by itself.
//!
//! Each memo is a stamped row, so it outlasts the disk and moves with the device. Nothing waits for one to be saved.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::kept::SavedState;
use poletop_plan::{DeviceName, Revision};
use poletop_protocol::timing::DATING_ERROR;

use crate::Instant;
use crate::kept_rows::Rows;
use crate::sensors::Calendar;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Topic {
    /// What an output that no program has claimed had, until it has been given that again.
    Had,
    /// Where a stop holds an output whose newest plan would have widened or moved that.
    Stopped,
    /// An output that is now declared `hold` is owed no fail-safe, whatever an old disk says.
    Unleased,
    /// When a slow meter's report may last have acted, and the value of any command that stands.
    Acted,
    /// A state has left its starts, and another program's namesake, which began later, has yet to agree with it.
    Ahead,
    /// When a slow meter came here, with a report that may not have been its last.
    Came,
}

pub type Memo = [Option<Number>; 4];
pub const BLANK: Memo = [None; 4];
const COLUMNS: [&str; 4] = ["1", "2", "3", "4"];
/// Two trusted calendars, or one before and after a reboot, are taken to agree within this.
const CALENDAR_ERROR: Duration = Duration::from_secs(10);

/// What can give a time a meaning beyond this start.
#[derive(Clone, Copy)]
pub struct Clocks {
    pub calendar: Option<Calendar>,
    /// See [`Gateway::with_boot_of_the_board`](crate::Gateway::with_boot_of_the_board).
    pub boot: Option<Number>,
}

impl Topic {
    const ALL: [Topic; 6] = [Topic::Had, Topic::Stopped, Topic::Unleased, Topic::Acted, Topic::Ahead, Topic::Came];

    /// It follows the name of the output or state. None of those has a space.
    fn suffix(self) -> &'static str {
        match self {
            Topic::Had => " had",
            Topic::Stopped => " stopped",
            Topic::Unleased => " unleased",
            Topic::Acted => " acted",
            Topic::Ahead => SavedState::AHEAD,
            Topic::Came => " came",
        }
    }

    /// With the name of what it is about.
    pub fn of(row: &SavedState) -> Option<(Topic, &str)> {
        Topic::ALL.into_iter().find_map(|topic| Some((topic, row.name.strip_suffix(topic.suffix())?)))
    }
}

pub struct Memos<'a> {
    pub rows: &'a mut Rows,
    pub revision: Revision,
    pub clocks: Clocks,
    /// Whether the hosts' and the keepers' copies have been taken in.
    pub are_complete: bool,
}

fn read(row: &SavedState) -> Memo {
    COLUMNS.map(|column| Some(row.columns.iter().find(|it| *it.0 == *column)?.1))
}

impl Memos<'_> {
    pub fn get(&self, device: &DeviceName, name: &str, topic: Topic) -> Memo {
        self.rows.find_by(device, |row| Topic::of(row) == Some((topic, name))).map_or(BLANK, read)
    }

    pub fn set(&mut self, device: &DeviceName, name: &str, topic: Topic, memo: Memo) {
        if self.get(device, name, topic) != memo {
            let columns = COLUMNS.into_iter().zip(memo).filter_map(|(column, value)| Some((column.into(), value?)));
            self.rows.set(device, &format!("{name}{}", topic.suffix()).into(), columns.collect(), self.revision);
        }
    }

    /// Those that are not blank.
    pub fn all(&self) -> impl Iterator<Item = (&DeviceName, &str, Topic, Memo)> {
        let written = self.rows.all().iter().filter(|row| !row.columns.is_empty());
        written.filter_map(|row| Topic::of(row).map(|(topic, name)| (&row.device, name, topic, read(row))))
    }

    /// For [`Topic::Acted`]. It counts seconds since 1970, and since the board's boot, which it names.
    pub fn of_a_deed(&self, time: Instant, standing: Option<Number>) -> Memo {
        let seconds = |micros: i64| Number::from_millionths(micros.into()).ok();
        let date = self.clocks.calendar.and_then(|it| seconds(it.unix_ms * 1_000 + (time.0 - it.at.0)));
        [date.or(Some(Number::LARGEST)), standing, self.clocks.boot, self.clocks.boot.and(seconds(time.0))]
    }

    /// The latest that its time can have been, if that is before `limit`. Only the board's own clock is never stepped.
    pub fn time_of(&self, [date, _, boot, uptime]: Memo, limit: Instant) -> Instant {
        let exact = uptime.filter(|_| boot == self.clocks.boot).map(|it| Instant(it.millionths()) + DATING_ERROR);
        let dated = |(it, date): (Calendar, Number)| Instant(it.at.0 - it.unix_ms * 1_000 + date.millionths());
        let rough = self.clocks.calendar.zip(date).map(|it| dated(it) + CALENDAR_ERROR);
        exact.or(rough).map_or(limit, |time| time.min(limit))
    }
}
