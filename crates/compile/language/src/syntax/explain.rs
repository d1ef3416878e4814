//! Syntax errors in an operator's words.

use std::sync::Arc;

use chumsky::error::RichPattern;

use super::grammar::Error;
use super::token::{STOP, Spanned, Token};
use crate::diagnostic::words::{closest, joined};
use crate::{Diagnostic, Source, Span};

const STATEMENT_KEYWORDS: [&str; 14] = [
    "table", "fact", "input", "output", "view", "failsafe", "state", "schedule", "alarm", "rate", "next", "use",
    "lease", "pace",
];

pub fn missing_stop(source: &Arc<Source>, statement: &[Spanned]) -> Diagnostic {
    let end = Span::point(statement.last().map_or(0, |(_, span)| span.end));
    Diagnostic::error("this statement lacks its full stop").at(source, end, "").fix("end it with `.`", end, ".")
}

/// `tokens[at]`, or the end of the file, is not what the grammar expected.
pub fn unexpected(source: &Arc<Source>, tokens: &[Spanned], at: usize, error: &Error) -> Diagnostic {
    let expected = expectations(error);
    let wanted = joined(expected.clone(), "or");
    let Some(&(found, span)) = tokens.get(at) else {
        let end = Span::point(tokens[at - 1].1.end);
        let error = Diagnostic::error("the program ends in the middle of a statement");
        return error.at(source, end, format!("expected {wanted}"));
    };
    if found.text().starts_with('"') && matches!(found, Token::Symbol(_)) {
        let error = Diagnostic::error("this text has no closing quote").at(source, span, "");
        return error.help("end it with `\"` on the same line");
    }
    let error = Diagnostic::error(format!("expected {wanted}, but found `{}`", found.text())).at(source, span, "");
    let expects = |what: &str| expected.iter().any(|one| one == what);
    let keywords = expected.iter().filter_map(|one| one.strip_prefix('`')?.strip_suffix('`'));
    if let Some(help) = about_time(tokens, at) {
        error.help(help)
    } else if let Some((message, replacement)) = borrowed_symbol(found.text()).filter(|_| at > 0) {
        error.fix(message, span, replacement)
    } else if let Some(help) = unsupported(found.text()) {
        error.help(help)
    } else if let Some(keyword) = closest(tokens[0].0.text(), STATEMENT_KEYWORDS).filter(|_| at <= 1) {
        error.fix(format!("did you mean `{keyword}`?"), tokens[0].1, keyword)
    } else if let Some(keyword) = closest(found.text(), keywords) {
        error.fix(format!("did you mean `{keyword}`?"), span, keyword)
    } else if found == STOP && tokens.get(at + 1).is_some_and(|(next, _)| matches!(next, Token::Number(_))) {
        error.fix("a number starts with a digit", span, "0.")
    } else if let Some(open) = open_bracket(&tokens[..at]).filter(|_| expects("`)`") && ends_atom(found)) {
        error.at(source, open, "this bracket is still open").fix("close it", after(tokens, at), ")")
    } else if expects("`:`") && matches!(found.text(), "number" | "text") {
        error.fix("a type comes after a colon", after(tokens, at), ":")
    } else if expects("`,`") && !matches!(found, Token::Symbol(_)) {
        error.fix("is a comma missing?", after(tokens, at), ",")
    } else if expects("a comparison") || matches!(found.text(), "<" | "<=" | ">" | ">=") {
        error.help("a condition compares exactly two values: write `A < B, B < C` for a range")
    } else if matches!(found, Token::Variable(_)) {
        error.help("relations start with a small letter, and variables with a capital")
    } else {
        error
    }
}

/// Help for a slip in or around `for 30 s`. The nearest spelling is no guide here: it would turn `500 ms` into `500 s`.
fn about_time(tokens: &[Spanned], at: usize) -> Option<&'static str> {
    let token = |offset| Some(tokens.get(at.checked_add_signed(offset)?)?.0);
    match [-2, -1, 0, 1].map(token) {
        [Some(Token::Word("for")), Some(Token::Number(_)), ..]
        | [_, Some(Token::Word("for")), Some(Token::Variable(_)), _] => {
            Some("a time is a fixed, whole number of seconds, written like `30 s`, `5 min` or `2 h`")
        }
        [Some(Token::Word("lease" | "pace" | "fresh")), Some(Token::Number(_)), ..] => {
            Some("a time is a number and its unit, written like `500 ms`, `30 s`, `5 min` or `1 h`")
        }
        [.., Some(Token::Word("for" | "after")), Some(Token::Number(_))] => {
            Some("for a delay, make a view, as in `low(C) if voltage(C, V), V < 0.99`, and test `low(C) for 30 s`")
        }
        _ => None,
    }
}

fn after(tokens: &[Spanned], at: usize) -> Span {
    Span::point(tokens[at.saturating_sub(1)].1.end)
}

fn ends_atom(token: Token) -> bool {
    matches!(token.text(), "." | "if" | "at" | "everywhere")
}

fn open_bracket(tokens: &[Spanned]) -> Option<Span> {
    let mut open = Vec::new();
    for (token, span) in tokens {
        match token {
            Token::Symbol("(") => open.push(*span),
            Token::Symbol(")") => drop(open.pop()),
            _ => {}
        }
    }
    open.pop()
}

/// Arithmetic can follow almost anything and would only be noise, so the grammar leaves it unlabelled.
fn expectations(error: &Error) -> Vec<String> {
    let described = error.expected().filter_map(|pattern| match pattern {
        RichPattern::Token(token) => Some(format!("`{}`", token.text())),
        RichPattern::Label(label) if !label.is_empty() => Some(label.to_string()),
        RichPattern::EndOfInput => Some("`.`".to_owned()),
        _ => None,
    });
    let mut described: Vec<_> = described.collect();
    described.sort();
    described.dedup();
    described
}

/// What other languages write, and what we write for it.
fn borrowed_symbol(found: &str) -> Option<(&'static str, &'static str)> {
    Some(match found {
        ":-" | "when" | "where" => ("a rule's body comes after `if`", "if"),
        "==" | ":=" | "is" => ("`=` both compares and assigns", "="),
        "<>" | "≠" => ("\"is not\" is written `!=`", "!="),
        "=<" | "≤" => ("\"at most\" is written `<=`", "<="),
        "=>" | "≥" => ("\"at least\" is written `>=`", ">="),
        "&&" | "&" | "and" => ("conditions are joined by commas", ","),
        "!" | "~" => ("a condition is negated with `not`", "not "),
        "\u{a0}" => ("this is a no-break space, as web pages and word processors make", " "),
        "−" | "–" => ("this is not the plain minus sign", "-"),
        _ => return None,
    })
}

fn unsupported(found: &str) -> Option<&'static str> {
    Some(match found {
        "||" | "|" | "or" | "else" => "for a choice, write one rule for each case",
        "'" | "“" | "”" => "text is written in plain double quotes, as in `\"f1\"`",
        "#" => "a comment starts with `//`",
        "%" => {
            "write a percentage as a fraction, like 1.05, and a remainder as `mod(A, B)`; a comment starts with `//`"
        }
        "^" => "there are no powers: write `X * X`, or `sqrt(X)`",
        _ => return None,
    })
}
