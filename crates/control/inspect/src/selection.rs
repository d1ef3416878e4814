//! Which rows were asked for: by their first cells, or by a row that they name.

use poletop_language::{Number, Relation, RelationId, Type};
use rustc_hash::FxHashMap;

use crate::Error;
use crate::api::Cell;
use crate::world::Prepared;

use crate::tables::column_names;

/// The first cells of the rows that are wanted. `None` matches anything.
pub struct Key(Vec<Option<Cell>>);

impl Key {
    pub fn parse(prepared: &Prepared, relation: &Relation, line: Option<&str>) -> Result<Key, Error> {
        let Some(line) = line.filter(|line| !line.is_empty()) else { return Ok(Key(Vec::new())) };
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(line.as_bytes());
        let cells = reader.records().next().and_then(Result::ok).unwrap_or_default();
        if cells.len() > relation.columns.len() {
            let columns = column_names(relation, None).join(", ");
            return Err(Error::Refused(format!("the key is longer than a row of {}({columns})", relation.name)));
        }
        let cell = |(text, column): (&str, &poletop_language::Column)| match column.ty {
            _ if text == "_" => Ok(None),
            Type::Number => match text.parse::<Number>() {
                Ok(number) => Ok(Some(number.into())),
                Err(why) => Err(Error::Refused(format!("`{text}` cannot be a `{}`: {why}", column.name))),
            },
            Type::Id(table) => match (row_of(prepared, table, text), text.split_once('=')) {
                (Ok(_), _) => Ok(Some(Cell::Text(text.to_owned()))),
                // As `put` takes it.
                (Err(error), Some((_, id))) => Err(Error::NotFound(format!("{error}; give the id alone: `{id}`"))),
                (Err(error), None) => Err(error),
            },
            Type::Text => Ok(Some(Cell::Text(text.to_owned()))),
        };
        cells.iter().zip(&relation.columns).map(cell).collect::<Result<_, _>>().map(Key)
    }

    pub fn matches(&self, row: &[Cell]) -> bool {
        self.0.iter().zip(row).all(|(wanted, cell)| wanted.as_ref().is_none_or(|wanted| wanted == cell))
    }
}

fn row_of(prepared: &Prepared, table: RelationId, id: &str) -> Result<usize, Error> {
    let ids = prepared.model().rows[table].iter().filter_map(|row| Some(&**row[0].as_text()?));
    prepared.model().row_of(table, id).ok_or_else(|| Error::unknown(&prepared.program().relations[table].name, id, ids))
}

/// By table and row: whether it is the row `TABLE:ID`, or names that through any chain of columns.
pub fn members(prepared: &Prepared, of: &str) -> Result<Vec<Vec<bool>>, Error> {
    let (program, model) = (prepared.program(), prepared.model());
    let (name, id) = of.split_once(':').ok_or(Error::Refused("write `of` as TABLE:ID, like feeder:f1".to_owned()))?;
    let types = || (0..program.relations.len()).filter(|&table| program.is_type(table));
    let table = types().find(|&table| program.relations[table].name == name);
    let table = table.ok_or_else(|| Error::unknown("table", name, types().map(|it| &*program.relations[it].name)))?;
    let mut reached = vec![(table, row_of(prepared, table, id)?)];

    let mut named_by: FxHashMap<_, Vec<_>> = FxHashMap::default();
    for table in types() {
        for (number, row) in model.rows[table].iter().enumerate() {
            for (column, value) in program.relations[table].columns.iter().zip(row).skip(1) {
                if let (Type::Id(other), Some(id)) = (column.ty, value.as_text())
                    && let Some(named) = model.row_of(other, id)
                {
                    named_by.entry((other, named)).or_default().push((table, number));
                }
            }
        }
    }
    let mut members: Vec<_> = model.rows.iter().map(|rows| vec![false; rows.len()]).collect();
    while let Some((table, row)) = reached.pop() {
        members[table][row] = true;
        reached.extend(named_by.remove(&(table, row)).unwrap_or_default());
    }
    Ok(members)
}
