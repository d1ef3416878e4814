//! The names of files and columns as people write them, and the slips that would lose one in silence.

use super::{Grid, Sheet};
use crate::diagnostic::words::closest;
use crate::{Diagnostic, Diagnostics, Program};

/// The columns that mean something though no program declares them, and that a file may lack.
const OF_CONTROLLERS: &[&str] = &["substation", "kind", "address", "link", "kbit_s", "cores", "memory_mb"];
const OF_DEVICES: &[&str] = &[
    "bus",
    "controller",
    "gateway",
    "sunspec",
    "modbus",
    "modbus_map",
    "nominal_v",
    "revert_s",
    "steady_ms",
    "write_gap_ms",
    "opendss",
];

/// In lower case, with an underscore between words: ` Rated kW` is `rated_kw`.
pub fn plain(name: &str) -> String {
    Vec::from_iter(name.split(is_gap).filter(|word| !word.is_empty())).join("_").to_lowercase()
}

/// Whether they differ only in letter case and in the gaps between words.
pub fn are_alike(one: &str, other: &str) -> bool {
    fn letters(name: &str) -> impl Iterator<Item = char> {
        name.chars().filter(|&it| !is_gap(it)).flat_map(char::to_lowercase)
    }
    letters(one).eq(letters(other))
}

fn is_gap(letter: char) -> bool {
    letter.is_whitespace() || matches!(letter, '_' | '-')
}

/// The table or fact that a file is for. `None` if it is no CSV file, or is one of the leavings of editors and archivers,
/// such as `._bus.csv` and `~$bus.csv`.
pub fn of_file(file: &str) -> Option<String> {
    let (stem, extension) = file.rsplit_once('.')?;
    let could_be_declared = stem.starts_with(|it: char| it.is_ascii_lowercase())
        && stem.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    let name = if could_be_declared { stem.to_owned() } else { plain(stem) };
    (extension.eq_ignore_ascii_case("csv") && !name.is_empty() && !name.starts_with(['.', '~'])).then_some(name)
}

impl Grid {
    /// Warns of each column that nothing reads, and whose name is nearly that of an optional one which the file lacks.
    pub fn warn_of_misnamed_columns(&self, program: Option<&Program>, warnings: &mut Diagnostics) {
        for (table, sheet) in self.sheets.iter().filter(|(_, sheet)| sheet.column("id").is_some()) {
            let optional = if table == "controller" { OF_CONTROLLERS } else { OF_DEVICES };
            let declared = program.and_then(|it| Some(&it.relations[it.relation_named(table)?].columns));
            let declared = declared.into_iter().flatten().map(|column| column.name.as_str());
            let read = Vec::from_iter(optional.iter().copied().chain(declared).filter_map(|name| sheet.column(name)));
            let spare = || sheet.header().enumerate().filter(|(at, _)| !read.contains(at)).map(|(_, name)| name);
            for name in optional.iter().filter(|name| sheet.column(name).is_none()) {
                if let Some(column) = closest(name, spare()).and_then(|slip| sheet.column(slip)) {
                    warnings.add(|| near_miss(sheet, column, name));
                }
            }
        }
    }
}

fn near_miss(sheet: &Sheet, column: usize, meant: &str) -> Diagnostic {
    let span = sheet.column_span(column);
    let title = format!("the column `{}` is not read", sheet.text()[span.range()].trim());
    Diagnostic::warning(title).at(sheet.source(), span, "").fix(format!("did you mean `{meant}`?"), span, meant)
}
