//! One input of one device: its latest reading, and which of its columns the holder wants.

use std::sync::Arc;

use poletop_number::Number;
use smallvec::SmallVec;

use crate::{DeviceTime, Reading, Wanted};

/// An input as a device has it.
#[derive(Debug, PartialEq, Eq)]
pub struct Offered {
    pub name: Arc<str>,
    pub columns: Vec<Arc<str>>,
}

impl Offered {
    pub fn new(name: &str, columns: &[impl AsRef<str>]) -> Arc<Offered> {
        Arc::new(Offered { name: name.into(), columns: columns.iter().map(|column| column.as_ref().into()).collect() })
    }
}

#[derive(Debug)]
pub(crate) struct Sensor {
    pub offered: Arc<Offered>,
    pub taken: DeviceTime,
    pub values: SmallVec<[Number; 2]>,
    /// Worked out once for each claim, so that no names are compared for each reading.
    pub held: SmallVec<[Selection; 1]>,
}

/// Where an input stands in a claim's list, and where its wanted columns stand in the offer.
#[derive(Debug)]
pub(crate) struct Selection {
    input: u8,
    columns: SmallVec<[usize; 2]>,
}

impl Sensor {
    /// One for each time that this input is wanted with columns that it has. While two programs overlap, each may
    /// want its own columns.
    pub fn select(&self, wanted: &[Wanted]) -> SmallVec<[Selection; 1]> {
        let position = |column: &Arc<str>| self.offered.columns.iter().position(|offered| offered == column);
        let select = |(input, wanted): (u8, &Wanted)| {
            let columns = wanted.columns.iter().map(position).collect::<Option<_>>()?;
            Some(Selection { input, columns })
        };
        (0..=u8::MAX).zip(wanted).filter(|(_, wanted)| wanted.name == self.offered.name).filter_map(select).collect()
    }

    pub fn reading(&self, selection: &Selection) -> Reading {
        let values = selection.columns.iter().map(|&column| self.values[column]).collect();
        Reading { input: selection.input, taken: self.taken, values }
    }
}
