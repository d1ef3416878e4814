//! A grid of equal areas, for tests that need a tree of a certain shape.

use poletop_language::Grid;

/// Each area has one feeder, which runs from its first substation controller over its poles. `substations` has a letter
/// for each such controller. Each bus of a pole has an inverter.
pub fn chains(areas: usize, substations: &str, poles: usize, buses_of_a_pole: usize) -> Grid {
    let mut controller = "id,substation,kind\n".to_owned();
    let mut feeder = "id,controller,base_kv,source_pu\n".to_owned();
    let mut bus = "id,feeder,controller,load_kw,load_kvar\n".to_owned();
    let mut line = "from_bus,to_bus,r_ohm,x_ohm\n".to_owned();
    let mut inverter = "id,bus,rated_kw\n".to_owned();
    for a in 1..=areas {
        controller.extend(substations.chars().map(|letter| format!("s{a}{letter},s{a},substation\n")));
        controller.extend((1..=poles).map(|pole| format!("p{a}x{pole},s{a},pole\n")));
        feeder += &format!("f{a},s{a}a,4.16,1.02\n");
        bus += &format!("f{a}b0,f{a},s{a}a,0,0\n");
        for b in 1..=poles * buses_of_a_pole {
            bus += &format!("f{a}b{b},f{a},p{a}x{},1,0.3\n", b.div_ceil(buses_of_a_pole));
            line += &format!("f{a}b{},f{a}b{b},0.1,0.1\n", b - 1);
            inverter += &format!("f{a}i{b},f{a}b{b},5\n");
        }
    }
    let sheets = [("controller", controller), ("feeder", feeder), ("bus", bus), ("line", line), ("inverter", inverter)];
    Grid::parse(sheets.map(|(table, text)| (table.to_owned(), text))).expect("these sheets are well formed")
}
