//! Several files: which are there, and which names each can see.

use super::Checker;
use crate::syntax::tree::Name;
use crate::syntax::unquote;
use crate::{Diagnostic, RelationId, Span};

impl<'a> Checker<'a> {
    /// Reading a program from disk gathers its files. A text that was edited since may lack one, or have one over.
    pub(super) fn check_uses(&mut self) {
        let mut named = vec![false; self.files.len()];
        for &Name { text, span } in &self.tree.uses {
            let written = unquote(text);
            let path = self.files[self.file_of(span)].resolve(&written);
            match self.files.iter().position(|file| file.path == path) {
                _ if written.starts_with('/') || path.is_empty() => self.refuse(|c| {
                    c.error("`use` takes a path from this file's folder to another file", span, "")
                        .help("write it like `use \"grid.rules\".` or `use \"../shared/grid.rules\".`")
                }),
                Some(file) => named[file] = true,
                None => self.refuse(|c| {
                    c.error(format!("the file `{path}` is not part of this program"), span, "")
                        .help("`poletop deploy` reads it from disk and sends it with the rest")
                        .help(format!("in the console, add its text at the end, after the line `#file \"{path}\"`"))
                }),
            }
        }
        for file in (1..named.len()).filter(|&file| !named[file]) {
            self.refuse(|c| {
                let path = c.files[file].path;
                c.error(format!("no `use` names this copy of `{path}`"), c.files[file].heading, "")
                    .help("remove this line and the file's text after it, or name the file with `use`")
            });
        }
    }

    pub(super) fn file_of(&self, span: Span) -> usize {
        self.files.partition_point(|file| file.range.start <= span.start) - 1
    }

    /// The relation that a name means in the file where it stands.
    pub(super) fn lookup(&self, name: Name) -> Option<RelationId> {
        self.names.get(name.text).or_else(|| self.private.get(&(self.file_of(name.span), name.text))).copied()
    }

    /// Every name that the file of this span can use.
    pub(super) fn visible_names(&self, span: Span) -> impl Iterator<Item = &'a str> {
        let file = self.file_of(span);
        let private = self.private.keys().filter(move |(owner, _)| *owner == file).map(|(_, name)| *name);
        self.names.keys().copied().chain(private)
    }

    /// The error for a name that only another file can see, if that is what it is.
    pub(super) fn private_elsewhere(&self, name: Name) -> Option<Diagnostic> {
        let view = (0..self.files.len()).find_map(|file| self.private.get(&(file, name.text)))?;
        let error = self.error(format!("`{}` is private to another file", name.text), name.span, "");
        let help = format!("to share it, declare it: `view {}(...) at ...`", name.text);
        Some(self.with_origin(error, *view, "this view is not declared").help(help))
    }
}
