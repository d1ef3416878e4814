//! Runs a program in SQLite: each rule is a query, repeated until nothing changes.

use poletop_language::{
    Column, Kind, Model, Number, OwnBounds, Program, Readings, RelationId, Role, Row, Rule, Take, Type, Value,
};
use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Result};

use crate::sql::{Query, list, literal};

pub struct Database<'a> {
    connection: Connection,
    program: &'a Program,
}

impl<'a> Database<'a> {
    pub fn run(program: &'a Program, model: &Model, readings: &Readings) -> Result<Self> {
        let database = Database { connection: Connection::open_in_memory()?, program };
        database.add_functions()?;
        for relation in 0..program.relations.len() {
            database.load(relation, model, readings)?;
        }
        let query = |rule: usize, skeleton| Query::new(program, &program.rules[rule], skeleton);
        for stratum in &program.strata {
            let queries = |skeleton| stratum.rules.iter().map(|&rule| query(rule, skeleton)).collect::<Vec<_>>();
            let (whole, bare) = (queries(false), queries(true));
            if stratum.sweep {
                database.sweep(&stratum.relations, &whole)?;
            } else {
                database.repeat(whole.iter().map(|rule| rule.derive("rows", &whole)))?;
            }
            if program.relations[stratum.relations[0]].live {
                database.repeat(bare.iter().map(|rule| rule.derive("bones", &bare)))?;
                database.repeat(whole.iter().flat_map(|rule| rule.mark_faults(&whole)))?;
                database.repeat(bare.iter().map(|rule| rule.spread("marks")))?;
            }
        }
        let needs_no_reading = |rule: &Rule| {
            matches!(program.relations[rule.head].kind, Kind::Output { take: Some(_) })
                && !rule.reads().any(|atom| program.relations[atom.relation].live)
        };
        let failsafes = program.rules.iter().enumerate().filter(|(_, it)| it.failsafe || needs_no_reading(it));
        database.repeat(failsafes.map(|(rule, _)| query(rule, false).derive("failsafes", &[])))?;
        let latches = program.latches().into_keys();
        database.repeat(latches.map(|rule| query(rule, false).derive_unmarked(&query(rule, true))))?;
        database.mark_through_states()?;
        database.bound_by_own_rows()?;
        Ok(database)
    }

    fn mark_through_states(&self) -> Result<()> {
        let (program, relations) = (self.program, self.program.relations.iter().enumerate());
        let rules = program.rules.iter().filter(|rule| !rule.failsafe && program.relations[rule.head].live);
        let to_its_state = relations.clone().filter_map(|(commands, relation)| {
            let Role::Commands { state } = relation.role else { return None };
            let passes =
                matches!(program.relations[state].role, Role::State { .. }) && !program.relations[state].stands;
            let rows = format!("SELECT * FROM bones{state} WHERE c0 IN (SELECT c0 FROM blind{commands})");
            passes.then(|| format!("INSERT OR IGNORE INTO blind{state} {rows}"))
        });
        self.repeat(rules.map(|rule| Query::new(program, rule, true).spread("blind")).chain(to_its_state))?;
        let outputs = relations.filter(|(_, relation)| relation.has_setpoints());
        self.repeat(outputs.map(|(id, _)| format!("INSERT OR IGNORE INTO marks{id} SELECT * FROM blind{id}")))
    }

    /// Runs the views beneath those rules again, with each timed atom taken to hold, and then puts their rows back.
    fn bound_by_own_rows(&self) -> Result<()> {
        let (program, OwnBounds { rules, views, assumed }) = (self.program, self.program.own_bounds());
        let queries =
            |rules: &[usize]| Vec::from_iter(rules.iter().map(|&it| Query::new(program, &program.rules[it], false)));
        let replace = |view, table, from| {
            format!("DELETE FROM {table}{view}; INSERT INTO {table}{view} SELECT * FROM {from}{view};")
        };
        for view in views.union(&assumed) {
            self.connection.execute_batch(&(replace(view, "drafts", "rows") + &format!("DELETE FROM rows{view}")))?;
        }
        self.connection.execute_batch(&list(assumed.iter().map(|view| replace(view, "rows", "bones")), ""))?;
        for stratum in program.strata.iter().filter(|stratum| views.contains(&stratum.relations[0])) {
            let whole = queries(&stratum.rules);
            self.repeat(whole.iter().map(|rule| rule.derive("rows", &whole)))?;
        }
        self.repeat(queries(&rules).iter().map(|rule| rule.derive("failsafes", &[])))?;
        self.connection.execute_batch(&list(views.union(&assumed).map(|view| replace(view, "rows", "drafts")), ""))
    }

    /// Works out every total afresh from the last round's, until none changes. The reference orders the groups instead.
    fn sweep(&self, views: &[RelationId], rules: &[Query]) -> Result<()> {
        let contents = || views.iter().map(|&view| self.rows(view)).collect::<Result<Vec<_>>>();
        let replace =
            |it| format!("DELETE FROM rows{it}; INSERT INTO rows{it} SELECT * FROM drafts{it}; DELETE FROM drafts{it}");
        let round = list(rules.iter().map(|rule| rule.derive("drafts", rules)).chain(views.iter().map(replace)), ";");
        loop {
            let before = contents()?;
            self.connection.execute_batch(&round)?;
            if contents()? == before {
                return Ok(());
            }
        }
    }

    /// SQLite's integers have 64 bits, and products need 128.
    fn add_functions(&self) -> Result<()> {
        type Function = fn(&[i128]) -> Option<i128>;
        let functions: [(&str, i32, Function); 6] = [
            ("ranged", 1, |x| Some(x[0])),
            ("floored", 1, |x| Some(x[0].div_euclid(1_000_000) * 1_000_000)),
            ("remainder", 2, |x| Some((x[0].checked_rem(x[1])? + x[1]) % x[1])),
            // The one of two values that the third argument picks, if they are in order.
            ("ordered", 3, |x| (x[0] <= x[1]).then(|| x[x[2] as usize])),
            ("root", 1, |x| (x[0] * 1_000_000).checked_isqrt()),
            ("scaled", 3, |x| (x[0] * x[1]).checked_div(x[2])),
        ];
        functions.into_iter().try_for_each(|(name, arity, function)| {
            self.connection.create_scalar_function(name, arity, FunctionFlags::SQLITE_DETERMINISTIC, move |call| {
                let arguments: Option<Vec<_>> =
                    (0..call.len()).map(|at| call.get::<i64>(at).ok().map(i128::from)).collect();
                Ok(arguments.and_then(|x| function(&x)).filter(|x| x.abs() < 10i128.pow(18)).map(|x| x as i64))
            })
        })
    }

    fn load(&self, id: RelationId, model: &Model, readings: &Readings) -> Result<()> {
        let relation = &self.program.relations[id];
        let columns = list((0..relation.columns.len()).map(|column| format!("c{column}")), ", ");
        let create = |table| format!("CREATE TABLE {table}{id}({columns}, UNIQUE({columns}));");
        let mut sql = list(["rows", "bones", "marks", "blind", "failsafes", "latched", "drafts"].map(create), "");
        let mut insert = |table: &str, row: &[Value]| {
            sql += &format!("INSERT INTO {table}{id} VALUES ({});", list(row.iter().map(literal), ", "));
        };
        model.rows[id].iter().for_each(|row| insert("rows", row));
        if let (Kind::Input { .. }, Type::Id(table)) = (relation.kind, relation.columns[0].ty) {
            for device in model.rows[table].iter().map(|row| &row[0]) {
                let Value::Text(name) = device else { unreachable!("ids are text") };
                let row = |values: &[Number]| {
                    [vec![device.clone()], values.iter().map(|&it| Value::Number(it)).collect()].concat()
                };
                let bare = row(&vec![Number::ZERO; relation.columns.len() - 1]);
                insert("bones", &bare);
                let is_outside = |(column, value): (&Column, &Number)| {
                    column.range.is_some_and(|it| !(it.low..=it.high).contains(value))
                };
                let reading = readings.inputs.get(&relation.name).and_then(|devices| devices.get(name));
                match reading.filter(|values| !relation.columns[1..].iter().zip(*values).any(is_outside)) {
                    Some(values) => insert("rows", &row(values)),
                    None if !relation.marks_when_missing() => {}
                    None => ["marks", "blind"].into_iter().for_each(|table| insert(table, &bare)),
                }
            }
        }
        self.connection.execute_batch(&sql)
    }

    fn repeat(&self, statements: impl Iterator<Item = String>) -> Result<()> {
        let mut statements: Vec<_> = statements.map(|sql| self.connection.prepare(&sql)).collect::<Result<_>>()?;
        while statements.iter_mut().map(|statement| statement.execute([])).sum::<Result<usize>>()? > 0 {}
        Ok(())
    }

    pub fn rows(&self, relation: RelationId) -> Result<Vec<Row>> {
        self.select(&format!("SELECT * FROM rows{relation}"))
    }

    /// Each device, its value and its source.
    pub fn setpoints(&self, output: RelationId) -> Result<Vec<Row>> {
        let (take, agreed) = match self.program.relations[output].kind {
            Kind::Output { take: Some(Take::Min) } => ("min", "1"),
            Kind::Output { take: Some(Take::Max) } => ("max", "1"),
            _ => ("min", "count(*) = 1"),
        };
        let devices = self.program.relations[output].device_table().expect("an output has devices");
        self.select(&format!(
            "SELECT f.c0, coalesce(r.value, l.value, f.value), iif(coalesce(r.value, l.value) IS NULL, 'failsafe', 'rule')
             FROM (SELECT c0, {take}(c1) AS value FROM failsafes{output}
                   WHERE c0 IN (SELECT c0 FROM rows{devices}) GROUP BY c0) f
             LEFT JOIN (SELECT c0, {take}(c1) AS value FROM rows{output}
                        WHERE c0 NOT IN (SELECT c0 FROM marks{output}) GROUP BY c0 HAVING {agreed}) r USING (c0)
             LEFT JOIN (SELECT c0, {take}(c1) AS value FROM latched{output}
                        WHERE c0 IN (SELECT c0 FROM marks{output}) GROUP BY c0) l
                    ON l.c0 = f.c0 AND {take}(l.value, f.value) <> f.value"
        ))
    }

    /// The source of what a device is told, for an output that holds or for a state's commands.
    pub fn source(&self, output: RelationId, device: &str) -> Result<String> {
        let relation = &self.program.relations[output];
        let count = |table: &str, test: &str| {
            format!("(SELECT count(*) FROM {table}{output} WHERE c0 = '{device}' AND {test})")
        };
        let kind = |source: &str, test: &str| {
            let agreed = if relation.kind == (Kind::Output { take: None }) {
                format!("{} = 1", count("rows", test))
            } else {
                "1".into()
            };
            format!("WHEN {} THEN iif({agreed}, '{source}', 'failsafe')", count("rows", test))
        };
        let is_next = format!("c{}", relation.columns.len() - 1);
        let kinds =
            if relation.has_setpoints() { kind("rule", "1") } else { kind("next", &is_next) + &kind("rate", "1") };
        let sql = format!("SELECT CASE WHEN {} THEN 'failsafe' {kinds} ELSE 'hold' END", count("marks", "1"));
        self.connection.query_row(&sql, [], |row| row.get(0))
    }

    fn select(&self, sql: &str) -> Result<Vec<Row>> {
        let value = |cell: ValueRef| match cell {
            ValueRef::Integer(millionths) => Value::Number(millionths.try_into().unwrap()),
            text => Value::Text(text.as_str().unwrap().into()),
        };
        let mut statement = self.connection.prepare(sql)?;
        let width = statement.column_count();
        let rows = statement.query_map([], |row| (0..width).map(|column| row.get_ref(column).map(value)).collect())?;
        let mut rows: Vec<Row> = rows.collect::<Result<_>>()?;
        rows.sort();
        Ok(rows)
    }
}
