//! Notes what one gateway's disk had of its boot record, and what each of its starts had to rise above.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_gateway::{Saved, VERSIONS_IN_A_BOOT, Write};
use poletop_plan::NodeId;
use poletop_record::{BootChoice, BootCopy, BootLog, Mark, Time};

pub struct BootWatch {
    pub log: BootLog,
    gateway: NodeId,
    written: Mark,
    /// Whether a start has chosen its number since the last write.
    is_new_start: bool,
    outputs: BTreeSet<(Arc<str>, Arc<str>)>,
    /// Of each start that has chosen a number.
    nonces: BTreeSet<[u8; 8]>,
}

impl BootWatch {
    pub fn new(gateway: NodeId) -> BootWatch {
        let (log, written, is_new_start, outputs, nonces) = Default::default();
        BootWatch { log, gateway, written, is_new_start, outputs, nonces }
    }

    pub fn note_write(&mut self, write: &Write) {
        // After every copy was lost the numbers begin again, and the next start can only rise above the new ones.
        if std::mem::take(&mut self.is_new_start) {
            self.written = Mark::default();
        }
        let number = (write.version / VERSIONS_IN_A_BOOT) as u32;
        self.written = (self.written.0.max(number), self.written.1.max(write.revision));
        self.outputs.insert((write.output.clone(), write.device.id.clone()));
    }

    /// The gateway has asked for this to be saved.
    pub fn note_save(&mut self, at: Time, saved: &Saved) {
        if saved.boot.is_some_and(|record| self.nonces.insert(record.nonce)) {
            let (gateway, written, outputs) = (self.gateway, self.written, self.outputs.clone());
            self.log.choices.push(BootChoice { at, gateway, written, outputs });
            self.is_new_start = true;
        }
    }

    pub fn note_disk(&mut self, at: Time, disk: &Saved, is_damage: bool) {
        let mark = disk.boot.map(|record| (record.number, record.revision)).unwrap_or_default();
        if self.log.copies.last().is_none_or(|last| last.mark != mark) {
            self.log.copies.push(BootCopy { at, gateway: self.gateway, disk: self.gateway, mark, is_damage });
        }
    }
}
