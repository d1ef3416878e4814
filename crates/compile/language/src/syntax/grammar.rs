//! The grammar of one statement, without its full stop.

use chumsky::input::MappedInput;
use chumsky::prelude::*;

use super::token::{Spanned, Token};
use super::tree::{
    Atom, Clause, Column, Condition, Declaration, Expr, Form, Heading, Lasting, Length, Name, Rule, Signed, Statement,
    TimeStatement, Verb,
};
use crate::{Binary, Compare, Kind, Role, Span, Take};

pub type Error<'t, 'a> = Rich<'t, Token<'a>, Span>;
type Tokens<'t, 'a> = MappedInput<'t, Token<'a>, Span, &'t [Spanned<'a>]>;

trait Grammar<'t, 'a: 't, T>: Parser<'t, Tokens<'t, 'a>, T, extra::Err<Error<'t, 'a>>> + Clone + 't {}
impl<'t, 'a: 't, T, P> Grammar<'t, 'a, T> for P where
    P: Parser<'t, Tokens<'t, 'a>, T, extra::Err<Error<'t, 'a>>> + Clone + 't
{
}

impl chumsky::span::Span for Span {
    type Context = ();
    type Offset = usize;

    fn new((): (), range: std::ops::Range<usize>) -> Span {
        range.into()
    }
    fn context(&self) {}
    fn start(&self) -> usize {
        self.start
    }
    fn end(&self) -> usize {
        self.end
    }
}

/// Parses all of `tokens`, or gives the error that came furthest.
pub fn statement<'t, 'a>(tokens: &'t [Spanned<'a>]) -> Result<Statement<'a>, Vec<Error<'t, 'a>>> {
    let end = Span::point(tokens.last().map_or(0, |(_, span)| span.end));
    let declaration = declaration().then_ignore(chumsky::primitive::end()).map(Statement::Declaration);
    let path = select! { Token::Text(text) = e => Name { text, span: e.span() } }.labelled("a file's name in quotes");
    let uses = select! { Token::Word("use") => () }.ignore_then(path).map(Statement::Use);
    let word = select! { Token::Word(text @ ("lease" | "pace")) = e => Name { text, span: e.span() } };
    let time = word.then(length()).map(|(word, length)| Statement::Time(TimeStatement { word, length }));
    choice((declaration, uses, time, heading().map(Statement::Heading), rule().map(Statement::Rule)))
        .parse(tokens.split_token_span(end))
        .into_result()
}

/// `program` is not reserved: in `program if hot(_)` it names a view.
fn heading<'t, 'a: 't>() -> impl Grammar<'t, 'a, Heading<'a>> {
    let name = select! { Token::Word(text) = e if text != "if" => Name { text, span: e.span() } };
    select! { Token::Word("program") => () }
        .ignore_then(name.labelled("a name that begins with a small letter"))
        .then(keyword("abstains").or_not())
        .map_with(|(name, abstains), e| Heading { name, abstains: abstains.is_some(), span: e.span() })
}

fn symbol<'t, 'a: 't>(text: &'static str) -> impl Grammar<'t, 'a, ()> {
    just(Token::Symbol(text)).ignored()
}

fn keyword<'t, 'a: 't>(text: &'static str) -> impl Grammar<'t, 'a, ()> {
    just(Token::Word(text)).ignored()
}

fn word<'t, 'a: 't>(what: &'static str) -> impl Grammar<'t, 'a, Name<'a>> {
    select! { Token::Word(text) = e => Name { text, span: e.span() } }.labelled(what)
}

/// Columns are named by whoever wrote the CSV file, so they may start with a capital.
fn column_name<'t, 'a: 't>() -> impl Grammar<'t, 'a, Name<'a>> {
    let capital = select! { Token::Variable(text) = e => Name { text, span: e.span() } };
    word("").or(capital).labelled("a column's name")
}

fn list<'t, 'a: 't, T: 't>(item: impl Grammar<'t, 'a, T>) -> impl Grammar<'t, 'a, Vec<T>> {
    item.separated_by(symbol(",")).collect()
}

fn bracketed<'t, 'a: 't, T: 't>(inner: impl Grammar<'t, 'a, T>) -> impl Grammar<'t, 'a, T> {
    inner.delimited_by(symbol("("), symbol(")"))
}

fn declaration<'t, 'a: 't>() -> impl Grammar<'t, 'a, Declaration<'a>> {
    let kind = select! {
        Token::Word("table") => (Kind::Table, Role::Plain),
        Token::Word("fact") => (Kind::Fact, Role::Plain),
        Token::Word("input") => (Kind::Input { optional: false }, Role::Plain),
        Token::Word("state") => (Kind::Input { optional: false }, Role::State { kept: false }),
        Token::Word("schedule") => (Kind::Input { optional: false }, Role::Schedule),
        Token::Word("output") => (Kind::Output { take: None }, Role::Plain),
        Token::Word("view") => (Kind::View, Role::Plain),
        Token::Word("alarm") => (Kind::View, Role::Alarm),
    };
    let columns = list(column()).boxed();
    let take = keyword("min").to(Take::Min).or(keyword("max").to(Take::Max));
    let clause = choice((
        keyword("at").ignore_then(column_name()).map(Clause::At),
        // Few declarations have it, so it is left out of what an error says was expected.
        select! { Token::Word("as") => () }.ignore_then(word("the name that the equipment has for it")).map(Clause::As),
        keyword("everywhere").to(Clause::Everywhere),
        keyword("optional").to(Clause::Optional),
        select! { Token::Word("fresh") => () }.ignore_then(length()).map(Clause::Fresh),
        keyword("hold").to(Clause::Hold),
        keyword("kept").to(Clause::Kept),
        keyword("stands").to(Clause::Stands),
        keyword("stop").ignore_then(signed().map(Some).or(keyword("none").to(None))).map(Clause::Stop),
        keyword("topology").to(Clause::Topology),
        keyword("take").ignore_then(take).map(Clause::Take),
    ));
    kind.labelled("a declaration")
        .then(word("a relation's name"))
        .then(bracketed(columns.clone().then(symbol(";").to_span().then(columns).or_not())))
        .then(clause.map_with(|clause, e| (clause, e.span())).repeated().collect())
        .map_with(|((((kind, role), name), (mut columns, values)), clauses), e| {
            let semicolon = values.as_ref().map(|(span, _)| (columns.len(), *span));
            columns.extend(values.into_iter().flat_map(|(_, values)| values));
            Declaration { kind, role, name, columns, semicolon, clauses, span: e.span() }
        })
}

fn signed<'t, 'a: 't>() -> impl Grammar<'t, 'a, Signed<'a>> {
    (symbol("-").or_not().then(select! { Token::Number(digits) => digits }))
        .map_with(|(sign, digits), e| Signed { negative: sign.is_some(), digits, span: e.span() })
        .labelled("a number")
}

fn column<'t, 'a: 't>() -> impl Grammar<'t, 'a, Column<'a>> {
    let range = (signed().then_ignore(symbol("..")).then(signed()))
        .map_with(|(low, high), e| (Name { text: "number", span: e.span() }, Some([low, high])));
    let ty = word("").map(|name| (name, None)).or(range).labelled("a type");
    // Few columns have a start, so it is left out of what an error says was expected.
    let start = select! { Token::Word("starts") => () }.ignore_then(signed());
    group((column_name(), symbol(":").ignore_then(ty).or_not(), start.or_not())).map(|(name, ty, start)| Column {
        name,
        ty: ty.map(|(name, _)| name),
        range: ty.and_then(|(_, range)| range),
        start,
    })
}

fn atom<'t, 'a: 't>(argument: impl Grammar<'t, 'a, Expr<'a>>) -> impl Grammar<'t, 'a, Atom<'a>> {
    word("a relation's name")
        .then(bracketed(list(argument)).or_not())
        .map_with(|(name, list), e| Atom { name, arguments: list.unwrap_or_default(), lasting: None, span: e.span() })
        .boxed()
}

/// A column of a head. `min(` and `max(` always begin functions, while `sum (A + B) / 2` is an aggregate.
fn head_term<'t, 'a: 't>(expr: impl Grammar<'t, 'a, Expr<'a>>) -> impl Grammar<'t, 'a, Expr<'a>> {
    let extreme = select! { Token::Word(name @ ("min" | "max")) => name }.then_ignore(symbol("(").not());
    let name = select! { Token::Word(name @ ("sum" | "avg")) => name }.or(extreme);
    let aggregate = name.then(expr.clone());
    let aggregate =
        aggregate.map_with(|(name, of), e| Expr { form: Form::Aggregate(name, Box::new(of)), span: e.span() });
    aggregate.or(expr).labelled("a value")
}

fn length<'t, 'a: 't>() -> impl Grammar<'t, 'a, Length<'a>> {
    let unit = |name, ms| keyword(name).to(ms);
    (select! { Token::Number(digits) => digits }.labelled("a length of time, such as `30 s`"))
        .then(choice((unit("ms", 1), unit("s", 1_000), unit("min", 60_000), unit("h", 3_600_000))))
        .map_with(|(digits, ms_per_unit), e| Length { digits, ms_per_unit, span: e.span() })
}

fn lasting<'t, 'a: 't>() -> impl Grammar<'t, 'a, Lasting<'a>> {
    let unit = choice((keyword("s").to(1), keyword("min").to(60), keyword("h").to(3600)));
    select! { Token::Word("for") => () }
        .ignore_then(select! { Token::Number(digits) => digits }.labelled("a length of time, such as `30 s`"))
        .then(unit)
        .then(select! { Token::Word("afresh") => () }.or_not().map(|word| word.is_some()))
        .map_with(|((digits, seconds_per_unit), is_afresh), e| Lasting {
            digits,
            seconds_per_unit,
            is_afresh,
            span: e.span(),
        })
}

fn rule<'t, 'a: 't>() -> impl Grammar<'t, 'a, Rule<'a>> {
    let expr = expression();
    let head = atom(head_term(expr.clone()));
    let atom = atom(expr.clone()).then(lasting().or_not()).map(|(atom, lasting)| Atom { lasting, ..atom });
    let compare = select! {
        Token::Symbol("=") => Compare::Eq,
        Token::Symbol("!=") => Compare::Ne,
        Token::Symbol("<") => Compare::Lt,
        Token::Symbol("<=") => Compare::Le,
        Token::Symbol(">") => Compare::Gt,
        Token::Symbol(">=") => Compare::Ge,
    };
    let condition = choice((
        keyword("not").ignore_then(atom.clone()).map(Condition::Not),
        group((expr.clone(), compare.labelled("a comparison"), expr)).map(|(a, op, b)| Condition::Compare(a, op, b)),
        atom.clone().map(Condition::Holds),
    ));
    let body = condition.labelled("a condition").separated_by(symbol(",")).at_least(1).collect();
    // These words are not reserved: in `next(A, B)` and `rate if hot(_)`, they name views.
    let prefix = select! {
        Token::Word("failsafe") => (true, None),
        Token::Word("rate") => (false, Some(Verb::Rate)),
        Token::Word("next") => (false, Some(Verb::Next)),
    };
    let starts_body = keyword("if").then(symbol("(").not());
    let prefixed = prefix.then_ignore(starts_body.not()).then(head.clone());
    prefixed
        .or(head.map(|head| ((false, None), head)))
        .labelled("a rule")
        .then(keyword("if").ignore_then(body).or_not())
        .map_with(|(((failsafe, verb), head), body), e| Rule {
            failsafe,
            verb,
            head,
            body: body.unwrap_or_default(),
            span: e.span(),
        })
}

fn expression<'t, 'a: 't>() -> impl Grammar<'t, 'a, Expr<'a>> {
    recursive(|expr| {
        let variable = select! { Token::Variable(name) = e => Expr { form: Form::Variable(name), span: e.span() } };
        let aggregate = select! { Token::Word(name @ ("sum" | "avg" | "min" | "max" | "count")) => name };
        let form = choice((
            select! { Token::Number(text) => Form::Number(text), Token::Text(text) => Form::Text(text) },
            aggregate.then(variable).map(|(name, of)| Form::Aggregate(name, Box::new(of))),
            word("").then(bracketed(list(expr.clone())).or_not()).map(|(name, arguments)| match arguments {
                Some(arguments) => Form::Call(name, arguments),
                None => Form::Word(name.text),
            }),
        ));
        let group = bracketed(expr).map_with(|inner: Expr, e| Expr { span: e.span(), ..inner });
        let operand = choice((variable, form.map_with(|form, e| Expr { form, span: e.span() }), group));
        let signed = symbol("-").to_span().repeated().foldr(operand, |sign: Span, operand: Expr| Expr {
            span: sign.to(operand.span),
            form: Form::Negate(Box::new(operand)),
        });
        let times = select! { Token::Symbol("*") => Binary::Multiply, Token::Symbol("/") => Binary::Divide };
        let plus = select! { Token::Symbol("+") => Binary::Add, Token::Symbol("-") => Binary::Subtract };
        left_to_right(left_to_right(signed.labelled("a value"), times), plus)
    })
}

fn left_to_right<'t, 'a: 't>(
    operand: impl Grammar<'t, 'a, Expr<'a>>,
    operator: impl Grammar<'t, 'a, Binary>,
) -> impl Grammar<'t, 'a, Expr<'a>> {
    let operand = operand.boxed();
    operand.clone().foldl(operator.then(operand).repeated(), |left, (op, right)| Expr {
        span: left.span.to(right.span),
        form: Form::Binary(op, Box::new([left, right])),
    })
}
