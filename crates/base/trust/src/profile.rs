//! All that an operator's commands need, in one file that can be copied: where the keepers are, and who is asking.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Credentials, Error, files};

#[derive(Clone, Debug)]
pub struct Profile {
    pub keepers: Vec<KeeperApi>,
    /// `host:port`, if it is not in its usual place.
    pub historian: Option<String>,
    pub credentials: Credentials,
}

/// Where a controller serves the operator's API while it is a keeper.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeeperApi {
    pub name: String,
    /// `host:port`.
    pub address: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProfileFile {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    historian: Option<String>,
    credentials: String,
    #[serde(rename = "keeper")]
    keepers: Vec<KeeperApi>,
}

impl Profile {
    pub fn load(path: &Path) -> Result<Profile, Error> {
        files::read(path, |text| -> Result<Profile, Box<dyn std::error::Error>> {
            // Only the message: toml's own display would quote the file, and the key with it.
            let file: ProfileFile = toml::from_str(text).map_err(|error| error.message().to_owned())?;
            let credentials =
                Credentials::parse(&file.credentials)?.kept_in(path, |it| Ok(Profile::load(it)?.credentials));
            Ok(Profile { keepers: file.keepers, historian: file.historian, credentials })
        })
    }

    /// What its file has now. `None` if it has no file, or that cannot be read.
    pub fn reloaded(&self) -> Option<Profile> {
        Profile::load(self.credentials.path()?).ok()
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let (historian, keepers) = (self.historian.clone(), self.keepers.clone());
        let file = ProfileFile { historian, credentials: self.credentials.pem(), keepers };
        files::write_secret(path, &toml::to_string(&file).expect("a profile always encodes"))
    }
}
