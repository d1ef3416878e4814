//! Finding the leader among all the controllers that could be keepers.
//!
//! A profile lists controllers that may have been stolen and revoked since, so nothing is believed on the word of one.

use std::collections::BTreeMap;

use poletop_keeper::{Answer, Role, Status};
use poletop_trust::Profile;
use tokio::time::Instant;

use super::canvass::{Canvass, Heard, LIKELY};

/// What each keeper last said, by its place in the profile.
#[derive(Default)]
pub struct Search(BTreeMap<usize, Result<Status, NoStatus>>);

enum NoStatus {
    Failed(String),
    /// The caller is revoked, so it is no use asking again.
    Barred(String),
}

impl Search {
    /// Returns the leader's place.
    pub async fn run(&mut self, profile: &Profile, deadline: Instant) -> Option<usize> {
        let mut canvass = Canvass::begin(profile, "/v1/status", |place| place < LIKELY);
        loop {
            let (place, heard) = canvass.next(deadline).await?;
            self.0.insert(place, read_status(&profile.keepers[place].name, heard));
            let leader = self.leader(profile.keepers.len());
            if leader.is_some() || self.barred_by(profile).is_some() {
                return leader;
            }
        }
    }

    /// A keeper that says that the caller is revoked, if another says so too.
    pub fn barred_by(&self, profile: &Profile) -> Option<usize> {
        let barring = self.0.iter().filter(|(_, heard)| matches!(heard, Err(NoStatus::Barred(_))));
        barring.map(|(&place, _)| place).nth(usize::from(profile.keepers.len() > 1))
    }

    /// Of a profile with so many keepers. One with no program may lead former keepers that have lost their disks, so it
    /// counts only once all have been asked, and no two have one.
    fn leader(&self, listed: usize) -> Option<usize> {
        let is_new = self.0.len() == listed && self.answers().filter(|(_, it)| it.program.is_some()).count() < 2;
        let leaders = self.answers().filter(|(_, it)| it.role == Role::Leader && (it.program.is_some() || is_new));
        leaders.map(|(place, _)| place).find(|&place| listed == 1 || self.voucher_of(place).is_some())
    }

    /// Another keeper that says that this one leads.
    pub fn voucher_of(&self, leader: usize) -> Option<usize> {
        let name = &self.0.get(&leader)?.as_ref().ok()?.name;
        self.answers().find(|(_, it)| it.name != *name && it.leader.as_ref() == Some(name)).map(|(place, _)| place)
    }

    /// What the leader wants signed again, if another keeper bears it out. The profile has so many keepers.
    pub fn to_sign_again(&self, leader: usize, listed: usize) -> Option<&[String]> {
        let Status { name, to_sign_again, .. } = self.0.get(&leader)?.as_ref().ok()?;
        let agrees = |(_, other): (_, &Status)| other.name != *name && other.to_sign_again == *to_sign_again;
        (listed == 1 || self.answers().any(agrees)).then_some(to_sign_again)
    }

    fn answers(&self) -> impl Iterator<Item = (usize, &Status)> {
        self.0.iter().filter_map(|(&place, heard)| Some((place, heard.as_ref().ok()?)))
    }

    /// The leader's, or else that of the keeper that knows most, with its place.
    pub fn best(&self) -> Option<(usize, &Status)> {
        let is_revoked = |name| self.answers().filter(|(_, other)| other.revoked.contains(name)).count() > 1;
        self.answers().filter(|(_, status)| !is_revoked(&status.name)).max_by_key(|&(place, status)| {
            let leads = status.role == Role::Leader && self.voucher_of(place).is_some();
            (status.program.is_some(), leads, status.role != Role::Dormant, status.revision)
        })
    }

    /// With no leader it has everyone's alarms, since the keeper that knows most may not be the one in trouble.
    pub fn status(&self) -> Option<Status> {
        let mut status = self.best()?.1.clone();
        if status.role != Role::Leader {
            for alarm in self.0.values().flatten().flat_map(|other| &other.alarms) {
                if !status.alarms.contains(alarm) {
                    status.alarms.push(alarm.clone());
                }
            }
        }
        Some(status)
    }

    pub fn why_no_leader(&self) -> String {
        let mut text = "no keeper is leading".to_owned();
        if self.answers().any(|(_, status)| status.role == Role::Leader) {
            text += " with another to bear it out";
        }
        for (&place, heard) in &self.0 {
            match heard {
                Ok(status) => text += &format!("\n  {} is {}", status.name, status.role),
                Err(NoStatus::Failed(reason)) if place < LIKELY => text += &format!("\n  {reason}"),
                Err(NoStatus::Failed(_)) => {}
                Err(NoStatus::Barred(reason)) => return reason.clone(),
            }
        }
        text
    }
}

/// `name` is that of the certificate that answered.
fn read_status(name: &str, heard: Heard) -> Result<Status, NoStatus> {
    let (code, body) = heard.map_err(NoStatus::Failed)?;
    let status = serde_json::from_slice(&body).map_err(|_| match serde_json::from_slice(&body) {
        Ok(Answer::Refused { reason }) => NoStatus::Barred(reason),
        _ => NoStatus::Failed(format!("{name}: {code}")),
    })?;
    Ok(Status { name: name.to_owned(), ..status })
}

#[cfg(test)]
mod tests {
    use poletop_keeper::Deployed;

    use super::*;

    fn heard(name: &str, role: Role, revision: u64, alarms: &[&str]) -> Result<Status, NoStatus> {
        Ok(Status {
            under_way: Vec::new(),
            overrides: Vec::new(),
            override_count: 0,
            overrides_in_doubt: None,
            name: name.into(),
            role,
            leader: None,
            revision,
            program: None,
            shadow: None,
            programs: Default::default(),
            keepers: Vec::new(),
            revoked: Vec::new(),
            compiling: Vec::new(),
            held: Vec::new(),
            commands_in_doubt: Vec::new(),
            retired_keys: Vec::new(),
            to_sign_again: Vec::new(),
            revoked_operators: Vec::new(),
            alarms: alarms.iter().map(|&alarm| alarm.into()).collect(),
        })
    }

    #[test]
    fn with_no_leader_the_status_has_each_keepers_alarms_once() {
        let answers = [
            heard("a", Role::DiskFailed, 1, &["a is full", "a loss"]),
            Err(NoStatus::Failed("b is silent".into())),
            heard("c", Role::Electing, 2, &["a loss"]),
        ];
        let status = Search(answers.into_iter().enumerate().collect()).status().unwrap();
        assert_eq!(status.name, "c");
        assert_eq!(status.alarms, ["a loss", "a is full"]);
    }

    #[test]
    fn nothing_is_signed_again_on_the_word_of_one_keeper() {
        let listing = |name, statement: &str| {
            heard(name, Role::Follower, 1, &[]).map(|it| Status { to_sign_again: vec![statement.into()], ..it })
        };
        let answers =
            [listing("thief", "false"), listing("thief", "false"), listing("a", "true"), listing("b", "true")];
        let search = Search(answers.into_iter().enumerate().collect());
        assert_eq!([0, 2].map(|leader| search.to_sign_again(leader, 4)), [None, Some(&["true".to_owned()][..])]);
    }

    #[test]
    fn a_leader_is_believed_only_if_another_follows_it_and_one_with_no_program_only_once_all_are_heard() {
        let member = |name, role, leader: &str, has_program: bool| {
            let program = has_program.then(|| Deployed { name: "a.rules".into(), revision: 1 });
            heard(name, role, 1, &[]).map(|status| Status { leader: Some(leader.into()), program, ..status })
        };
        let mut search = Search::default();
        let mut leader_after = |status| {
            search.0.insert(search.0.len(), status);
            search.leader(5)
        };
        assert_eq!(leader_after(member("former", Role::Leader, "former", false)), None);
        assert_eq!(leader_after(member("other former", Role::Follower, "former", false)), None);
        assert_eq!(leader_after(member("thief", Role::Leader, "thief", true)), None);
        assert_eq!(leader_after(member("a", Role::Leader, "a", true)), None);
        assert_eq!(leader_after(member("b", Role::Follower, "a", true)), Some(3));
    }
}
