//! What a keeper and a compiler process say to each other. Both are the same build, so there is no version.

use std::io::{self, Read, Write};

use poletop_controller::inspect::{Errand, Letter};
use poletop_plan::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Question;

/// The first message on the process's standard input.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub keeper: NodeId,
    pub memory_mb: u64,
}

/// Jobs and snapshots are packed by `poletop_keeper::Transfer`.
#[derive(Serialize, Deserialize)]
pub enum ToCompiler {
    Job {
        id: u64,
        #[serde(with = "serde_bytes")]
        job: Vec<u8>,
        /// In PEM. They seal its slices, and may have been renewed since the last job.
        credentials: String,
    },
    Question {
        id: u64,
        #[serde(with = "serde_bytes")]
        snapshot: Vec<u8>,
        question: Question,
    },
    /// Controllers' replies to its errands.
    Replies { relay: NodeId, replies: Vec<Letter<Vec<u8>>> },
}

#[derive(Serialize, Deserialize)]
pub enum FromCompiler {
    Done {
        id: u64,
        #[serde(with = "serde_bytes")]
        result: Vec<u8>,
    },
    /// Questions for controllers, which only the keeper's own process can reach.
    Errands(Vec<Errand>),
}

pub fn write(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    pipe.write_all(&(bytes.len() as u64).to_le_bytes())?;
    pipe.write_all(&bytes)?;
    pipe.flush()
}

/// `None` once the other process has gone.
pub fn read<T: DeserializeOwned>(pipe: &mut impl Read) -> Option<T> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    pipe.read_exact(&mut length).ok()?;
    pipe.take(u64::from_le_bytes(length)).read_to_end(&mut bytes).ok()?;
    postcard::from_bytes(&bytes).ok()
}
