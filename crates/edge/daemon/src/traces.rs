//! The file of one start's traces: postcard `Trace`s back to back, named for the controller and its boot.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use poletop_controller::Trace;
use poletop_plan::ControllerId;

pub struct TraceFile {
    pub controller: ControllerId,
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
        Ok(TraceFile { controller: ControllerId(controller), boot, bytes: std::fs::read(path)?, is_abandoned })
    }
}

/// Writes on the control thread, so that a trace is in the kernel's hands before what it explains is sent, and a kill
/// loses none. That is the one place where control waits for a file: keep the folder in memory.
pub struct TraceWriter {
    file: File,
    buffer: Vec<u8>,
}

impl TraceWriter {
    pub fn create(folder: &Path, controller: ControllerId, boot: u64) -> io::Result<TraceWriter> {
        std::fs::create_dir_all(folder)?;
        let file = File::create_new(folder.join(format!("{:016x}-{boot:016x}.trace", controller.0)))?;
        Ok(TraceWriter { file, buffer: Vec::new() })
    }

    pub fn write<'a>(&mut self, traces: impl Iterator<Item = &'a Trace>) -> io::Result<()> {
        self.buffer.clear();
        for trace in traces {
            postcard::to_io(trace, &mut self.buffer).map_err(io::Error::other)?;
        }
        self.file.write_all(&self.buffer)
    }

    /// Marks the file as incomplete by making it read-only, which takes no room on a full disk and outlasts a kill.
    pub fn abandon(self) -> io::Result<()> {
        self.file.set_permissions(Permissions::from_mode(0o444))
    }
}
