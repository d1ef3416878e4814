//! The lexer. It knows no keywords, so `count` or `input` can also name a column or a relation, and it never fails.

use std::ops::Range;

use logos::Logos;

use crate::Span;

#[derive(Logos, Clone, Copy, Debug, PartialEq, Eq)]
#[logos(skip r"[ \t\r\n\f\u{feff}]+")]
#[logos(skip(r"//[^\r\n]*", allow_greedy = true))]
pub enum Token<'a> {
    #[regex("[a-z][A-Za-z0-9_]*")]
    Word(&'a str),
    #[regex("[A-Z_][A-Za-z0-9_]*")]
    Variable(&'a str),
    #[regex(r"[0-9]+(\.[0-9]+)?")]
    Number(&'a str),
    /// With its quotes.
    #[regex(r#""([^"\\\n]|\\[^\n])*""#)]
    Text(&'a str),
    /// Anything else. The pairs that are not ours come from other languages, and get a hint of their own.
    #[regex(r"!=|<=|>=|==|=<|=>|<>|:-|:=|&&|\|\||/|\.\.")]
    Symbol(&'a str),
}

pub type Spanned<'a> = (Token<'a>, Span);

pub const STOP: Token = Token::Symbol(".");

/// The tokens of one file of a program's text.
pub fn tokens(text: &str, file: Range<usize>) -> Vec<Spanned<'_>> {
    let lexer = Token::lexer(&text[file.clone()]).spanned();
    let lexer = lexer.map(|(token, range)| (token, file.start + range.start..file.start + range.end));
    lexer.map(|(token, range)| (token.unwrap_or_else(|()| Token::Symbol(&text[range.clone()])), range.into())).collect()
}

impl<'a> Token<'a> {
    pub fn text(self) -> &'a str {
        let (Token::Word(text) | Token::Variable(text) | Token::Number(text) | Token::Text(text) | Token::Symbol(text)) =
            self;
        text
    }
}

/// What a text literal stands for. A backslash is special only before a quote or another backslash.
pub fn unquote(literal: &str) -> String {
    let mut characters = literal[1..literal.len() - 1].chars().peekable();
    std::iter::from_fn(|| match characters.next()? {
        '\\' => characters.next_if(|next| matches!(next, '"' | '\\')).or(Some('\\')),
        other => Some(other),
    })
    .collect()
}
