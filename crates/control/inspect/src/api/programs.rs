//! Programs that are not in force: old ones, drafts, and the shadow.

use std::collections::BTreeMap;

use poletop_keeper::{Deployed, ProgramText};
use poletop_plan::ProgramName;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Freshness, Source};

/// Those that a rollback can go to, oldest first. The last is in force.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Deploys {
    pub revision: u64,
    /// Of any program or of the grid model. Each names the files of all that were then in force.
    pub deploys: Vec<Deployed>,
    /// The revisions of those that changed the grid model.
    #[serde(default)]
    pub new_grids: Vec<u64>,
    /// Each program's own, which go back further.
    #[serde(default)]
    pub editions: Vec<Edition>,
}

/// One deploy of one program.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Edition {
    pub program: String,
    /// Of its file. `None` if it removed the program.
    pub name: Option<String>,
    pub revision: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Texts {
    /// By name.
    pub programs: BTreeMap<String, ProgramText>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    pub program: ProgramText,
    /// Also compile it on the grid and facts in force, which takes much longer.
    #[serde(default)]
    pub plan: bool,
    /// Show only this site's share of the plan.
    pub site: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Checked {
    /// The name of the program that it would replace.
    #[serde(default)]
    pub program: String,
    /// There is no error, though there may be warnings.
    pub accepted: bool,
    /// Each has `severity`, `title`, `help`, and `labels` and `fixes` with `file`, `line`, `column`, `end_line`,
    /// `end_column` and `text`. Lines and columns count from 1.
    #[schema(value_type = Vec<Object>)]
    pub diagnostics: Vec<poletop_language::Report>,
    /// The same, as a terminal shows them.
    pub rendered: String,
    /// As `poletop explain --format json` prints it.
    #[schema(value_type = Option<Object>)]
    pub plan: Option<serde_json::Value>,
    /// As `poletop explain` prints it.
    pub plan_text: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ShadowQuery {
    /// List at most this many differences [default: 100].
    pub most: Option<usize>,
    /// Whose shadow [default: the only one, or else that of `main`].
    #[param(value_type = Option<String>)]
    pub program: Option<ProgramName>,
}

/// Both programs are run on the same live readings, so each difference is due to the program alone.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Comparison {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    pub revision: u64,
    /// The name of the program whose shadow it is. All others run on both sides.
    #[serde(default)]
    pub program: String,
    /// The file that it would replace. It is empty for a new program.
    pub in_force: String,
    pub shadow: String,
    /// Of the shadow program that was compared. `promote` takes it.
    pub fingerprint: String,
    pub outputs: Vec<OutputChange>,
    /// The largest first.
    pub differences: Vec<Difference>,
    /// Readings that the shadow program wants and did not get, by input.
    pub missing_readings: BTreeMap<String, usize>,
    pub freshness: Freshness,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct OutputChange {
    pub output: String,
    pub devices: usize,
    pub different: usize,
    /// `None` for a program that does not have the output.
    pub in_force: Option<OutputTotals>,
    pub shadow: Option<OutputTotals>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct OutputTotals {
    pub sum: f64,
    pub failsafes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    pub output: String,
    pub device: String,
    pub in_force: Option<Computed>,
    pub shadow: Option<Computed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Computed {
    pub value: f64,
    pub source: Source,
}
