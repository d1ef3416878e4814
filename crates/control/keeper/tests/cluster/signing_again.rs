//! Revocations whose signers are shut out later, and keepers that then lose their log.

use poletop_keeper::{Change, Status};

use crate::bench::{Cluster, seconds};
use crate::operator::put;
use crate::restoring::{backed_up, restore};

fn retire(name: &str) -> Change {
    Change::RetireKeys { name: Some(name.into()), below: 2 }
}

fn sign_again(statements: &[String], signature: &[u8]) -> Change {
    Change::SignAgain { signatures: statements.iter().map(|it| (it.clone(), hex::encode(signature))).collect() }
}

impl Cluster {
    fn leaders_status(&mut self) -> Status {
        let leader = self.settle(3);
        self.boards[leader].keeper.as_ref().unwrap().status()
    }
}

/// With a backup from before Ann's first key signed one revocation of each kind.
fn after_anns_revocations() -> (Cluster, String) {
    let (mut cluster, backup) = backed_up();
    cluster.save_signed(b"ann", "<1>", Change::RevokeOperator { operator: "bob".into() });
    cluster.save_signed(b"ann", "<2>", Change::Revoke { controller: "p1".into() });
    cluster.save_signed(b"ann", "<3>", retire("p2"));
    (cluster, backup)
}

/// Which of those are back, if the keepers are restored and save this before they hear any controller.
fn taken_back(mut cluster: Cluster, backup: &str, shutting_out: Change) -> [bool; 3] {
    cluster.save(put("exempt inverter=f1i0"));
    cluster.lose_every_disk(seconds(1));
    let (revision, in_the_field) = std::mem::take(&mut cluster.plans).pop_last().unwrap();
    cluster.save(restore(backup));
    cluster.save_signed(b"cy", "<again>", shutting_out);
    cluster.plans.insert(revision, in_the_field);
    cluster.unheard_until = cluster.now;
    cluster.run_for(seconds(5));
    let status = cluster.leaders_status();
    [
        status.revoked_operators.contains(&"bob".to_owned()),
        status.revoked == ["p1"],
        status.retired_keys.iter().any(|it| it.name.as_deref() == Some("p2")),
    ]
}

#[test]
fn revocations_that_were_signed_again_come_back_to_keepers_that_have_already_shut_their_first_signer_out() {
    for shutting_out in [retire("ann"), Change::RevokeOperator { operator: "ann".into() }] {
        let (mut cluster, backup) = after_anns_revocations();
        assert_eq!(cluster.leaders_status().to_sign_again, [""; 0]);
        cluster.save_signed(b"cy", "<4>", shutting_out.clone());
        let statements = cluster.leaders_status().to_sign_again;
        cluster.save_signed(b"cy", "<5>", sign_again(&statements, b"cy"));
        // Each then seals the same slices from its own disk, or the bench objects.
        cluster.crash(0..3);
        cluster.start(0..3);
        assert_eq!(cluster.leaders_status().to_sign_again, [""; 0]);
        assert_eq!(taken_back(cluster, &backup, shutting_out), [true; 3]);
    }
}

#[test]
fn a_newer_signature_comes_back_with_the_floor_that_voids_the_backups() {
    let (mut cluster, _) = after_anns_revocations();
    let backup = cluster.backup();
    cluster.save_signed(b"cy", "<4>", retire("ann"));
    let statements = cluster.leaders_status().to_sign_again;
    cluster.save_signed(b"cy", "<5>", sign_again(&statements, b"cy"));
    cluster.lose_every_disk(seconds(1));
    let (revision, in_the_field) = std::mem::take(&mut cluster.plans).pop_last().unwrap();
    cluster.save(restore(&backup));
    cluster.plans.insert(revision, in_the_field);
    cluster.unheard_until = cluster.now;
    cluster.run_for(seconds(5));
    let status = cluster.leaders_status();
    assert_eq!((status.retired_keys.len(), status.revoked.len(), status.revoked_operators.len()), (2, 1, 1));
    assert_eq!(status.to_sign_again, [""; 0]);
}

#[test]
fn nothing_is_signed_again_but_a_saved_revocation_and_only_by_a_key_that_counts() {
    let (mut cluster, _) = after_anns_revocations();
    cluster.save_signed(b"cy", "<4>", retire("ann"));
    let statements = cluster.leaders_status().to_sign_again;
    for signature in [&b"ann"[..], b"bob", b"\xff"] {
        cluster.assert_refuses(sign_again(&statements, signature), "each signature must be");
    }
    let unsaved = Change::Revoke { controller: "p3".into() }.statement("<2>");
    cluster.assert_refuses(sign_again(&[unsaved], b"cy"), "only a revocation that is saved");
    assert_eq!(cluster.leaders_status().to_sign_again, statements);
}

/// No key that counts has ever signed them, so they look just like those of a thief who has Ann's old key.
#[test]
fn known_issue_a_revocation_comes_back_though_its_key_was_first_retired_while_it_was_lost() {
    let (cluster, backup) = after_anns_revocations();
    let is_lost = taken_back(cluster, &backup, retire("ann")) == [false; 3];
    poletop_known::Issue { measure: "restores that take none back", right: 0.0, worst: 1.0 }.counts(is_lost.into());
}
