//! Where `init` puts each file.

use std::path::PathBuf;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use poletop_edge::config::CONFIG_FILE;
use poletop_edge::enrol::CREDENTIALS_FILE;
use poletop_trust::Access;

pub(super) const DATA: &str = "data";
pub(super) const COUNTERS: &str = "counters.json";
pub(super) const SOCKET: &str = "data/equipment.sock";
const OPERATORS: &str = "operators";

/// The folder that `init` fills.
#[derive(Clone, Debug)]
pub struct Layout(pub PathBuf);

impl Layout {
    pub fn authority_key(&self) -> PathBuf {
        self.0.join("authority.key")
    }

    pub fn authority_certificate(&self) -> PathBuf {
        self.0.join("authority.pem")
    }

    /// The last generation of keys that the authority has begun. There is no such file during the first.
    pub(super) fn key_generation(&self) -> PathBuf {
        self.0.join("key-generation")
    }

    /// The fingerprint of each key that a board has ever enrolled with, one a line.
    pub(super) fn enrolled_keys(&self) -> PathBuf {
        self.0.join("enrolled-keys")
    }

    /// The grid to deploy: the one given, with addresses.
    pub fn grid(&self) -> PathBuf {
        self.0.join("grid")
    }

    pub(super) fn manifest(&self) -> PathBuf {
        self.0.join(".manifest")
    }

    pub fn profile(&self, access: Access) -> PathBuf {
        self.operator(access.word())
    }

    pub fn operator(&self, name: &str) -> PathBuf {
        if name == super::sep2::OPERATOR {
            return self.sep2().join("profile.toml");
        }
        self.0.join(OPERATORS).join(file_name(name) + ".toml")
    }

    /// The files that may be operators' profiles.
    pub(super) fn profiles(&self) -> std::io::Result<Vec<PathBuf>> {
        let folder = self.0.join(OPERATORS);
        if !folder.exists() {
            return Ok(Vec::new());
        }
        let of_the_server = Some(self.operator(super::sep2::OPERATOR)).filter(|path| path.exists());
        std::fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).chain(of_the_server.map(Ok)).collect()
    }

    /// Holds a folder for each gateway.
    pub fn gateways(&self) -> PathBuf {
        self.0.join("gateways")
    }

    /// All that goes on the IEEE 2030.5 server, its gateways included.
    pub fn sep2(&self) -> PathBuf {
        self.0.join("sep2")
    }

    pub fn sep2_config(&self) -> PathBuf {
        self.sep2().join("sep2.toml")
    }

    /// All that goes on one gateway. That of `bus/b7` is `gateways/bus/b7`, unless the IEEE 2030.5 server has it.
    pub fn gateway(&self, name: &str) -> PathBuf {
        Some(self.gateway_at(name, true)).filter(|it| it.exists()).unwrap_or_else(|| self.gateway_at(name, false))
    }

    pub(super) fn gateway_at(&self, name: &str, is_of_the_server: bool) -> PathBuf {
        let gateways = if is_of_the_server { self.sep2().join("gateways") } else { self.gateways() };
        match name.split_once('/').filter(|(table, id)| !table.is_empty() && !id.is_empty()) {
            Some((table, id)) => gateways.join(file_name(table)).join(file_name(id)),
            None => gateways.join(file_name(name)),
        }
    }

    pub fn gateway_config(&self, name: &str) -> PathBuf {
        self.gateway(name).join(poletop_edge::gateway::CONFIG_FILE)
    }

    pub fn gateway_credentials(&self, name: &str) -> PathBuf {
        self.gateway(name).join(CREDENTIALS_FILE)
    }

    /// Where a gateway that lists no equipment listens for it.
    pub fn gateway_socket(&self, name: &str) -> PathBuf {
        self.gateway(name).join(SOCKET)
    }

    /// All that goes on one board.
    pub fn controller(&self, name: &str) -> PathBuf {
        self.0.join("controllers").join(file_name(name))
    }

    pub fn config(&self, controller: &str) -> PathBuf {
        self.controller(controller).join(CONFIG_FILE)
    }

    pub fn data(&self, controller: &str) -> PathBuf {
        self.controller(controller).join(DATA)
    }

    pub fn counters(&self, controller: &str) -> PathBuf {
        self.controller(controller).join(COUNTERS)
    }
}

/// An id is any text, `../x` included.
fn file_name(name: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
    utf8_percent_encode(name, ESCAPED).to_string()
}
