//! Text in columns.

use std::io::Write;

use poletop_operator::printable;

/// Each line's cells, padded to line up.
pub fn align(lines: impl IntoIterator<Item = Vec<String>>) -> Vec<String> {
    const IN_MEMORY: &str = "text is written to memory";
    let mut writer = tabwriter::TabWriter::new(Vec::new());
    for cells in lines {
        let cells: Vec<_> = cells.iter().map(|cell| printable(cell)).collect();
        writeln!(writer, "{}", cells.join("\t")).expect(IN_MEMORY);
    }
    let text = writer.into_inner().expect(IN_MEMORY);
    String::from_utf8_lossy(&text).lines().map(|line| line.trim_end().to_owned()).collect()
}

/// As many as fit in a sentence.
pub fn some_of(names: &[String]) -> String {
    const NAMED: usize = 8;
    match names.split_at_checked(NAMED) {
        Some((first, rest)) if !rest.is_empty() => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}
