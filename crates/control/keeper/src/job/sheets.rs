//! Lays the facts over the grid model, as `facts::apply` does, but makes again only the rows near those that have changed.
//!
//! A fact's rows are dealt into sections by their buckets, and each section is its own chunks of the sheet's text. So the planner
//! too finds a changed row without reading the others. The rows are in no useful order, and no plan depends on that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{CsvText, Diagnostic, Diagnostics, Grid, Program, Relation, Sheet, Source};
use rayon::prelude::*;

use crate::ledger::facts::{declared_facts, records, sheet_name, stacks_over};
use crate::ledger::{Buckets, Facts, bucket_hash};

/// A section has the buckets whose hashes differ only in these bits. Of a million rows that is a thousand.
const WITHIN_A_SECTION: u64 = u64::MAX >> 10;

/// By fact.
#[derive(Default)]
pub struct FactSheets(BTreeMap<String, FactSheet>);

struct FactSheet {
    /// What it was made from.
    program: Arc<Source>,
    model: Option<Arc<Sheet>>,
    buckets: Buckets,
    /// As [`WITHIN_A_SECTION`]. There is only one if this program's key is narrower than those of the puts.
    spread: u64,
    /// The grid model's rows and the text, by each section's first hash.
    model_rows: BTreeMap<u64, Vec<usize>>,
    texts: BTreeMap<u64, CsvText>,
    header: CsvText,
    sheet: Option<Arc<Sheet>>,
}

impl FactSheets {
    pub fn apply(&mut self, program: &Program, mut grid: Grid, facts: &Facts) -> Result<Grid, Diagnostics> {
        self.0.retain(|name, _| facts.buckets_of(name).is_some());
        for relation in declared_facts(program) {
            let Some(buckets) = facts.buckets_of(&relation.name) else { continue };
            let model = grid.sheets.get(&relation.name);
            let known = self.0.remove(&relation.name).filter(|known| {
                known.program == program.source
                    && known.model.as_ref().map(Arc::as_ptr) == model.map(Arc::as_ptr)
                    && known.buckets.columns == buckets.columns
            });
            let mut made = known.unwrap_or_else(|| FactSheet::new(program, relation, model, &buckets.columns));
            grid.sheets.insert(relation.name.clone(), made.follow(relation, buckets)?);
            self.0.insert(relation.name.clone(), made);
        }
        Ok(grid)
    }
}

impl FactSheet {
    fn new(program: &Program, relation: &Relation, model: Option<&Arc<Sheet>>, columns: &[String]) -> FactSheet {
        let is_in_the_key = |name: &String| relation.columns[..relation.key_len].iter().any(|it| it.name == *name);
        let spread = if columns.iter().all(is_in_the_key) { WITHIN_A_SECTION } else { u64::MAX };
        let mut model_rows = BTreeMap::<u64, Vec<usize>>::new();
        for (sheet, row) in model.iter().flat_map(|sheet| (0..sheet.row_count()).map(move |row| (sheet, row))) {
            let hash = bucket_hash(columns, |name| Some(sheet.cell(row, sheet.column(name)?)));
            model_rows.entry(hash.unwrap_or(0) & !spread).or_default().push(row);
        }
        let header = CsvText::new(&Sheet::lines(b',', records(relation, &[]).expect("no row lacks a cell")));
        let (program, model, buckets) = (program.source.clone(), model.cloned(), Buckets::default());
        FactSheet { program, model, buckets, spread, model_rows, texts: BTreeMap::new(), header, sheet: None }
    }

    fn follow(&mut self, relation: &Relation, buckets: &Buckets) -> Result<Arc<Sheet>, Diagnostics> {
        let mut sections = BTreeSet::from_iter(buckets.changed_since(&self.buckets).map(|hash| hash & !self.spread));
        self.buckets = buckets.clone();
        match &self.sheet {
            Some(sheet) if sections.is_empty() => return Ok(sheet.clone()),
            Some(_) => {}
            None => sections.extend(self.model_rows.keys()),
        }
        let text = |first: u64| {
            let own = self.model.as_deref().zip(self.model_rows.get(&first).cloned());
            let rows = stacks_over(relation, own, &buckets.within(first..=first | self.spread));
            Ok((first, CsvText::new(&Sheet::lines(b',', records(relation, &rows)?.into_iter().skip(1)))))
        };
        for made in sections.into_par_iter().map(text).collect::<Vec<Result<_, Diagnostic>>>() {
            self.texts.extend([made?]);
        }
        let whole = CsvText::concat([&self.header].into_iter().chain(self.texts.values()));
        Ok(self.sheet.insert(Arc::new(Sheet::of_text(sheet_name(relation), &whole)?)).clone())
    }
}
