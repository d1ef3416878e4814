//! What the programs declare. A gateway's assignment names only the inputs that some rule reads, and operators can watch any.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use poletop_language::Role;
use poletop_operator::api::Programs;
use poletop_plan::ProgramName;
use poletop_plan::vocabulary::{POWER, VOLTAGE};

#[derive(Default, PartialEq)]
pub struct Declared {
    /// The longest `fresh` of each input, by its name. Shadows count too.
    inputs: HashMap<String, Duration>,
    /// Each column of the schedules of the programs in force.
    scheduled: BTreeSet<Scheduled>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Scheduled {
    program: String,
    table: String,
    schedule: String,
    column: String,
}

impl Declared {
    pub fn by(programs: Programs) -> Declared {
        let mut declared = Declared::default();
        for (name, texts) in programs.programs {
            let [in_force, shadow] = [texts.in_force, texts.shadow].map(|text| text?.checked().ok());
            for input in in_force.iter().chain(&shadow).flat_map(|it| &it.relations).filter(|it| it.kind.is_input()) {
                let longest = declared.inputs.entry(input.name.clone()).or_default();
                *longest = input.fresh.unwrap_or_default().max(*longest);
            }
            let Some(program) = in_force else { continue };
            for schedule in program.relations.iter().filter(|it| it.role == Role::Schedule) {
                let Some(table) = program.table_of(schedule) else { continue };
                declared.scheduled.extend(schedule.columns[schedule.key_len..].iter().map(|column| Scheduled {
                    program: name.clone(),
                    table: table.to_owned(),
                    schedule: schedule.name.clone(),
                    column: column.name.clone(),
                }));
            }
        }
        declared
    }

    /// `None` if nobody can ask for it. The history takes every device's power and voltage.
    pub fn fresh(&self, input: &str) -> Option<Duration> {
        self.inputs.get(input).copied().or([POWER, VOLTAGE].contains(&input).then_some(Duration::ZERO))
    }

    /// Whether the program, as it is in force, gives this schedule of this table a column by the output's name.
    pub fn schedules(&self, program: &ProgramName, output: &str, (table, schedule): (&str, &str)) -> bool {
        let wanted = [program.as_str(), table, schedule, output];
        self.scheduled.iter().any(|it| [&it.program, &it.table, &it.schedule, &it.column] == wanted)
    }
}
