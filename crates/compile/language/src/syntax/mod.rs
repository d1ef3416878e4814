//! From text to a syntax tree. Statements are parsed one by one, so a slip in one hides nothing in the others.

use std::ops::Range;
use std::sync::Arc;

use crate::files::File;
use crate::{Diagnostic, Diagnostics, Source, Span};

mod explain;
mod grammar;
mod token;
pub mod tree;

pub use token::unquote;
use token::{STOP, Spanned, Token};
use tree::{Statement, Tree};

const MAX_STATEMENTS: usize = 10_000;
const MAX_STATEMENT_TOKENS: usize = 4_000;
/// The parser recurses once for each open bracket.
const MAX_BRACKETS: usize = 48;

pub fn parse<'a>(source: &'a Arc<Source>, files: &[File], errors: &mut Diagnostics) -> Tree<'a> {
    let mut reader = Reader { source, errors, tree: Tree::default() };
    let mut statements = 0;
    for file in files {
        let tokens = token::tokens(&source.text, file.range.clone());
        let mut rest = &tokens[..];
        while !rest.is_empty() && !reader.errors.is_full() {
            if statements == MAX_STATEMENTS {
                let error = Diagnostic::error(format!("the program has more than {MAX_STATEMENTS} statements"));
                errors.push(error.at(source, rest[0].1, "").help("keep data in a table, not in rules"));
                return Tree::default();
            }
            rest = &rest[reader.statement(rest)..];
            statements += 1;
        }
    }
    reader.tree
}

/// The paths that one file names with `use`, however broken the rest of it is.
pub fn uses(text: &str, file: Range<usize>) -> Vec<(String, Span)> {
    let path = |pair: &[Spanned]| match *pair {
        [(Token::Word("use"), _), (Token::Text(literal), span)] => Some((unquote(literal), span)),
        _ => None,
    };
    token::tokens(text, file).windows(2).filter_map(path).collect()
}

/// The word after the first `program` that begins a statement.
pub fn heading(text: &str) -> Option<&str> {
    let tokens = token::tokens(text, 0..text.len());
    tokens.split(|(token, _)| *token == STOP).find_map(|statement| match *statement {
        [(Token::Word("program"), _), (Token::Word(name), _), ..] if name != "if" => Some(name),
        _ => None,
    })
}

struct Reader<'a, 'e> {
    source: &'a Arc<Source>,
    errors: &'e mut Diagnostics,
    tree: Tree<'a>,
}

impl<'a> Reader<'a, '_> {
    /// Reads the first statement, and returns how many tokens it took.
    fn statement(&mut self, tokens: &[Spanned<'a>]) -> usize {
        let length = tokens.iter().position(|(token, _)| *token == STOP).unwrap_or(tokens.len());
        let statement = &tokens[..length];
        if let Some(error) = self.too_large(statement) {
            return self.skip(tokens, error);
        }
        match grammar::statement(statement) {
            Ok(parsed) => {
                if length == tokens.len() {
                    self.errors.push(explain::missing_stop(self.source, statement));
                }
                self.keep(parsed);
                tokens.len().min(length + 1)
            }
            Err(failures) => {
                let at = failures[0]
                    .found()
                    .map_or(length, |_| statement.partition_point(|(_, span)| span.start < failures[0].span().start));
                match self.lacks_only_its_stop(tokens, at) {
                    Some(parsed) => {
                        self.errors.push(explain::missing_stop(self.source, &tokens[..at]));
                        self.keep(parsed);
                        at
                    }
                    None => self.skip(tokens, explain::unexpected(self.source, tokens, at, &failures[0])),
                }
            }
        }
    }

    fn keep(&mut self, statement: Statement<'a>) {
        match statement {
            Statement::Declaration(declaration) => self.tree.declarations.push(declaration),
            Statement::Rule(rule) => self.tree.rules.push(rule),
            Statement::Heading(heading) => self.tree.headings.push(heading),
            Statement::Use(path) => self.tree.uses.push(path),
            Statement::Time(time) => self.tree.times.push(time),
        }
    }

    /// The statement before `at`, if it is whole and the token at `at` looks like the start of another.
    fn lacks_only_its_stop(&self, tokens: &[Spanned<'a>], at: usize) -> Option<Statement<'a>> {
        let (Token::Word(word), next) = *tokens.get(at)? else { return None };
        let starts_statement = word != "if" && self.indent(next)? <= self.indent(tokens[0].1).unwrap_or(0);
        grammar::statement(&tokens[..at]).ok().filter(|_| starts_statement)
    }

    /// How far in a token is, if it is the first on its line.
    fn indent(&self, span: Span) -> Option<usize> {
        let before = self.source.text[..span.start].trim_end_matches([' ', '\t']);
        (before.is_empty() || before.ends_with('\n')).then_some(span.start - before.len())
    }

    /// Gives up on a statement. A stop with no space after it, as in `.5`, is part of the damage.
    fn skip(&mut self, tokens: &[Spanned<'a>], error: Diagnostic) -> usize {
        self.errors.push(error);
        let ends = |pair: &[Spanned]| pair[0].0 == STOP && pair[0].1.end < pair[1].1.start;
        let length = tokens.windows(2).position(ends).map_or(tokens.len(), |stop| stop + 1);
        // More than one statement may have been skipped, and any line of them may have been a head.
        let mut wanted = true;
        for pair in tokens[..length].windows(2) {
            wanted |= self.indent(pair[0].1).is_some();
            if wanted && pair[1].0 == Token::Symbol("(") {
                self.tree.damaged.insert(pair[0].0.text());
                wanted = false;
            }
        }
        length
    }

    fn too_large(&self, statement: &[Spanned]) -> Option<Diagnostic> {
        let mut depth = 0usize;
        let too_deep = statement.iter().find(|(token, _)| {
            match token {
                Token::Symbol("(") => depth += 1,
                Token::Symbol(")") => depth = depth.saturating_sub(1),
                _ => {}
            }
            depth > MAX_BRACKETS
        });
        let (title, span) = match too_deep {
            Some((_, span)) => (format!("brackets are nested more than {MAX_BRACKETS} deep"), *span),
            None if statement.len() > MAX_STATEMENT_TOKENS => {
                (format!("this statement has more than {MAX_STATEMENT_TOKENS} words and symbols"), statement[0].1)
            }
            None => return None,
        };
        Some(Diagnostic::error(title).at(self.source, span, "").help("split it up, with views or assignments"))
    }
}
