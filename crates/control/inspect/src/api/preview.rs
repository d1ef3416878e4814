//! What a deploy, a rollback or a promotion would do, before it is saved.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Difference;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why. The effect is then not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    /// The revision of the deploy that it would replace. `None` for a first deploy.
    pub replaces: Option<u64>,
    /// Why the keepers would refuse it, if that shows without making its plan. All that follows is then empty.
    pub refusal: Option<String>,
    /// The change in the program's text, as the lines of a unified diff.
    pub diff: Vec<String>,
    /// The programs that it would remove, whose texts are not in that.
    #[serde(default)]
    pub removed: Vec<String>,
    /// The files of the grid model that would differ.
    pub grid_files: Vec<String>,
    pub outputs: Vec<Effect>,
    /// The few setpoints that would move most. `shadow` is the value after the change.
    pub differences: Vec<Difference>,
    /// The effect in plain sentences, with what could not be seen.
    pub summary: Vec<String>,
    /// The facts, schedules and overrides that would lose their effect. The keepers refuse the change unless its `shelve` names them.
    #[serde(default)]
    pub shelved: Vec<String>,
    /// The facts that hold some setpoint now, and would let it go. Only the readings show that, so the keepers do not refuse it.
    #[serde(default)]
    pub released: Vec<String>,
    /// What it would undo of the work of others, in plain sentences. Each is in `summary` too, and makes the effect large.
    #[serde(default)]
    pub undone: Vec<String>,
    /// Whether the effect is so large, or so much of it is not known, that a person should confirm it.
    pub is_large: bool,
}

/// On the setpoints of one output. Both programs are run on the same live readings.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Effect {
    pub output: String,
    /// The name of the output's value column, such as `kw`.
    pub unit: String,
    pub devices: usize,
    /// Setpoints whose value or source would change.
    pub moved: usize,
    /// Those that would move by more than a tenth, go to their fail-safe, begin or end.
    pub moved_far: usize,
    /// Those that would go from a rule to their fail-safe.
    pub to_failsafe: usize,
    /// Those that nothing sets now. What such a device does is not known, so they are in neither `up` nor `down`.
    #[serde(default)]
    pub added: usize,
    /// Those that the program would no longer set. They are in neither `up` nor `down`.
    pub dropped: usize,
    /// The sum of all rises, and that of all falls. Neither is negative.
    pub up: f64,
    pub down: f64,
    pub is_large: bool,
}
