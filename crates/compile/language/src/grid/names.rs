//! The names of files and columns as people write them, and the slips that would lose one in silence.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use rustc_hash::FxHashMap;

use super::spaces::has_spaces;
use super::{Grid, Sep2Row, Sheet};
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

/// Those of them whose cells are compared as they are written.
const OF_NAMES: &[&str] = &["substation", "kind", "link", "bus", "controller", "gateway"];

/// A shorter name, such as `bus`, is part of too many others for that to be a slip.
const SHORTEST_TELLING: usize = 6;
const OTHER_FORMATS: &[&str] = &["txt", "tsv", "xls", "xlsx", "ods", "numbers"];

/// In lower case, with an underscore between words: ` Rated kW` is `rated_kw`.
pub fn plain(name: &str) -> String {
    Vec::from_iter(name.split(is_gap).filter(|word| !word.is_empty())).join("_").to_lowercase()
}

/// Whether they differ only in letter case and in the gaps between words.
pub fn are_alike(one: &str, other: &str) -> bool {
    letters(one).eq(letters(other))
}

pub fn letters(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|&it| !is_gap(it)).flat_map(char::to_lowercase)
}

/// Whether a file has this name among its words, as a copy or a download has: `cap (1).csv`, or `Copy of cap.csv.csv`.
pub fn has_word(file: &str, name: &str) -> bool {
    let words = |text: &str| format!("_{}_", text.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "_"));
    words(file).contains(&words(name))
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
    /// Warns too of columns that are spelt alike, and of spaces around the optional ones' names of things.
    pub fn warn_of_misnamed_columns(&self, program: Option<&Program>, warnings: &mut Diagnostics) {
        for (table, sheet) in self.sheets.iter().filter(|(_, sheet)| sheet.column("id").is_some()) {
            let optional = if table == "controller" { OF_CONTROLLERS } else { OF_DEVICES };
            let optional = [optional, if Sep2Row::may_be_in(sheet) { &Sep2Row::COLUMNS } else { &[] }].concat();
            let declared = program.and_then(|it| Some(&it.relations[it.relation_named(table)?].columns));
            let declared = declared.into_iter().flatten().map(|column| column.name.as_str());
            let read = Vec::from_iter(optional.iter().copied().chain(declared).filter_map(|name| sheet.column(name)));
            let spare = || sheet.header().enumerate().filter(|(at, _)| !read.contains(at)).map(|(_, name)| name);
            let is_declared = |name| {
                program
                    .and_then(|it| it.relation_named(table).map(|id| &it.relations[id]))
                    .is_some_and(|it| it.columns.iter().any(|it| it.name == name))
            };
            for column in OF_NAMES
                .iter()
                .filter(|&&name| optional.contains(&name) && !is_declared(name))
                .filter_map(|name| sheet.column(name))
            {
                if let Some(row) = sheet.first_padded(column) {
                    warnings.add(|| has_spaces(sheet, row, column));
                }
            }
            for name in optional.iter().filter(|name| sheet.column(name).is_none()) {
                let longer = || spare().find(|spare| name.len() >= SHORTEST_TELLING && spare.contains(name));
                if let Some(column) = closest(name, spare()).or_else(longer).and_then(|slip| sheet.column(slip)) {
                    warnings.add(|| near_miss(sheet, column, name));
                }
            }
        }
        for sheet in self.sheets.values() {
            let mut seen = FxHashMap::default();
            for (column, name) in sheet.header().enumerate().filter(|(_, name)| !name.is_empty()) {
                if let Some(first) = seen.insert(letters(name).collect::<String>(), column) {
                    warnings.add(|| {
                        Diagnostic::warning(
                            "two columns differ only in spelling, so each is read only by its exact name",
                        )
                        .at(sheet.source(), sheet.column_span(column), "")
                        .at(sheet.source(), sheet.column_span(first), "")
                    });
                }
            }
        }
    }

    /// Names each file of its folder that may be a table in another format, unless it has a CSV file of that name.
    pub fn warnings_of_other_files(&self, folder: &Path) -> Diagnostics {
        let files = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let is_unread = |path: &PathBuf| {
            let [stem, extension] =
                [path.file_stem(), path.extension()].map(|it| it.unwrap_or_default().to_string_lossy());
            let name = of_file(&format!("{stem}.csv")).filter(|_| OTHER_FORMATS.contains(&&*extension.to_lowercase()));
            name.is_some_and(|name| !self.sheets.contains_key(name.trim_end_matches(".csv")))
        };
        let warning = |path: PathBuf| {
            Diagnostic::warning(format!("{} is not read", path.display()))
                .help("if it holds rows, save it as a .csv file")
        };
        Diagnostics(BTreeSet::from_iter(files.filter(is_unread)).into_iter().map(warning).collect())
    }
}

fn near_miss(sheet: &Sheet, column: usize, meant: &str) -> Diagnostic {
    let span = sheet.column_span(column);
    let title = format!("the column `{}` is not read", sheet.text()[span.range()].trim());
    Diagnostic::warning(title).at(sheet.source(), span, "").fix(format!("did you mean `{meant}`?"), span, meant)
}
