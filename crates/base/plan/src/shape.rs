//! A gateway's circuit without its constants.
//!
//! For example, under `curtail.rules` all buses with four inverters have one shape, and differ only in their ratings. A shape is
//! kept encoded, so that a keeper or a controller can hash it and pass it on, and only the gateway opens it.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Circuit, Memory, Word};

/// The default is that of a duty from a release in which gateways ran no rules. It gives no circuit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
pub struct Shape(Arc<[u8]>);

impl Shape {
    /// With the constants that have been taken out.
    pub fn of(mut circuit: Circuit) -> (Shape, Vec<Word>) {
        let constants = constants(&mut circuit).map(std::mem::take).collect();
        (Shape(postcard::to_stdvec(&circuit).expect("a circuit always encodes").into()), constants)
    }

    /// The same, of a gateway that also has a circuit for its fail-safes.
    pub fn of_both(circuit: Circuit, failsafes: Circuit) -> (Shape, Vec<Word>) {
        let [(first, constants), (second, more)] = [circuit, failsafes].map(Shape::of);
        (Shape([&*first.0, &*second.0].concat().into()), [constants, more].concat())
    }

    /// That of a duty of an earlier release, from its encoded circuit for fail-safes. The rules are empty, and so fit no duty.
    pub(crate) fn of_failsafes(encoded: &[u8]) -> Shape {
        Shape([&*Shape::of(Circuit::default()).0.0, encoded].concat().into())
    }

    /// `None` if it is damaged, or these are not its constants, or there is no memory for it. The circuits need not be sound.
    pub fn fill(&self, values: &[Word], memory: Memory) -> Option<Circuits> {
        let (mut circuits, mut values): (Circuits, _) = (memory.decode(&self.0).ok()?, values.iter());
        for constant in [&mut circuits.rules].into_iter().chain(&mut circuits.failsafes).flat_map(constants) {
            *constant = *values.next()?;
        }
        values.next().is_none().then_some(circuits)
    }
}

/// Both have the inputs and outputs of their duty.
#[derive(Deserialize)]
pub struct Circuits {
    pub rules: Circuit,
    /// It sets each output whose fail-safe a schedule or a state bounds, to that fail-safe. It reads only those.
    #[serde(deserialize_with = "if_it_follows")]
    pub failsafes: Option<Circuit>,
}

fn if_it_follows<'de, D: Deserializer<'de>>(rest: D) -> Result<Option<Circuit>, D::Error> {
    Ok(Circuit::deserialize(rest).ok())
}

fn constants(circuit: &mut Circuit) -> impl Iterator<Item = &mut Word> {
    let derivations = circuit.up.iter_mut().chain(&mut circuit.down).flat_map(|step| &mut step.derivations);
    let of_rules = derivations.flat_map(|derivation| {
        derivation.constants.iter_mut().chain(derivation.negated.iter_mut().flat_map(|negated| &mut negated.key))
    });
    circuit.constants.iter_mut().flat_map(|cell| &mut cell.words).chain(of_rules)
}

/// As one run of bytes, which is many times quicker than a list of them.
impl Serialize for Shape {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}
