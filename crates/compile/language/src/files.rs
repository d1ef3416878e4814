//! A program of several files, carried as one text.
//!
//! Reading a program appends each file that it names with `use`, after a line such as `#file "grid.rules"`. Keepers,
//! records and the console then store and show that one text, so a program can never lose a file or mix two versions.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{Diagnostic, Diagnostics, MAX_PROGRAM_BYTES, Source, Span, syntax};

/// No statement can hold this, since `#` is no symbol of the language and text ends with its line.
const HEADING: &str = "\n#file \"";
const MAX_FILES: usize = 256;

/// One file within a program's text.
pub(crate) struct File<'a> {
    /// From the first file's folder. The first file's own is empty.
    pub path: &'a str,
    pub heading: Span,
    pub range: Range<usize>,
}

impl File<'_> {
    /// The path, from the first file's folder, that a `use` in this file means.
    pub fn resolve(&self, used: &str) -> String {
        let mut parts: Vec<&str> = self.path.split('/').collect();
        parts.pop();
        for part in used.split('/') {
            match part {
                "" | "." => {}
                ".." if parts.last().is_some_and(|last| *last != "..") => drop(parts.pop()),
                _ => parts.push(part),
            }
        }
        parts.join("/")
    }
}

impl Source {
    /// Reads a program, and every file that it names with `use`, into one text.
    pub fn read_program(path: &Path) -> Result<Source, Diagnostics> {
        let mut source = Source::read(path, MAX_PROGRAM_BYTES)?;
        let mut seen: Vec<(PathBuf, String)> = vec![(identity(path), "the first file".to_owned())];
        while let Some((used, span)) = source.first_absent_file() {
            let place = path.with_file_name(&used);
            let text = match seen.iter().find(|(file, _)| *file == identity(&place)) {
                Some((_, first)) => Ok(format!("// This is {first} again.\n")),
                None => Source::read(&place, MAX_PROGRAM_BYTES).map(|file| file.text),
            };
            let text = match text.map(|text| format!("{HEADING}{used}\"\n{text}")) {
                Ok(text) if seen.len() < MAX_FILES && source.text.len() + text.len() <= MAX_PROGRAM_BYTES => text,
                Ok(_) => {
                    let title =
                        format!("a program has at most {MAX_FILES} files, and {MAX_PROGRAM_BYTES} bytes in all");
                    return Err(Diagnostic::error(title).at(&Arc::new(source), span, "one too many").into());
                }
                Err(mut errors) => {
                    let error = errors.0.remove(0).at(&Arc::new(source), span, "named here");
                    return Err(error.help("the path starts from the folder of the file that says `use`").into());
                }
            };
            source.text += &text;
            seen.push((identity(&place), used));
        }
        Ok(source)
    }

    fn first_absent_file(&self) -> Option<(String, Span)> {
        let files = self.files();
        let named = |file: &File| -> Vec<_> {
            let uses = syntax::uses(&self.text, file.range.clone()).into_iter();
            uses.filter(|(used, _)| !used.starts_with('/')).map(|(used, span)| (file.resolve(&used), span)).collect()
        };
        files.iter().flat_map(named).find(|(used, _)| files.iter().all(|file| file.path != used))
    }

    /// At least one, in the order of the text.
    pub(crate) fn files(&self) -> Vec<File<'_>> {
        let text = &self.text;
        let mut files = vec![File { path: "", heading: Span::default(), range: 0..text.len() }];
        for (at, _) in text.match_indices(HEADING) {
            let line_end = text[at + 1..].find('\n').map_or(text.len(), |length| at + 1 + length);
            let Some(path) = text[at + HEADING.len()..line_end].trim_end().strip_suffix('"') else { continue };
            let before = files.len() - 1;
            files[before].range.end = at + 1;
            let range = text.len().min(line_end + 1)..text.len();
            files.push(File { path, heading: (at + 1..line_end).into(), range });
        }
        files
    }

    /// The name of the file that holds a byte offset, and the offset at which that file starts.
    pub fn file_at(&self, offset: usize) -> (String, usize) {
        match self.files().into_iter().skip(1).rfind(|file| file.range.start <= offset) {
            Some(file) => (Path::new(&self.name).with_file_name(file.path).display().to_string(), file.range.start),
            None => (self.name.clone(), 0),
        }
    }
}

/// The same for every path to one file.
fn identity(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.to_owned())
}
