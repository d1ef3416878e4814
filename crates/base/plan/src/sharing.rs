//! Decoding gives each input and output its own copy of every name, though a site has only a few tables and sets of columns.

use std::sync::Arc;

use crate::{DeviceName, Input, Output};

/// Further names stay as they are, so that the search for one is short.
const MOST: usize = 16;

/// The names that have been met so far, in one slice or assignment.
#[derive(Default)]
pub struct Names {
    words: Vec<Arc<str>>,
    columns: Vec<Arc<[Arc<str>]>>,
}

fn share<T: PartialEq + ?Sized>(known: &mut Vec<Arc<T>>, name: &mut Arc<T>) {
    match known.iter().find(|it| *it == name) {
        Some(same) => name.clone_from(same),
        None => known.extend((known.len() < MOST).then(|| name.clone())),
    }
}

impl Names {
    /// For those of one gateway, which have only just been decoded.
    pub fn share(&mut self, inputs: &mut Arc<[Input]>, outputs: &mut Arc<[Output]>) {
        for Input { device, name, columns, .. } in Arc::get_mut(inputs).into_iter().flatten() {
            share(&mut self.words, &mut device.table);
            share(&mut self.words, name);
            share(&mut self.columns, columns);
        }
        // Both are usually in order of device.
        let mut read = inputs.iter().map(|input| &input.device);
        for Output { device, name, .. } in Arc::get_mut(outputs).into_iter().flatten() {
            share(&mut self.words, name);
            match read.find(|it: &&DeviceName| *it == device) {
                Some(same) => device.clone_from(same),
                None => share(&mut self.words, &mut device.table),
            }
        }
    }
}
