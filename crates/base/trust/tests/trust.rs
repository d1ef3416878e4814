use std::os::unix::fs::PermissionsExt;

use poletop_trust::{
    Access, Authority, Credentials, Identity, KeeperApi, Profile, Purpose, Role, install, key_behind, server_name,
};
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};

fn controller(authority: &Authority, name: &str, role: Role) -> Credentials {
    authority.issue(&Identity::controller(name, role, "north")).unwrap()
}

/// Whom the client saw, and whom the server saw.
fn handshake(client: ClientConfig, server: ServerConfig) -> Result<[Identity; 2], rustls::Error> {
    let client = Connection::from(ClientConnection::new(client.into(), server_name())?);
    let mut ends = [client, ServerConnection::new(server.into())?.into()];
    for turn in 0..4 {
        let mut bytes = Vec::new();
        ends[turn % 2].write_tls(&mut bytes).unwrap();
        if !bytes.is_empty() {
            ends[1 - turn % 2].read_tls(&mut &bytes[..]).unwrap();
            ends[1 - turn % 2].process_new_packets()?;
        }
    }
    Ok(ends.map(|end| Identity::of_peer(end.peer_certificates()).unwrap()))
}

#[test]
fn a_limited_administrator_keeps_the_limits_and_signs_no_revocation() {
    let (authority, full) = (Authority::generate().unwrap(), Identity::operator("vpp", Access::Administer));
    let limited = Identity { remit: Some("program:market,fact:dispatch".parse().unwrap()), ..full.clone() };
    for (identity, counts) in [(full, true), (limited, false)] {
        let signature = authority.issue(&identity).unwrap().sign(Purpose::Change, b"revoke");
        assert_eq!(authority.trust().signer(Purpose::Change, b"revoke", &signature).unwrap(), identity);
        assert_eq!(authority.trust().administrator_who_signed("revoke", &signature).is_some(), counts);
    }
}

#[test]
fn each_end_learns_who_the_other_is() {
    let authority = Authority::generate().unwrap();
    let pole = controller(&authority, "pôle 7, \"east\"", Role::Pole);
    let gateway = authority.issue_at(&Identity::gateway("g"), Some("127.0.0.1")).unwrap();
    let seen = handshake(pole.client_config(|_| true), gateway.server_config(|_| true)).unwrap();
    assert_eq!(seen, [Identity::gateway("g"), Identity::controller("pôle 7, \"east\"", Role::Pole, "north")]);
}

#[test]
fn either_end_refuses_the_wrong_identity() {
    let authority = Authority::generate().unwrap();
    let (a, b) = (controller(&authority, "a", Role::Pole), controller(&authority, "b", Role::Pole));
    assert!(handshake(a.client_config(|server| server.name == "c"), b.server_config(|_| true)).is_err());
    assert!(handshake(a.client_config(|_| true), b.server_config(|client| client.role == Role::Gateway)).is_err());
}

#[test]
fn another_authoritys_holder_is_nobody() {
    let ours = controller(&Authority::generate().unwrap(), "a", Role::Substation);
    let theirs = controller(&Authority::generate().unwrap(), "a", Role::Substation);
    assert!(handshake(ours.client_config(|_| true), theirs.server_config(|_| true)).is_err());
    assert_eq!(ours.trust().sealer(b"slice", &theirs.sign(Purpose::Seal, b"slice")), None);
}

#[test]
fn a_seal_holds_only_for_its_body_and_purpose_and_from_a_substation() {
    let authority = Authority::generate().unwrap();
    let (keeper, pole) = (controller(&authority, "s", Role::Substation), controller(&authority, "p", Role::Pole));
    let (trust, seal) = (pole.trust(), keeper.sign(Purpose::Seal, b"slice"));
    assert_eq!(trust.sealer(b"slice", &seal).as_ref(), Some(keeper.identity()));
    assert_eq!(trust.sealer(b"other", &seal), None);
    assert_eq!(trust.sealer(b"slice", &keeper.sign(Purpose::Change, b"slice")), None);
    assert_eq!(trust.sealer(b"slice", &pole.sign(Purpose::Seal, b"slice")), None);
    for at in 0..seal.len() {
        let mut bent = seal.clone();
        bent[at] ^= 1;
        assert_eq!(trust.sealer(b"slice", &bent), None, "byte {at} changed");
        assert_eq!(trust.sealer(b"slice", &seal[..at]), None, "cut at {at}");
    }
}

#[test]
fn files_come_back_the_same_and_only_their_owner_can_read_them() {
    let folder = tempfile::tempdir().unwrap();
    let (key, profile) = (folder.path().join("authority.key"), folder.path().join("operators/ann.toml"));
    let authority = Authority::generate().unwrap();
    let credentials = authority.issue(&Identity::operator("ann", Access::Operate)).unwrap();
    let keepers = vec![KeeperApi { name: "s".into(), address: "127.0.0.1:1".into() }];
    authority.save(&key).unwrap();
    Profile { historian: None, keepers: keepers.clone(), credentials }.save(&profile).unwrap();

    let (again, loaded) = (Authority::load(&key).unwrap(), Profile::load(&profile).unwrap());
    assert_eq!(again.certificate_pem(), authority.certificate_pem());
    assert_eq!(loaded.keepers, keepers);
    let change = loaded.credentials.sign(Purpose::Change, b"put");
    let signer = controller(&again, "s", Role::Substation).trust().signer(Purpose::Change, b"put", &change).unwrap();
    assert_eq!(signer, Identity::operator("ann", Access::Operate));
    for path in [key, profile] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn credentials_follow_their_file_only_to_a_key_of_the_same_holder_that_is_no_older() {
    let (folder, mut authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
    let (path, me) = (folder.path().join("credentials.pem"), Identity::controller("p", Role::Pole, "a"));
    let mut issue = |identity: &Identity, generation| {
        authority.generation.0 = generation;
        authority.issue(identity).unwrap().pem()
    };
    let (held, newer) = (issue(&me, 2), issue(&me, 3));
    install(&path, &held).unwrap();
    let credentials = Credentials::load(&path).unwrap();
    let clone = credentials.clone();
    assert!(!credentials.renew().unwrap());
    for (text, problem) in [
        (issue(&me, 1), "generation 1, and 2 is in use"),
        (issue(&Identity::controller("other", Role::Pole, "a"), 3), "it is for other"),
        (issue(&Identity::controller("p", Role::Substation, "a"), 3), "needs a restart"),
        (Authority::generate().unwrap().issue(&me).unwrap().pem(), "another grid's"),
        (newer[..200].to_owned(), "expected the holder's certificate"),
    ] {
        install(&path, &text).unwrap();
        let error = credentials.renew().unwrap_err().to_string();
        assert!(error.contains(problem), "{error}");
        assert!(!credentials.renew().unwrap() && clone.pem() == held);
    }
    install(&path, &newer).unwrap();
    assert!(credentials.renew().unwrap());
    assert_eq!(key_behind(&clone.sign(Purpose::Seal, b"")).unwrap().generation.0, 3);
}
