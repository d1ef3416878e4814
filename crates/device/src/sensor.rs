//! One input of one device: its latest reading, and which of its columns the holder wants.

use std::sync::Arc;

use poletop_language::Number;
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
    pub held: Option<Selection>,
}

/// Where an input stands in a claim's list, and where its wanted columns stand in the offer.
#[derive(Debug)]
pub(crate) struct Selection {
    input: u8,
    columns: SmallVec<[usize; 2]>,
}

impl Sensor {
    /// `None` if this input is not wanted, or lacks a wanted column.
    pub fn select(&self, wanted: &[Wanted]) -> Option<Selection> {
        let (input, wanted) = (0..=u8::MAX).zip(wanted).find(|(_, wanted)| wanted.name == self.offered.name)?;
        let position = |column| self.offered.columns.iter().position(|offered| offered == column);
        Some(Selection { input, columns: wanted.columns.iter().map(position).collect::<Option<_>>()? })
    }

    pub fn reading(&self, selection: &Selection) -> Reading {
        let values = selection.columns.iter().map(|&column| self.values[column]).collect();
        Reading { input: selection.input, taken: self.taken, values }
    }
}
