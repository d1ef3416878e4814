//! Who runs what.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SitesQuery {
    /// Only count the sites of which there is nothing to tell.
    #[serde(default)]
    pub troubled: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sites {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    pub revision: u64,
    /// One for each controller, in the order of `controller.csv`.
    pub sites: Vec<Site>,
    /// With `troubled`, how many sites in each state have been left out.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub omitted: BTreeMap<SiteState, usize>,
    /// How many of the controllers that answer run each build, and how many of the gateways. Omitted sites count too.
    #[serde(default)]
    pub controller_builds: BTreeMap<String, usize>,
    #[serde(default)]
    pub gateway_builds: BTreeMap<String, usize>,
    /// Asking again sooner brings the same answer.
    pub refresh_ms: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Site {
    /// Also that of its home controller.
    pub name: String,
    pub state: SiteState,
    /// Whether the controller of this name answers, though the site may run first on another. For a hub, whether a host does.
    pub home_answers: bool,
    /// Whether that controller refuses the keepers' protocol, as one does that has yet to be upgraded.
    #[serde(default)]
    pub speaks_another_protocol: bool,
    /// What its own controller runs, if that answers.
    #[serde(default)]
    pub build: Option<String>,
    /// How many of its gateways run each build, of those that answer.
    #[serde(default)]
    pub gateway_builds: BTreeMap<String, usize>,
    /// Who may compute it, best first.
    pub hosts: Vec<String>,
    /// The host that most of its gateways are served by. With no such host, the first that is computing the site.
    pub holder: Option<String>,
    /// Always `null`. It is here for scripts that expect the key.
    pub epoch: Option<u64>,
    /// Of the holder's slice, or else the home's; or of a gateway's assignment, if that is older.
    pub slice_revision: Option<u64>,
    /// At which its slice last changed. With less, the site is stale.
    pub latest_revision: u64,
    /// Parents and children in its scopes that the holder does not hear.
    pub silent_neighbours: Vec<String>,
    /// How many gateways the program has work for.
    #[serde(default)]
    pub gateways: usize,
    /// Those of them that were asked and did not answer.
    #[serde(default)]
    pub silent_gateways: Vec<String>,
    /// Of the silent gateways, those that have nothing but `optional` inputs. They are no sign of trouble.
    #[serde(default)]
    pub silent_optional_gateways: usize,
    /// If the site has no holder, its gateways that no host which answers has asked. They may be well.
    #[serde(default)]
    pub unasked_gateways: Vec<String>,
    /// All of them, if the site is not heard.
    pub missing_readings: usize,
    /// Of the missing readings, those that the program declares `optional`. They are no sign of trouble.
    #[serde(default)]
    pub missing_optional_readings: usize,
    /// Its devices that are too slow, or whose readings are missing for a reason that their gateways know.
    #[serde(default)]
    pub troubles: Vec<Trouble>,
    /// Of its outputs, those at their fail-safe for any reason, or presumed to be.
    pub failsafes: usize,
    /// Of those, the ones that no gateway speaks for. What is really in force there is not known.
    #[serde(default)]
    pub presumed: usize,
    /// Of its outputs, those that their drivers cannot write just now. What is in force there is not known either.
    #[serde(default)]
    pub unwritten: usize,
    /// How many of its devices an older revision still drives, by their gateways' word. A silent gateway's are not counted.
    #[serde(default)]
    pub outdated_devices: usize,
    /// If the site still lacks a slice that was saved ten seconds ago, or may since no host answers: why, as far as can be told.
    #[serde(default)]
    pub overdue: Option<String>,
}

/// How far a saved change has got, at the devices that it could affect. Each is named as `table/id`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Reach {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    pub devices: usize,
    /// How many of them have been seen to follow it, or are `unseen`.
    pub in_force: usize,
    /// Those that have taken their new values, and have no way to show what they hold.
    #[serde(default)]
    pub unseen: Vec<String>,
    /// Those that their gateways cannot write, or whose gateways did not answer. They may be following the plan before.
    pub out_of_reach: Vec<String>,
    /// Those that may yet follow it.
    pub on_its_way: Vec<String>,
    /// Those that something else keeps from following it.
    #[serde(default)]
    pub overruled: Vec<String>,
    /// What is known of each device in those lists.
    #[serde(default)]
    pub reasons: BTreeMap<String, String>,
    /// Asking again sooner brings the same answer.
    pub refresh_ms: u32,
}

impl Site {
    pub(crate) fn is_untroubled(&self) -> bool {
        let lists = self.silent_neighbours.len()
            + self.silent_gateways.len()
            + self.unasked_gateways.len()
            + self.troubles.len();
        let counts = self.missing_readings + self.failsafes + self.unwritten + self.outdated_devices;
        matches!(self.state, SiteState::Home | SiteState::Idle)
            && self.home_answers
            && self.overdue.is_none()
            && lists + counts == 0
    }
}

/// Why a device's readings are missing, at least at times, or else that it does not obey.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trouble {
    pub table: String,
    pub device: String,
    pub why: String,
    /// It is too slow for setpoints to rest steadily on fresh readings of it.
    pub too_slow: bool,
    /// It holds its limit, and has produced more for 30 s.
    #[serde(default)]
    pub over_its_limit: bool,
}

impl Trouble {
    pub fn is_of_a_disk(&self) -> bool {
        self.why == poletop_protocol::report::FAILING_DISK
    }

    pub fn is_of_a_lacking_part(&self) -> bool {
        [poletop_protocol::report::LACKS_A_PART, poletop_protocol::report::LACKS_ITS_PLAN].contains(&&*self.why)
    }

    pub fn is_of_a_lost_save(&self) -> bool {
        self.why == poletop_protocol::report::LOST_SAVE
    }
}

/// The first that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SiteState {
    /// Its home does not answer, and nobody who does is computing it.
    Unreachable,
    /// It has work, and no host that answers is computing it.
    Unheld,
    /// It, one of its gateways or one of their devices is on an older revision than the keepers have.
    Stale,
    /// A standby serves it.
    Rehomed,
    Home,
    /// The program gives it nothing to do.
    Idle,
}

/// As in JSON.
impl std::fmt::Display for SiteState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// The generation of each node's key, by its name. It is null if the node does not answer. The revoked are left out.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeysInUse {
    pub generations: BTreeMap<String, Option<u32>>,
    /// The gateways with no work that did not answer. Each may be switched off, or never have been installed.
    #[serde(default)]
    pub idle_and_silent: Vec<String>,
}
