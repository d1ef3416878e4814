//! The tables, inputs and outputs that the drivers, the plant and the control room understand. `docs/names.md` lists them.
//!
//! The compiler and the runtime give none of them a meaning. A program maps its own names to these with `as`.

pub const FEEDER: &str = "feeder";
pub const BUS: &str = "bus";
pub const INVERTER: &str = "inverter";

pub const VOLTAGE: &str = "voltage";
pub const POWER: &str = "power";
pub const LIMIT: &str = "limit";
pub const EXPORT_LIMIT: &str = "export_limit";
/// The outputs that curtail their device's `power(kw)`, though never to below their own value.
pub const CURTAILING: [&str; 2] = [LIMIT, EXPORT_LIMIT];
pub const REACTIVE: &str = "reactive";
pub const DISCHARGE: &str = "discharge";
pub const ALLOW: &str = "allow";
/// The outputs that their device's `power(kw)` stays at or below, if it obeys them.
pub const BOUNDS_OF_POWER: [&str; 3] = [LIMIT, DISCHARGE, ALLOW];

/// Of several phases, the highest.
pub const PU: &str = "pu";
pub const LOWEST_PU: &str = "lowest_pu";
pub const KW: &str = "kw";
pub const LIMIT_KW: &str = "limit_kw";
pub const AVAILABLE_KW: &str = "available_kw";

/// A kind of device, which is also the usual name of its table.
#[derive(Debug, PartialEq, Eq)]
pub struct DeviceKind {
    pub name: &'static str,
    /// Each with its columns.
    pub inputs: &'static [(&'static str, &'static [&'static str])],
    pub outputs: &'static [&'static str],
}

const ITS_VOLTAGE: (&str, &[&str]) = (VOLTAGE, &[PU]);

pub const KINDS: [DeviceKind; 8] = [
    DeviceKind { name: BUS, inputs: &[ITS_VOLTAGE], outputs: &[] },
    DeviceKind {
        name: INVERTER,
        inputs: &[(POWER, &[KW, LIMIT_KW, AVAILABLE_KW]), ("stamp", &["at_s"]), ITS_VOLTAGE],
        outputs: &[LIMIT, REACTIVE],
    },
    DeviceKind {
        name: "battery",
        inputs: &[ITS_VOLTAGE, (POWER, &[KW, "soc"]), ("charge", &["soc"])],
        outputs: &[DISCHARGE],
    },
    DeviceKind { name: "capacitor", inputs: &[ITS_VOLTAGE, ("closed", &["on"])], outputs: &["switch"] },
    DeviceKind { name: "regulator", inputs: &[ITS_VOLTAGE, ("position", &["tap"])], outputs: &["tap"] },
    DeviceKind { name: "switch", inputs: &[ITS_VOLTAGE, ("position", &["closed"])], outputs: &["close"] },
    DeviceKind { name: "meter", inputs: &[ITS_VOLTAGE, (POWER, &[KW])], outputs: &[] },
    DeviceKind { name: "charger", inputs: &[ITS_VOLTAGE, (POWER, &[KW])], outputs: &[ALLOW] },
];

impl DeviceKind {
    pub fn named(name: &str) -> Option<&'static DeviceKind> {
        KINDS.iter().find(|kind| kind.name == name)
    }

    pub fn columns_of(&self, input: &str) -> Option<&'static [&'static str]> {
        self.inputs.iter().find(|(name, _)| *name == input).map(|&(_, columns)| columns)
    }
}

#[test]
fn the_manual_lists_every_name() {
    let page = include_str!("../../../../docs/names.md");
    for DeviceKind { name, inputs, outputs } in KINDS {
        let row = page.lines().find(|line| line.starts_with(&format!("| `{name}` |"))).expect(name);
        let inputs = inputs.iter().map(|(input, columns)| format!("`{input}({})`", columns.join(", ")));
        for text in inputs.chain(outputs.iter().map(|output| format!("`{output}("))) {
            assert!(row.contains(&text), "the row of {name} lacks {text}");
        }
    }
}
