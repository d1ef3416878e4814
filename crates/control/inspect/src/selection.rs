//! Which rows were asked for: by their first cells, or by a row that they name.

use poletop_language::feeders::Feeders;
use poletop_language::{FEEDER, Number, Relation, RelationId, Type};
use rustc_hash::FxHashMap;

use crate::Error;
use crate::api::{BadKey, Cell};
use crate::census::{cell, rows_of};
use crate::world::World;

use crate::tables::column_names;

/// The rows that are wanted: those that begin as any of these keys does.
#[derive(Default)]
pub struct Keys {
    /// Those that begin with an id or a text, by that, so that hundreds of keys cost no more than one.
    by_first: FxHashMap<String, Vec<Key>>,
    others: Vec<Key>,
    pub bad: Vec<BadKey>,
}

impl Keys {
    /// Each line of CSV is a key.
    pub fn lines(text: Option<&str>) -> Vec<csv::StringRecord> {
        let text = text.unwrap_or_default().as_bytes();
        csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(text).records().flatten().collect()
    }

    /// No line at all asks for every row. One key that can match nothing is an error. Among several it is set apart, so that
    /// one retired inverter does not hide the rest.
    pub fn parse(world: &World, relation: &Relation, lines: &[csv::StringRecord]) -> Result<Keys, Error> {
        let mut keys = Keys { others: Vec::from_iter(lines.is_empty().then(|| Key(Vec::new()))), ..Keys::default() };
        for line in lines {
            match Key::parse(world, relation, line) {
                Ok(key) => keys.add(key),
                Err(error) if lines.len() == 1 => return Err(error),
                Err(error) => {
                    keys.bad.push(BadKey { key: line.iter().map(str::to_owned).collect(), why: error.to_string() })
                }
            }
        }
        Ok(keys)
    }

    fn add(&mut self, key: Key) {
        match key.0.first() {
            Some(Some(Cell::Text(first))) => self.by_first.entry(first.clone()).or_default().push(key),
            _ => self.others.push(key),
        }
    }

    pub fn matches(&self, row: &[Cell]) -> bool {
        self.could_match(&row.iter().cloned().map(Some).collect::<Vec<_>>())
    }

    /// For the start of a row, of which some cells are not known.
    pub fn could_match(&self, row: &[Option<Cell>]) -> bool {
        let fits = |key: &Key| key.0.iter().zip(row).all(|(a, b)| a.is_none() || b.is_none() || a == b);
        let named_fits = match row.first() {
            Some(Some(Cell::Text(first))) => self.by_first.get(first).is_some_and(|keys| keys.iter().any(fits)),
            _ => self.by_first.values().flatten().any(fits),
        };
        named_fits || self.others.iter().any(fits)
    }
}

/// The first cells of a row. `None` matches anything.
struct Key(Vec<Option<Cell>>);

impl Key {
    fn parse(world: &World, relation: &Relation, cells: &csv::StringRecord) -> Result<Key, Error> {
        if cells.len() > relation.columns.len() && *cells != ["_"][..] {
            let columns = column_names(relation, None).join(", ");
            return Err(Error::Refused(format!("the key is longer than a row of {}({columns})", relation.name)));
        }
        let cell = |(text, column): (&str, &poletop_language::Column)| match column.ty {
            _ if text == "_" => Ok(None),
            Type::Number => match text.parse::<Number>() {
                Ok(number) => Ok(Some(number.into())),
                Err(why) => Err(Error::Refused(format!("`{text}` cannot be a `{}`: {why}", column.name))),
            },
            Type::Id(table) => match (require_row(world, table, text), text.split_once('=')) {
                (Ok(_), _) => Ok(Some(Cell::Text(text.to_owned()))),
                // As `put` takes it.
                (Err(error), Some((_, id))) => Err(Error::NotFound(format!("{error}; give the id alone: `{id}`"))),
                (Err(error), None) => Err(error),
            },
            Type::Text => Ok(Some(Cell::Text(text.to_owned()))),
        };
        cells.iter().zip(&relation.columns).map(cell).collect::<Result<_, _>>().map(Key)
    }
}

/// The world may be only a piece of the grid.
fn require_row(world: &World, table: RelationId, id: &str) -> Result<(), Error> {
    let (relation, grid) = (&world.in_force.program().relations[table], world.whole_grid()?);
    let (name, column) = (&relation.name, &relation.columns[0].name);
    if world.in_force.model().row_of(table, id).is_some() || grid.find(name, column, id).is_some() {
        return Ok(());
    }
    Err(Error::unknown(name, id, rows_of(grid, name).filter_map(|(sheet, row)| cell(sheet, row, column))))
}

/// By table and row: whether it is the row `TABLE:ID`, or names that through any chain of columns. The topology overrules a `feeder` column.
pub fn members(world: &World, of: &str) -> Result<Vec<Vec<bool>>, Error> {
    let (program, model) = (world.in_force.program(), world.in_force.model());
    let (name, id) = of.split_once(':').ok_or(Error::Refused("write `of` as TABLE:ID, like feeder:f1".to_owned()))?;
    let types = || (0..program.relations.len()).filter(|&table| program.is_type(table));
    let table = types().find(|&table| program.relations[table].name == name);
    let table = table.ok_or_else(|| Error::unknown("table", name, types().map(|it| &*program.relations[it].name)))?;
    require_row(world, table, id)?;
    let mut reached = Vec::from_iter(model.row_of(table, id).map(|row| (table, row)));

    let (topology, mut named_by) = (world.topology()?, FxHashMap::<_, Vec<_>>::default());
    let (feeders, feeder_table) = (Feeders::new(program, &world.grid, topology), program.relation_named(FEEDER));
    let place = |table: Option<RelationId>, id: &str| table.zip(model.row_of(table?, id));
    for (id, on) in &topology.feeders {
        let member = place(program.relation_named(&topology.table), id);
        for feeder in on.iter().filter_map(|feeder| place(feeder_table, feeder)) {
            named_by.entry(feeder).or_default().extend(member);
        }
    }
    for table in types() {
        for (number, row) in model.rows[table].iter().enumerate() {
            let is_switched =
                row[0].as_text().is_some_and(|id| feeders.is_switched(&program.relations[table].name, id));
            for (column, value) in program.relations[table].columns.iter().zip(row).skip(1) {
                if let (Type::Id(other), Some(id)) = (column.ty, value.as_text())
                    && let Some(named) = model.row_of(other, id)
                    && !(is_switched && Some(other) == feeder_table)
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
