//! The event log: a line for each event, only ever added to. An event's number is that of its line, counted from 1.

use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::api::{Event, NumberedEvent};
use crate::store::checked;

/// Kept free beyond the log's end, so that a full disk loses no alarm. It is for about 8,000 events.
const RESERVE_BYTES: u64 = 2 << 20;

pub struct Log {
    file: File,
    /// How much of the file is whole lines.
    length: u64,
    /// Lines that could not be written yet. They go before the next.
    unwritten: Vec<u8>,
    /// Where each line ends, as if all were written. The first is 0, for no line.
    ends: Vec<u64>,
}

impl Log {
    /// Gives `replay` each line's number and its event, or `None` if it is damaged.
    pub fn open(path: &Path, mut replay: impl FnMut(usize, Option<Event>)) -> Result<Log> {
        let file = OpenOptions::new().create(true).read(true).append(true).open(path)?;
        path.parent().filter(|it| it.is_dir()).map(|folder| File::open(folder)?.sync_all()).transpose()?;
        let (mut lines, mut line) = (BufReader::new(file.try_clone()?), Vec::new());
        let mut log = Log { file, length: 0, unwritten: Vec::new(), ends: vec![0] };
        // A last line with no end was being written at a crash, and nobody was told that it was saved.
        while lines.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            replay(log.ends.len(), decode(&line));
            log.length += std::mem::take(&mut line).len() as u64;
            log.ends.push(log.length);
        }
        log.cut_off_the_rest()?;
        log.reserve();
        Ok(log)
    }

    /// Whatever a failed write left behind. To cut a file frees its reserve, even at the length that it has.
    fn cut_off_the_rest(&self) -> std::io::Result<()> {
        if self.file.metadata()?.len() == self.length { Ok(()) } else { self.file.set_len(self.length) }
    }

    /// On a full disk this fails, and what was reserved before stays.
    fn reserve(&self) {
        rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::KEEP_SIZE, self.length, RESERVE_BYTES).ok();
    }

    /// The number that the next event will have.
    pub fn next(&self) -> usize {
        self.ends.len()
    }

    /// It is in the log from now on, and on the disk once [`Log::sync`] has succeeded.
    pub fn add(&mut self, event: &Event) {
        self.unwritten.extend(checked::encode(event).expect("an event always encodes"));
        self.unwritten.push(b'\n');
        self.ends.push(self.length + self.unwritten.len() as u64);
    }

    /// Adds these only if they can be synced.
    pub fn add_synced(&mut self, events: &[Event]) -> Result<()> {
        let (lines, bytes) = (self.ends.len(), self.unwritten.len());
        events.iter().for_each(|event| self.add(event));
        self.sync().inspect_err(|_| {
            self.ends.truncate(lines);
            self.unwritten.truncate(bytes);
        })
    }

    pub fn sync(&mut self) -> Result<()> {
        if !self.unwritten.is_empty() {
            let written = self.cut_off_the_rest().and_then(|()| self.file.write_all(&self.unwritten));
            written.and_then(|()| self.file.sync_data()).context("cannot write the event log")?;
            self.length += std::mem::take(&mut self.unwritten).len() as u64;
        }
        self.reserve();
        Ok(())
    }

    /// Those with these numbers, which must be from 1 up to [`Log::next`]. A damaged line is passed over.
    pub fn read(&self, numbers: Range<usize>) -> Result<Vec<NumberedEvent>> {
        let (from, to) = (self.ends[numbers.start - 1], self.ends[numbers.end - 1]);
        let mut bytes = vec![0; (to.min(self.length) - from.min(self.length)) as usize];
        self.file.read_exact_at(&mut bytes, from).context("cannot read the event log")?;
        let [from, to] = [from, to].map(|place| place.saturating_sub(self.length) as usize);
        bytes.extend(&self.unwritten[from..to]);
        let lines = numbers.zip(bytes.split_inclusive(|&byte| byte == b'\n'));
        Ok(lines.filter_map(|(number, line)| Some(NumberedEvent { number, event: decode(line)? })).collect())
    }
}

fn decode(line: &[u8]) -> Option<Event> {
    let mut event: Event = checked::decode(line)?;
    // Earlier builds had a gateway's site in its key.
    if matches!(&event.condition.key[..], [kind, _, _] if kind == "gateway") {
        event.condition.key.remove(1);
    }
    Some(event)
}
