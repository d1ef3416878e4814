//! What a request for an override or a stop says, as far as that can be checked without the grid.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_language::Number;
use poletop_plan::directive::Subject;
use poletop_plan::overrides::{Allowed, LIMIT, LOST_STOP, Override, STOP};

use crate::{Change, Request};

/// Each piece repeats both, and should fit one datagram.
const LONGEST_NAME: usize = 64;
const LONGEST_REASON: usize = 200;

impl Change {
    /// Whether it is an override, a stop or a lift, which waits behind no other kind of change.
    pub fn is_of_an_override(&self) -> bool {
        matches!(self, Change::Override { .. } | Change::Stop { .. } | Change::Lift { .. })
    }
}

impl Request {
    /// Of the override that it asks for.
    pub fn subject(&self) -> Subject {
        Subject::of(&self.operator, &self.change.statement(&self.id))
    }

    /// Those that a lift names by their requests. They are worked out here, so that nobody can name another operator's.
    pub(super) fn stops_in_doubt(&self) -> BTreeSet<Subject> {
        let Change::Lift { stops_in_doubt, .. } = &self.change else { return BTreeSet::new() };
        let statements =
            stops_in_doubt.iter().map(|(id, reason)| Change::Stop { reason: reason.clone() }.statement(id));
        statements.map(|statement| Subject::of(&self.operator, &statement)).collect()
    }

    pub(super) fn lifetime(&self) -> Option<Duration> {
        let Change::Override { for_s, .. } = self.change else { return None };
        Some(Duration::from_secs(for_s?.into()))
    }

    /// A stop's are the same at every keeper, whatever its calendar reads. The history has the whole of a long reason.
    pub(super) fn override_terms(&self, wall: Duration) -> Result<Override, String> {
        let (name, output, allowed, reason) = match &self.change {
            Change::Stop { reason } => (STOP, LIMIT, Allowed::NO_POWER, reason),
            Change::Override { name, output, at_most, at_least, reason, .. } => {
                check_name(name)?;
                if reason.trim().is_empty() {
                    return Err("an override needs a reason, for whoever finds it in force".into());
                }
                (&**name, &**output, allowed(at_least.as_deref(), at_most.as_deref())?, reason)
            }
            _ => unreachable!("no other change makes an override"),
        };
        let (owner, reason) = (self.operator.clone(), crate::shortened(reason, LONGEST_REASON));
        let from = wall.max(self.dated.map_or(wall, |it| Duration::from_millis(it.unix_ms)));
        let until_unix_s = self.lifetime().map(|lifetime| (from + lifetime).as_secs() + 1);
        Ok(Override { name: name.into(), owner, reason, output: output.into(), allowed, until_unix_s })
    }
}

fn check_name(name: &str) -> Result<(), String> {
    if [STOP, LOST_STOP].contains(&name) {
        Err(format!("the name `{name}` is for `poletop stop`: choose another"))
    } else if name.is_empty() || name.len() > LONGEST_NAME || name.trim() != name || name.contains(char::is_control) {
        Err(format!("an override's name is one line of 1 to {LONGEST_NAME} bytes, with no space at either end"))
    } else {
        Ok(())
    }
}

fn allowed(at_least: Option<&str>, at_most: Option<&str>) -> Result<Allowed, String> {
    let parse = |text: &str| text.parse::<Number>().map_err(|why| format!("`{text}` is {why}"));
    match (Allowed { at_least: at_least.map(parse).transpose()?, at_most: at_most.map(parse).transpose()? }) {
        Allowed::ANYTHING => Err("an override needs a bound: give --at-most, --at-least or both".into()),
        allowed @ Allowed { at_least: Some(least), at_most: Some(most) } if least > most => {
            Err(format!("no value is {allowed}"))
        }
        allowed => Ok(allowed),
    }
}
