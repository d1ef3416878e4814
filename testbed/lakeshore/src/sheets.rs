//! Names the controllers, feeders, buses and inverters, and writes their rows.

use std::collections::BTreeMap;

use poletop_language::Grid;
use rand::RngExt;

use crate::Random;
use crate::feeder::Feeder;
use crate::layout::{Area, Kind};
use crate::map::Sector;

const HEADERS: [(&str, &str); 6] = [
    ("controller", "id,substation,kind"),
    ("feeder", "id,controller,base_kv,source_pu"),
    ("bus", "id,feeder,controller,load_kw,load_kvar,x,y"),
    ("line", "from_bus,to_bus,r_ohm,x_ohm"),
    ("inverter", "id,bus,rated_kw"),
    ("rating", "bus,kw"),
];
/// How often a feeder's last stretch runs on the same pole as its neighbour's.
const SHARED_POLE_CHANCE: f64 = 0.2;

pub struct Sheets {
    files: BTreeMap<&'static str, String>,
    areas: usize,
    feeders: usize,
    poles: usize,
}

impl Sheets {
    pub fn new() -> Sheets {
        let files = HEADERS.map(|(name, header)| (name, format!("{header}\n"))).into();
        Sheets { files, areas: 0, feeders: 0, poles: 0 }
    }

    pub fn into_grid(self) -> Grid {
        Grid::parse(self.files.into_iter().map(|(name, text)| (name.into(), text)))
            .expect("generated CSV is well-formed")
    }

    pub fn add_area(&mut self, area: &Area, random: &mut Random) {
        self.areas += 1;
        let name = format!("s{}", self.areas);
        let heads: Vec<_> = ('a'..).take(area.substation_controllers).map(|letter| format!("{name}{letter}")).collect();
        for head in &heads {
            self.row("controller", format!("{head},{name},substation"));
        }

        let mut neighbour: Option<String> = None;
        for (feeder, (outline, head)) in area.feeders.iter().zip(heads.iter().cycle()).enumerate() {
            let mut owners: Vec<_> = (0..outline.poles).map(|_| self.add_pole(&name)).collect();
            if outline.kind == Kind::Ordinary {
                let borrowed = std::mem::replace(&mut neighbour, owners.last().cloned());
                owners.extend(borrowed.filter(|_| outline.poles == 0 || random.random_bool(SHARED_POLE_CHANCE)));
            }
            if owners.is_empty() {
                owners.push(head.clone());
            }
            let head = if outline.kind == Kind::SingleBoard { &owners[0] } else { head };
            let sector = Sector { area: self.areas - 1, feeder, feeders: area.feeders.len() };
            self.add_feeder(&Feeder::grow(*outline, owners.len(), random), &sector, head, &owners);
        }
    }

    fn add_pole(&mut self, area: &str) -> String {
        self.poles += 1;
        let pole = format!("p{}", self.poles);
        self.row("controller", format!("{pole},{area},pole"));
        pole
    }

    /// `owners` has a controller for each stretch.
    fn add_feeder(&mut self, feeder: &Feeder, sector: &Sector, head: &str, owners: &[String]) {
        self.feeders += 1;
        let name = format!("f{}", self.feeders);
        self.row("feeder", format!("{name},{head},{},{}", feeder.base_kv, feeder.source_pu));
        let mut inverters = 0..;
        for (index, (bus, (x, y))) in feeder.buses.iter().zip(sector.places(feeder)).enumerate() {
            let id = format!("{name}b{index}");
            let owner = bus.stretch.map_or(head, |stretch| &owners[stretch]);
            self.row(
                "bus",
                format!(
                    "{id},{name},{owner},{:.2},{:.2},{},{}",
                    bus.load_kw,
                    bus.load_kvar,
                    x.round() as i64,
                    y.round() as i64
                ),
            );
            if index > 0 {
                self.row("line", format!("{name}b{},{id},{:.6},{:.6}", bus.parent, bus.r_ohm, bus.x_ohm));
            }
            for (kw, number) in bus.rooftops_kw.iter().zip(&mut inverters) {
                self.row("inverter", format!("{name}i{number},{id},{kw}"));
            }
            if let Some(kw) = bus.rating_kw {
                self.row("rating", format!("{id},{kw:.1}"));
            }
        }
    }

    fn row(&mut self, file: &str, row: String) {
        let text = self.files.get_mut(file).expect("every file has a header");
        text.push_str(&row);
        text.push('\n');
    }
}
