//! `poletop-edge node --check`.

use std::process::Command;

use poletop_trust::{Authority, Identity, Role};

const FILE: &str = "credentials = 'credentials.pem'
data = 'data'
listen = '127.0.0.1:7400'
keeper = [{ name = 'absent', address = '127.0.0.1:7402' }]
";

#[test]
fn the_check_refuses_a_keepers_file_as_a_start_would() {
    let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
    let file = folder.path().join("node.toml");
    for (role, api) in [(Role::Pole, ""), (Role::Substation, "api = '127.0.0.1:7400'")] {
        let credentials = authority.issue(&Identity::controller("node", role, "north")).unwrap();
        credentials.save(&folder.path().join("credentials.pem")).unwrap();
        std::fs::write(&file, format!("{FILE}{api}")).unwrap();
        let mut check = Command::new(env!("CARGO_BIN_EXE_poletop-edge"));
        assert_eq!(check.args(["node", "--check"]).arg(&file).output().unwrap().status.success(), api.is_empty());
    }
}
