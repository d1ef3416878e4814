//! The file of one start's traces: postcard `Trace`s back to back, named for the node and its boot.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use poletop_controller::Trace;
use poletop_plan::NodeId;

pub struct TraceFile {
    /// A gateway's id is made from its name in the same way.
    pub controller: NodeId,
    pub boot: u64,
    /// A kill may have cut the last trace short.
    pub bytes: Vec<u8>,
    /// The controller could not write to it, and went on without.
    pub is_abandoned: bool,
}

impl TraceFile {
    pub fn read(path: &Path) -> io::Result<TraceFile> {
        let names = || {
            let (controller, boot) = path.file_name()?.to_str()?.strip_suffix(".trace")?.split_once('-')?;
            u64::from_str_radix(controller, 16).ok().zip(u64::from_str_radix(boot, 16).ok())
        };
        let (controller, boot) = names().ok_or_else(|| io::Error::other("not named as a trace file is"))?;
        let is_abandoned = path.metadata()?.permissions().readonly();
        Ok(TraceFile { controller: NodeId(controller), boot, bytes: std::fs::read(path)?, is_abandoned })
    }
}

/// Writes on the control thread, so that a trace is in the kernel's hands before what it explains is sent, and a kill
/// loses none. That is the one place where control waits for a file: keep the folder in memory.
pub struct TraceWriter {
    /// `None` if no traces are wanted, or they could not be written.
    file: Option<File>,
    buffer: Vec<u8>,
}

impl TraceWriter {
    pub fn create(folder: Option<&Path>, node: NodeId, boot: u64) -> Result<TraceWriter> {
        let create = |folder: &Path| {
            let path = folder.join(format!("{:016x}-{boot:016x}.trace", node.0));
            let file = std::fs::create_dir_all(folder).and_then(|()| File::create_new(path));
            file.with_context(|| format!("cannot trace into {}", folder.display()))
        };
        Ok(TraceWriter { file: folder.map(create).transpose()?, buffer: Vec::new() })
    }

    pub fn write<'a>(&mut self, traces: impl Iterator<Item = &'a Trace>) {
        let Some(file) = &mut self.file else { return };
        self.buffer.clear();
        for trace in traces {
            postcard::to_io(trace, &mut self.buffer).expect("traces always encode");
        }
        let Err(error) = file.write_all(&self.buffer) else { return };
        tracing::error!(%error, "cannot write traces; control goes on without them");
        // Read-only marks the file as incomplete. That takes no room on a full disk, and outlasts a kill.
        if let Err(error) = file.set_permissions(Permissions::from_mode(0o444)) {
            tracing::error!(%error, "cannot mark the traces as incomplete");
        }
        self.file = None;
    }
}
