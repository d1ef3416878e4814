//! Programs that run side by side. Each is checked by itself, and they must then agree on all that they share.
//!
//! They share by name: tables, facts, schedules, inputs and outputs. Views and states are each program's own.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Deref;
use std::sync::LazyLock;

use poletop_plan::vocabulary::{LIMIT, LIMIT_KW, POWER};

use crate::{Column, Diagnostic, Diagnostics, Grid, Home, Kind, Program, ProgramName, Relation, Role, Span, Type};

/// More could not be told apart in a report, and each costs every gateway that it claims.
const MOST_PROGRAMS: usize = 16;

/// Declares what an IEEE 2030.5 server saves. No program need declare these facts, so they outlast any deploy and cost no compile.
pub static BUILT_IN: LazyLock<Program> = LazyLock::new(|| {
    let text = "program poletop.
fact sep2_server(; term: number, disk: text, boot: text) everywhere.
fact sep2_registered(lfdi: text; unix_s: number, category: number) everywhere.
fact sep2_nmi(lfdi: text; nmi: text) everywhere.";
    crate::check("poletop", text).expect("it is sound")
});

/// In order of name, with `main` first.
#[derive(Clone, Debug, Default)]
pub struct Programs {
    all: Vec<Program>,
    /// About how they meet. Each program has its own besides.
    pub warnings: Diagnostics,
    /// Why they are refused together if they are new. Those that are in force already go on running.
    pub hazards: Diagnostics,
}

/// One program's declaration of something.
#[derive(Clone, Copy)]
pub struct Declared<'a> {
    pub program: &'a Program,
    pub relation: &'a Relation,
}

impl Programs {
    /// Of two that disagree, the later in the list is blamed, so give the one that is being deployed last.
    pub fn link(mut all: Vec<Program>) -> Result<Programs, Diagnostics> {
        let (mut errors, mut hazards) = (Diagnostics::default(), Diagnostics::default());
        if all.len() > MOST_PROGRAMS {
            return Err(Diagnostic::error(format!("at most {MOST_PROGRAMS} programs can run together")).into());
        }
        for (place, later) in all.iter().enumerate() {
            match all[..place].iter().find(|earlier| earlier.name == later.name) {
                Some(earlier) => errors.add(|| namesakes(later, earlier)),
                None => all[..place].iter().for_each(|earlier| compare(later, earlier, &mut errors)),
            }
            compare(later, &BUILT_IN, &mut hazards);
            hazards.0.extend(all[..place].iter().filter_map(|earlier| unlike_topologies(later, earlier)));
        }
        all.sort_by(|one, other| one.name.cmp(&other.name));
        let warnings = Diagnostics(all.iter().filter_map(|program| reading_back(program, &all)).collect());
        errors.or_accept(Programs { all, warnings, hazards })
    }

    /// For programs that are not in force yet.
    pub fn refusing_hazards(self) -> Result<Programs, Diagnostics> {
        self.hazards.clone().or_accept(self)
    }

    pub fn named(&self, name: &ProgramName) -> Option<&Program> {
        self.all.iter().find(|program| program.name == *name)
    }

    /// Each table, fact, schedule, input, state and output once, in order of name, with the first program that declares it.
    pub fn declared(&self) -> impl Iterator<Item = Declared<'_>> {
        let mut first = BTreeMap::new();
        for declared in self.all.iter().flat_map(shared) {
            if let Entry::Vacant(entry) = first.entry(&declared.relation.name) {
                entry.insert(declared);
            }
        }
        first.into_values()
    }

    /// Each program's declaration of the table, fact, schedule, input, state or output of this name.
    pub fn declarations_of<'a>(&'a self, name: &str) -> impl Iterator<Item = Declared<'a>> {
        self.all.iter().filter_map(move |program| shared(program).find(|it| it.relation.name == name))
    }

    /// The grid without the facts that only other programs declare.
    pub fn grid_of(&self, program: &Program, grid: &Grid) -> Grid {
        let (mut grid, others) = (grid.clone(), self.all.iter().filter(|other| other.name != program.name));
        for fact in others.flat_map(|other| &other.relations).filter(|it| it.kind == Kind::Fact) {
            if program.relation_named(&fact.name).is_none() {
                grid.sheets.remove(&fact.name);
            }
        }
        grid
    }

    pub fn into_vec(self) -> Vec<Program> {
        self.all
    }
}

impl Deref for Programs {
    type Target = [Program];

    fn deref(&self) -> &[Program] {
        &self.all
    }
}

impl From<Program> for Programs {
    fn from(program: Program) -> Programs {
        Programs { all: vec![program], ..Programs::default() }
    }
}

fn shared(program: &Program) -> impl Iterator<Item = Declared<'_>> {
    let is_shared = |it: &&Relation| it.kind != Kind::View && !matches!(it.role, Role::Commands { .. });
    program.relations.iter().filter(is_shared).map(move |relation| Declared { program, relation })
}

fn namesakes(later: &Program, earlier: &Program) -> Diagnostic {
    Diagnostic::error(format!("two programs are called `{}`", later.name))
        .at(&later.source, later.heading, "this one")
        .at(&earlier.source, earlier.heading, "and this one")
        .help("begin each with a line of its own, such as `program voltage.`")
}

fn compare(later: &Program, earlier: &Program, errors: &mut Diagnostics) {
    let theirs = BTreeMap::from_iter(shared(earlier).map(|it| (&it.relation.name, it)));
    for here in shared(later) {
        let Some(&there) = theirs.get(&here.relation.name) else { continue };
        if let Some((problem, help)) = here.disagreement(there) {
            let title = format!("`{}` and `{}` {problem}", later.name, earlier.name);
            errors.add(|| there.label(here.label(Diagnostic::error(title))).help(help));
        }
    }
    if let (Some(here), Some(there)) = (later.topology, earlier.topology)
        && later.relations[here].name != earlier.relations[there].name
    {
        let [here, there] = [(later, here), (earlier, there)]
            .map(|(program, view)| Declared { program, relation: &program.relations[view] });
        let title = format!("`{}` and `{}` have different views marked `topology`", later.name, earlier.name);
        let help = "declare it once, in a file that both name with `use`";
        errors.add(|| there.label(here.label(Diagnostic::error(title))).help(help));
    }
}

/// The title does not depend on which is blamed, so that a hazard that was there before can be told from a new one.
fn unlike_topologies(later: &Program, earlier: &Program) -> Option<Diagnostic> {
    let [here, there] =
        [later, earlier].map(|program| Some(Declared { program, relation: &program.relations[program.topology?] }));
    let (here, there, mut names) = (here?, there?, [&later.name, &earlier.name]);
    names.sort();
    (later.meaning_of_the_topology() != earlier.meaning_of_the_topology()).then(|| {
        let title = format!("`{}` and `{}` have different rules for the `topology`", names[0], names[1]);
        let help = "overrides can follow only one: declare it once, in a file that both name with `use`, and deploy them together";
        there.label(here.label(Diagnostic::error(title))).help(help)
    })
}

impl<'a> Declared<'a> {
    fn label(self, diagnostic: Diagnostic) -> Diagnostic {
        match self.relation.span {
            span if span == Span::default() => diagnostic,
            span => diagnostic.at(&self.program.source, span, format!("as `{}` declares it", self.program.name)),
        }
    }

    /// What is wrong with the two together, and how to mend it.
    pub fn disagreement(self, other: Declared) -> Option<(String, &'static str)> {
        let (here, there, name) = (self.relation, other.relation, &self.relation.name);
        let (problem, help) = match here.kind {
            _ if here.noun() != there.noun() => ("mean different things by", "give one of them another name"),
            _ if here.known_name() != there.known_name() => {
                ("disagree about the `as` of", "write the same `as` in both, or give one of them another name")
            }
            Kind::Fact => return self.unless_alike(other),
            Kind::Input { .. } if here.role == Role::Schedule => return self.unless_alike(other),
            // One that is only built in has no columns to disagree about.
            Kind::Table if [here.span, there.span].contains(&Span::default()) => return None,
            Kind::Table if self.key() != other.key() || self.home() != other.home() => {
                ("disagree about the key or the `at` of", "a table's rows live in one place, whoever reads them")
            }
            Kind::Table | Kind::View => return None,
            _ if self.program.table_of(here) != other.program.table_of(there) => {
                ("disagree about the devices of", "give one of them another name, with `as`")
            }
            Kind::Input { .. } => return None,
            Kind::Output { .. } if here.role == Role::Hold || there.role == Role::Hold => {
                ("both set", "an output that is declared `hold` has one program, since commands cannot be merged")
            }
            Kind::Output { take } if take.is_none() || here.kind != there.kind => (
                "need the same `take` for",
                "declare it with `take min` in both, or with `take max`: that says whose value the device gets",
            ),
            Kind::Output { .. } if name != LIMIT && here.stop != there.stop => {
                ("disagree about the `stop` of", "write the same `stop` in both")
            }
            Kind::Output { .. } => return None,
        };
        Some((format!("{problem} `{name}`"), help))
    }

    /// For what operators give rows to.
    fn unless_alike(self, other: Declared) -> Option<(String, &'static str)> {
        let is_alike = self.columns() == other.columns() && (self.key(), self.home()) == (other.key(), other.home());
        (!is_alike).then(|| {
            let problem = format!("declare the {} `{}` differently", self.relation.noun(), self.relation.name);
            (problem, "its rows are shared, so declare it alike in both, or give one of them another name")
        })
    }

    fn columns(self) -> Vec<(&'a str, &'a str, Option<crate::Bounds>)> {
        let type_of = |column: &Column| match column.ty {
            Type::Number => "number",
            Type::Text => "text",
            Type::Id(table) => self.program.relations[table].name.as_str(),
        };
        self.relation.columns.iter().map(|column| (column.name.as_str(), type_of(column), column.range)).collect()
    }

    fn key(self) -> Vec<&'a str> {
        self.relation.columns[..self.relation.key_len].iter().map(|column| column.name.as_str()).collect()
    }

    fn home(self) -> Option<&'a str> {
        if let Home::At(column) = self.relation.home { Some(&self.relation.columns[column].name) } else { None }
    }
}

/// The equipment reports the limit in force, whoever has set it.
fn reading_back(program: &Program, all: &[Program]) -> Option<Diagnostic> {
    program.output(LIMIT)?;
    let (other, theirs) =
        all.iter().filter(|it| it.name != program.name).find_map(|it| Some((it, it.output(LIMIT)?)))?;
    let (input, _) = program.inputs_known_as(POWER).next()?;
    let column = input.columns.iter().position(|column| column.name == LIMIT_KW)?;
    let reads_it = |rule: &crate::Rule, atom: &crate::Atom| {
        let is_named = |&variable: &usize| !rule.variables[variable].name.starts_with('_');
        program.relations[atom.relation].name == input.name
            && matches!(&atom.terms[column], crate::Term::Variable(variable) if is_named(variable))
    };
    let atom = program.rules.iter().find_map(|rule| rule.atoms.iter().find(|atom| reads_it(rule, atom)))?;
    let warning = Diagnostic::warning(format!("`{}` reads back `{LIMIT}`, which `{}` sets too", program.name, other.name))
        .at(&program.source, atom.span, format!("`{LIMIT_KW}` is the limit in force, whichever program has set it"))
        .at(&other.source, theirs.span, format!("as `{}` declares it", other.name))
        .help("a rule that steps from that starts from the other's value while it binds; a `state` remembers the program's own");
    Some(warning)
}
