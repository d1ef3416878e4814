//! Which cells are *partial*: they could depend on an optional reading of a gateway that has been given up. And in the same way,
//! which could depend on a ramp that has started afresh, or on a timer that has yet to hear of a dip.

use poletop_engine::dependents;
use poletop_plan::{Cell, CellId, Field, Lane, Part};
use poletop_protocol::{Frame, Places};

use crate::{Received, View};

/// What is given up seldom changes, so this is kept from one pass to the next.
#[derive(Default)]
pub struct Partial {
    sources: Vec<CellId>,
    /// By cell. It is empty if there are no sources.
    cells: Vec<bool>,
}

impl Partial {
    /// For a pass up.
    pub fn follow_view(&mut self, part: &Part, view: &View) {
        self.follow(part, below(part, |_| view), &[]);
    }

    /// For a pass down, with a view for each lane.
    pub fn follow_answer<'a>(&mut self, part: &Part, view_of: impl Fn(Lane) -> &'a View, parent: Option<&Received>) {
        let mut sources = below(part, view_of);
        add_fields(&part.circuit.from_parent, |_| parent, &mut sources);
        self.follow(part, sources, &[]);
    }

    /// For either pass: these cells of the part's own, and those that its neighbours' frames list in `places`. A rule that the
    /// `known` cells keep from giving any row depends on nothing.
    pub fn follow_places<'a>(
        &mut self,
        (places, mut sources): (fn(&Frame) -> &Places, Vec<CellId>),
        (part, known): (&Part, &[Cell]),
        view_of: impl Fn(Lane) -> &'a View,
        parent: Option<&Received>,
    ) {
        let has = |heard: Option<&Received>, at| heard.is_some_and(|heard| places(&heard.frame).has(at));
        let is_below = |place: usize, lane, at| has(view_of(lane).frames[place].as_ref(), at);
        for (place, child) in part.circuit.children.iter().enumerate() {
            let fields = child.up.iter().enumerate().filter(|&(at, field)| is_below(place, field.lane, at));
            sources.extend(fields.map(|(_, field)| field.cell));
        }
        for (place, gateway) in (part.children.len()..).zip(&part.gateways) {
            let inputs = gateway.inputs.iter().map(|&input| (input, &part.inputs[input as usize])).enumerate();
            let listed = inputs.filter(|&(at, (_, input))| is_below(place, input.lane, at));
            sources.extend(listed.map(|(_, (cell, _))| cell));
        }
        let from_parent = part.circuit.from_parent.iter().enumerate();
        sources.extend(from_parent.filter(|&(at, _)| has(parent, at)).map(|(_, field)| field.cell));
        self.follow(part, sources, known);
    }

    fn follow(&mut self, part: &Part, sources: Vec<CellId>, known: &[Cell]) {
        if sources != self.sources || !known.is_empty() {
            self.cells = if sources.is_empty() { Vec::new() } else { dependents(&part.circuit, &sources, known) };
            self.sources = sources;
        }
    }

    /// For [`Frame::partial`], in a frame of these fields.
    pub fn of_fields(&self, fields: &[Field]) -> Places {
        self.of_cells(fields.iter().map(|field| field.cell))
    }

    /// The same, in the answer to a child or a gateway.
    pub fn of_answer(&self, part: &Part, place: usize) -> Places {
        match place.checked_sub(part.children.len()).map(|gateway| &part.gateways[gateway].outputs) {
            Some(outputs) => self.of_cells(outputs.iter().map(|&output| part.circuit.setpoints[output as usize])),
            None => self.of_fields(&part.circuit.children[place].down),
        }
    }

    fn of_cells(&self, cells: impl Iterator<Item = CellId>) -> Places {
        if self.cells.is_empty() { Places::default() } else { cells.map(|cell| self.cells[cell as usize]).collect() }
    }
}

/// The partial cells that come from children and gateways.
fn below<'a>(part: &Part, view_of: impl Fn(Lane) -> &'a View) -> Vec<CellId> {
    let mut sources = Vec::new();
    for (place, child) in part.circuit.children.iter().enumerate() {
        add_fields(&child.up, |lane| view_of(lane).frames[place].as_ref(), &mut sources);
    }
    for (place, gateway) in (part.children.len()..).zip(&part.gateways) {
        let is_lacking = |at: usize| part.circuit.optional[at] && view_of(part.inputs[at].lane).frames[place].is_none();
        sources.extend(gateway.inputs.iter().filter(|&&input| is_lacking(input as usize)));
    }
    sources
}

/// All that a silent neighbour would have sent counts as partial.
fn add_fields<'a>(fields: &[Field], heard_in: impl Fn(Lane) -> Option<&'a Received>, sources: &mut Vec<CellId>) {
    let is_partial = |(at, field): &(usize, &Field)| heard_in(field.lane).is_none_or(|it| it.frame.partial.has(*at));
    sources.extend(fields.iter().enumerate().filter(is_partial).map(|(_, field)| field.cell));
}
