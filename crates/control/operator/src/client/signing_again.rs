//! An administrator who has shut a signer out signs that signer's revocations again, so that they can outlast a restore.

use std::collections::BTreeMap;

use poletop_trust::Purpose;
use tokio::time::{Instant, sleep};

use super::search::Search;
use super::{Client, Error, Outcome, PAUSE, block_on};
use crate::api::Change;

/// The keepers choose the text, and must not have any other change signed in this way.
fn is_of_a_revocation(statement: &str) -> bool {
    matches!(
        serde_json::from_str::<(String, Change)>(statement),
        Ok((_, Change::Revoke { .. } | Change::RevokeOperator { .. } | Change::RetireKeys { .. }))
    )
}

impl Client {
    /// Signs each revocation whose own signer no longer counts, and says how many they were.
    pub fn sign_revocations_again(&self) -> Result<usize, Error> {
        let sign = |statement: &String| {
            (statement.clone(), hex::encode(self.profile.credentials.sign(Purpose::Change, statement.as_bytes())))
        };
        let mut count = 0;
        loop {
            let statements = block_on(self.statements_to_sign())?;
            let signatures = BTreeMap::from_iter(statements.iter().filter(|it| is_of_a_revocation(it)).map(sign));
            if signatures.is_empty() {
                return Ok(count);
            }
            count += signatures.len();
            match self.change(Change::SignAgain { signatures }) {
                Outcome::Saved { .. } => {}
                Outcome::Refused { reason } => return Err(Error { reason, in_doubt: false }),
                Outcome::Unknown { reason, .. } => return Err(Error { reason, in_doubt: true }),
            }
        }
    }

    async fn statements_to_sign(&self) -> Result<Vec<String>, Error> {
        let deadline = self.give_up_at();
        while Instant::now() < deadline {
            let mut search = Search::default();
            let leader = search.run(&self.listed(), deadline).await;
            let leader = leader.ok_or_else(|| Error { reason: search.why_no_leader(), in_doubt: false })?;
            if let Some(statements) = search.to_sign_again(leader, self.listed().keepers.len()) {
                return Ok(statements.to_vec());
            }
            sleep(PAUSE).await;
        }
        Err(Error { reason: "no other keeper lists the same ones as the leader".to_owned(), in_doubt: false })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_change_than_a_revocation_is_signed_again() {
        let changes = [Change::Revoke { controller: "p1".into() }, Change::rollback(None)];
        assert_eq!(changes.map(|change| is_of_a_revocation(&change.statement("1"))), [true, false]);
    }
}
