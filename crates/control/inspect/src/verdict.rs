//! Whether one output of one device follows a revision. Its gateway judges the equipment, and this judges the gateway.

use std::fmt;

use poletop_language::{LIMIT, Number};
use poletop_plan::evidence::Standing;
use poletop_plan::{Command, OutputKind, ProgramName, Revision, Take};
use poletop_protocol::report::{OutputReport, Source};

use crate::setpoints::allowed;
use crate::world::Output;

/// A device with several outputs has the verdict that comes last here.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Seen,
    /// It has taken its value, and has no way to show what it holds.
    Unseen,
    /// Its gateway follows the revision, and the equipment has yet to show that it does.
    Untaken,
    Behind,
    /// It is declared `hold`, and no fresh answer gives it a command.
    Uncommanded,
    Contradicted,
    Unwritten(String),
    Silent,
    /// An override keeps it at this, where the rules would give it less.
    Overridden(Number),
    /// This program's rules would give it that, if the program claimed it.
    Unclaimed(ProgramName, Number),
    /// This program is halted, and some rule of it goes on without the rows.
    Overlooked(ProgramName),
}

impl Verdict {
    /// Of the value that the gateway is writing, whichever plan that is of.
    pub fn at_the_equipment(reported: &OutputReport) -> Verdict {
        match (&reported.failure, reported.standing) {
            (Some(why), _) => Verdict::Unwritten(why.clone()),
            (None, Standing::Seen) => Verdict::Seen,
            (None, Standing::Sent | Standing::Acknowledged) => Verdict::Unseen,
            (None, Standing::Contradicted) => Verdict::Contradicted,
            (None, Standing::Unknown | Standing::Running) => Verdict::Untaken,
        }
    }

    /// Of an output that its gateway's assignment has only as its last fail-safe. An earlier start may have written that.
    pub fn of_the_dropped(reported: &OutputReport) -> Verdict {
        match reported.written {
            Some(written) if written.source == Source::Rule => Verdict::Behind,
            Some(_) => Verdict::at_the_equipment(reported),
            None => Verdict::Unseen,
        }
    }
}

impl Output {
    /// Whether it still has a value of a plan before this revision. A fail-safe that has not changed since is of either.
    pub fn is_behind(&self, reported: &OutputReport, revision: Revision) -> bool {
        let (revision, failsafe) = (revision.min(self.latest_revision()), self.failsafe());
        let failsafe = failsafe.map(|it| allowed(reported).bound(it));
        reported.obeyed.as_ref().is_some_and(|obeyed| obeyed.revision < revision)
            || reported.written.zip(failsafe).is_some_and(|(it, new)| it.revision < revision && it.value != new)
    }

    /// By the word of a gateway that has the revision's assignment.
    pub fn verdict(&self, reported: &OutputReport, revision: Revision) -> Verdict {
        let command = reported.obeyed.as_ref().map(|it| &it.command);
        let verdict = match (&self.kind, command) {
            (OutputKind::State(_), _) | (OutputKind::Hold(_), Some(Command::Hold)) => Verdict::Seen,
            (OutputKind::Hold(_), None | Some(Command::Failsafe)) => Verdict::Uncommanded,
            _ => Verdict::at_the_equipment(reported),
        };
        if self.is_behind(reported, revision) {
            return if matches!(verdict, Verdict::Unwritten(_)) { verdict } else { Verdict::Behind };
        }
        let OutputKind::Leased { take, .. } = self.kind else { return verdict };
        let asked = command.and_then(Command::setpoint).or(self.failsafe());
        let is_looser = |&(asked, held): &(Number, Number)| {
            let is_a_cut =
                *self.port.0 == *LIMIT || (asked.min(Number::ZERO)..=asked.max(Number::ZERO)).contains(&held);
            asked != held && (take.unwrap_or(Take::Min).prefers(asked, held) || !is_a_cut)
        };
        let overridden = asked.map(|asked| (asked, allowed(reported).bound(asked))).filter(is_looser);
        overridden.map_or(verdict, |(_, held)| Verdict::Overridden(held))
    }
}

/// For an operator, of the device.
impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Verdict::Seen => write!(f, "it has been seen with its value"),
            Verdict::Unseen => write!(f, "it has been given its value, and does not say what it holds"),
            Verdict::Untaken => write!(f, "it has yet to show that it has its value"),
            Verdict::Behind => write!(f, "its gateway still follows an earlier plan"),
            Verdict::Uncommanded => {
                write!(f, "the rules give it no command that can be trusted, so it is left as it is")
            }
            Verdict::Contradicted => write!(f, "it holds another value, or produces more"),
            Verdict::Unwritten(why) => write!(f, "its gateway cannot write it: {why}"),
            Verdict::Silent => write!(f, "its gateway does not answer"),
            Verdict::Overridden(value) => {
                write!(f, "an override keeps it at {}, whatever the rules give", value.short())
            }
            Verdict::Overlooked(program) => write!(f, "{program} is halted, and may set it as if nothing had changed"),
            Verdict::Unclaimed(program, value) => {
                write!(
                    f,
                    "{program} would give it {}, but has no `failsafe` rule for it, and so no claim",
                    value.short()
                )
            }
        }
    }
}
