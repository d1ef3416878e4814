//! Any text is refused with a reason that can be shown, or becomes a program that keeps what `Program` promises.

#![no_main]

use poletop_language::{Aggregate, Diagnostics, Expr, HeadTerm, Program, Rule, Term, Type, Value};

libfuzzer_sys::fuzz_target!(|text: &str| {
    match poletop_language::check("fuzz.rules", text) {
        Ok(program) => {
            show(&program.warnings, text);
            check_strata(&program);
            program.rules.iter().for_each(|rule| check_rule(&program, rule));
        }
        Err(errors) => {
            assert!(errors.has_errors());
            show(&errors, text);
        }
    }
});

// Changing bytes nearly always breaks a name, and a rule with a broken name never reaches the later checks.
libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let mut random = fastrand::Rng::with_seed(seed.into());
    match str::from_utf8(&data[..size]).ok().and_then(|text| change_a_word(text, &mut random)) {
        Some(text) if text.len() <= max_size && random.u8(..4) > 0 => {
            data[..text.len()].copy_from_slice(text.as_bytes());
            text.len()
        }
        _ => libfuzzer_sys::fuzzer_mutate(data, size, max_size),
    }
});

/// Swaps a name for another of its kind, or wraps a variable in something that the grammar allows.
fn change_a_word(text: &str, random: &mut fastrand::Rng) -> Option<String> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_').filter(|word| !word.is_empty());
    let words: Vec<_> = words.collect();
    let is_value = |word: &str| !word.starts_with(|c: char| c.is_ascii_lowercase());
    let word = *random.choice(&words)?;
    let other = random.choice(words.iter().filter(|other| is_value(other) == is_value(word)).collect::<Vec<_>>())?;
    let forms: &[&str] = match is_value(word) {
        true => &["$", "$", "_", "\"$\"", "-@", "@ + $", "abs(@)", "min(@, $)", "min @", "sum @", "count", "@, $ = @"],
        false => &["$", "not @"],
    };
    let start = word.as_ptr().addr() - text.as_ptr().addr();
    let replacement = random.choice(forms)?.replace('@', word).replace('$', other);
    Some([&text[..start], &replacement, &text[start + word.len()..]].concat())
}

fn show(diagnostics: &Diagnostics, text: &str) {
    for diagnostic in &diagnostics.0 {
        let spans = diagnostic.labels.iter().map(|label| label.1).chain(diagnostic.fixes.iter().map(|fix| fix.span));
        spans.for_each(|span| assert!(text.get(span.range()).is_some(), "{span:?} is not in the text"));
    }
    std::hint::black_box((diagnostics.to_string(), diagnostics.reports()));
}

fn check_strata(program: &Program) {
    let mut ready: Vec<_> = program.relations.iter().map(|relation| !relation.kind.is_derived()).collect();
    for stratum in &program.strata {
        for rule in stratum.rules.iter().map(|rule| &program.rules[*rule]) {
            let may_recurse =
                |relation| stratum.recursive && (stratum.sweep || !rule.aggregates()) && stratum.relations.contains(relation);
            assert!(rule.negated.iter().all(|atom| ready[atom.relation]));
            assert!(rule.atoms.iter().all(|atom| ready[atom.relation] || may_recurse(&atom.relation)));
        }
        stratum.relations.iter().for_each(|relation| ready[*relation] = true);
    }
    assert!(ready.iter().all(|ready| *ready));
}

fn check_rule(program: &Program, rule: &Rule) {
    let mut bound = vec![false; rule.variables.len()];
    for (index, atom) in rule.reads().enumerate() {
        let relation = &program.relations[atom.relation];
        assert_eq!(atom.terms.len(), relation.columns.len());
        assert!(!relation.live || (!rule.failsafe && program.relations[rule.head].live));
        for (term, column) in atom.terms.iter().zip(&relation.columns) {
            if let Term::Variable(variable) = term {
                assert_eq!(rule.variables[*variable].ty, column.ty);
                bound[*variable] |= index < rule.atoms.len();
            }
        }
    }
    for assignment in &rule.assignments {
        assignment.value.each_variable(&mut |variable| assert!(bound[variable]));
        assert!(fits(rule, &assignment.value, rule.variables[assignment.variable].ty));
        assert!(!std::mem::replace(&mut bound[assignment.variable], true));
    }
    assert!(bound.iter().all(|bound| *bound));
    let head = &program.relations[rule.head];
    assert_eq!(rule.terms.len(), head.columns.len());
    for (term, column) in rule.terms.iter().zip(&head.columns) {
        assert!(match term {
            HeadTerm::Expr(expr) =>
                fits(rule, expr, column.ty) && (column.measured || !expr.is_measured(&rule.variables)),
            HeadTerm::Aggregate(Aggregate::Min | Aggregate::Max, of) => fits(rule, of, column.ty),
            HeadTerm::Aggregate(..) => column.ty == Type::Number,
        });
    }
}

fn fits(rule: &Rule, expr: &Expr, ty: Type) -> bool {
    match expr {
        Expr::Variable(variable) => rule.variables[*variable].ty == ty,
        Expr::Literal(value) => matches!(value, Value::Number(_)) == (ty == Type::Number),
        Expr::Unary(_, operand) => ty == Type::Number && fits(rule, operand, ty),
        Expr::Binary(_, left, right) => ty == Type::Number && fits(rule, left, ty) && fits(rule, right, ty),
    }
}
