//! A gateway that may lack the newest plan sends its bare readings too. Its host has its circuit, and makes its shares for it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use poletop_part::{Computation, Node, Received, Sight};
use poletop_plan::{Leaf, Part, SharesName};
use poletop_protocol::{Frame, Remote, Trace};

use crate::outside::Outside;

/// Those of one plan, by place.
#[derive(Default)]
pub struct StandIns(BTreeMap<usize, StandIn>);

struct StandIn {
    /// Names it in traces.
    number: u64,
    computation: Computation,
    /// The last readings, and the shares that it made of them.
    last: Option<(Remote, Received)>,
}

/// The gateway's bare readings, if the frame has them and they are just those that this leaf takes.
pub fn readings_for<'a>(part: &Part, leaf: &Leaf, frame: &'a Arc<Frame>) -> Option<&'a Arc<Frame>> {
    let name = frame.others.first().map(|_| SharesName::of_readings(&part.program, &leaf.inputs, &leaf.outputs))?;
    frame.all().find(|it| it.shares == Some(name))
}

impl StandIns {
    /// What the gateway at this place would have sent, had it had the plan.
    pub fn shares(&mut self, part: &Part, place: usize, heard: &Received, out: &mut Outside) -> Option<Received> {
        let leaf = part.gateways.get(place.checked_sub(part.children.len())?)?;
        let readings = Received { frame: readings_for(part, leaf, &heard.frame)?.clone(), ..*heard };
        match self.0.entry(place) {
            Entry::Occupied(known) => known.into_mut().shares(readings, out),
            Entry::Vacant(new) => new.insert(StandIn::new(part, leaf, out)?).shares(readings, out),
        }
    }

    pub fn take_work(&mut self) -> u64 {
        self.0.values_mut().map(|it| it.computation.take_work()).sum()
    }
}

impl StandIn {
    fn new(part: &Part, leaf: &Leaf, out: &mut Outside) -> Option<StandIn> {
        let (computation, number) = (Computation::of_duty(&part.duty(leaf), out.memory)?, out.next_number());
        let Part { plan, revision, .. } = *part;
        out.trace(|| Trace::Started {
            part: number,
            program: Default::default(),
            plan,
            revision,
            inputs: Vec::new(),
            outputs: Vec::new(),
        });
        let takes = || vec![SharesName::of_readings(&part.program, &leaf.inputs, &leaf.outputs)];
        out.trace(|| Trace::Named { part: number, sends: vec![leaf.shares], takes: takes() });
        Some(StandIn { number, computation, last: None })
    }

    fn shares(&mut self, readings: Received, out: &mut Outside) -> Option<Received> {
        let source = readings.remote();
        if self.last.as_ref().is_none_or(|(last, _)| *last != source) {
            self.computation.see(Sight { frames: vec![Some(readings)], ..Sight::default() }, out.now);
            let frame = Frame { id: out.next_number(), ..self.computation.choose(out)? };
            out.trace(|| Trace::Chose { part: self.number, choice: frame.id, children: vec![source] });
            self.last = Some((source, Received { sender: out.me, boot: out.links.boot(), frame: Arc::new(frame) }));
        }
        self.last.as_ref().map(|(_, shares)| shares.clone())
    }
}
