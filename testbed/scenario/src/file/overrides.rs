//! Reads the events `override`, `stop` and `lift`.

use poletop_plan::overrides::Allowed;

use super::fields::Fields;
use crate::{Happening, Override, Overriding, Request};

pub fn read(fields: &mut Fields) -> Option<Happening> {
    fields.require(&["name", "output", "on"]);
    if !fields.has("at_most") && !fields.has("at_least") {
        fields.complain("do", "this bounds nothing".into(), "add `at_most`, `at_least` or both".into());
    }
    let allowed = Allowed { at_least: fields.exact("at_least"), at_most: fields.exact("at_most") };
    let (name, output, on) = (fields.text("name"), fields.text("output"), fields.ids("on", "row", None));
    let for_s = fields.whole("for").map(|seconds| seconds.try_into().unwrap_or(u32::MAX));
    Some(Overriding::Override(Override { name: name?.into(), output: output?.into(), allowed, on: on?, for_s }).into())
}

pub fn read_lift(fields: &mut Fields) -> Option<Happening> {
    fields.require(&["name"]);
    Some(Overriding::Lift { name: fields.text("name")?.into() }.into())
}

impl From<Overriding> for Happening {
    fn from(overriding: Overriding) -> Happening {
        Happening::Operator(Request::Overriding(overriding))
    }
}
