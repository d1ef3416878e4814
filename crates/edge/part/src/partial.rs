//! Which cells are *partial*: they could depend on an optional reading of a gateway that has been given up, or on an optional state that its gateway
//! withholds. And in the same way, which could depend on a timer that has yet to hear of a dip, or on a state that has done without a site.

use poletop_engine::dependents;
use poletop_plan::{CellId, Field, Input, Lane};
use poletop_protocol::{Frame, Places};

use crate::{Received, Rules, View};

/// What is given up seldom changes, so this is kept from one pass to the next.
#[derive(Default)]
pub struct Partial {
    sources: Vec<CellId>,
    /// By cell. It is empty if there are no sources.
    cells: Vec<bool>,
}

impl Partial {
    /// For a pass up.
    pub fn follow_view(&mut self, rules: &Rules, view: &View) {
        self.follow(rules, below(rules, |_| view));
    }

    /// For a pass down, with a view for each lane.
    pub fn follow_answer<'a>(&mut self, rules: &Rules, view_of: impl Fn(Lane) -> &'a View, parent: Option<&Received>) {
        let mut sources = below(rules, view_of);
        add_fields(&rules.circuit.from_parent, |_| parent, &mut sources);
        self.follow(rules, sources);
    }

    /// For either pass: these cells of the part's own, and those that its neighbours' frames list in `places`.
    pub fn follow_places<'a>(
        &mut self,
        (places, mut sources): (fn(&Frame) -> &Places, Vec<CellId>),
        rules: &Rules,
        view_of: impl Fn(Lane) -> &'a View,
        parent: Option<&Received>,
    ) {
        let has = |heard: Option<&Received>, at| heard.is_some_and(|heard| places(&heard.frame).has(at));
        let is_below = |place: usize, lane, at| has(view_of(lane).frames[place].as_ref(), at);
        for (place, child) in rules.circuit.children.iter().enumerate() {
            let fields = child.up.iter().enumerate().filter(|&(at, field)| is_below(place, field.lane, at));
            sources.extend(fields.map(|(_, field)| field.cell));
        }
        let inputs = rules.inputs.iter().enumerate();
        sources.extend(inputs.filter(|&(at, input)| is_below(0, input.lane, at)).map(|(at, _)| at as CellId));
        let from_parent = rules.circuit.from_parent.iter().enumerate();
        sources.extend(from_parent.filter(|&(at, _)| has(parent, at)).map(|(_, field)| field.cell));
        self.follow(rules, sources);
    }

    fn follow(&mut self, rules: &Rules, sources: Vec<CellId>) {
        if sources != self.sources {
            self.cells = if sources.is_empty() { Vec::new() } else { dependents(&rules.circuit, &sources) };
            self.sources = sources;
        }
    }

    /// For [`Frame::partial`], in a frame that is about these cells.
    pub fn of_cells(&self, cells: impl Iterator<Item = CellId>) -> Places {
        if self.cells.is_empty() { Places::default() } else { cells.map(|cell| self.cells[cell as usize]).collect() }
    }
}

/// The partial cells that come from children, gateways and devices.
fn below<'a>(rules: &Rules, view_of: impl Fn(Lane) -> &'a View) -> Vec<CellId> {
    let mut sources = Vec::new();
    for (place, child) in rules.circuit.children.iter().enumerate() {
        add_fields(&child.up, |lane| view_of(lane).frames[place].as_ref(), &mut sources);
    }
    let is_lacked = |&(at, input): &(usize, &Input)| {
        view_of(input.lane).frames[0].as_ref().map_or(input.is_optional, |it| it.frame.partial.has(at))
    };
    sources.extend(rules.inputs.iter().enumerate().filter(is_lacked).map(|(at, _)| at as CellId));
    sources
}

/// All that a silent neighbour would have sent counts as partial.
fn add_fields<'a>(fields: &[Field], heard_in: impl Fn(Lane) -> Option<&'a Received>, sources: &mut Vec<CellId>) {
    let is_partial = |(at, field): &(usize, &Field)| heard_in(field.lane).is_none_or(|it| it.frame.partial.has(*at));
    sources.extend(fields.iter().enumerate().filter(is_partial).map(|(_, field)| field.cell));
}
