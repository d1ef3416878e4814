//! The thread that writes to the keeper's store. It starts with the first write, since most controllers never make one.

use std::io;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use super::Input;
use crate::service::heap;
use crate::service::queues::Inputs;
use crate::service::store::RecordStore;

/// Dropping it waits for any write that is under way, and closes the store.
pub struct Writer {
    store: Arc<Mutex<RecordStore>>,
    inputs: Inputs,
    running: Option<(Sender<Write>, JoinHandle<()>)>,
}

struct Write {
    record: Vec<u8>,
    replace: bool,
}

impl Writer {
    pub fn new(store: RecordStore, inputs: Inputs) -> Writer {
        Writer { store: Arc::new(Mutex::new(store)), inputs, running: None }
    }

    /// [`Input::Written`] follows, unless this fails.
    pub fn begin(&mut self, record: Vec<u8>, replace: bool) -> io::Result<()> {
        let (writes, _) = match &self.running {
            Some(running) => running,
            None => self.running.insert(self.start()?),
        };
        writes.send(Write { record, replace }).map_err(|_| io::Error::other("its thread has ended"))
    }

    fn start(&self) -> io::Result<(Sender<Write>, JoinHandle<()>)> {
        let (store, inputs, (writes, queue)) = (self.store.clone(), self.inputs.clone(), channel());
        let run = move || {
            let mut store = store.lock().expect("no other thread locks it");
            for Write { record, replace } in queue {
                let mut alarm = None;
                let result = store.write(&record, replace, |raised| alarm = Some(raised));
                inputs.send(Input::Written(result, alarm));
                if replace {
                    drop(record);
                    heap::trim();
                }
            }
        };
        Ok((writes, thread::Builder::new().name("store".to_owned()).spawn(run)?))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((writes, thread)) = self.running.take() {
            drop(writes);
            thread.join().ok();
        }
    }
}
