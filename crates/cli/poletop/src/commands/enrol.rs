use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::{Result, ensure};
use poletop_edge::enrol::OnBoard;
use poletop_setup::init::{Board, Keys, Layout};
use poletop_trust::{Identity, PublicKey, Request};

use crate::columns::align;
use crate::guard::{ask, can_ask};

#[derive(clap::Subcommand)]
pub enum Enrol {
    #[command(flatten)]
    OnBoard(OnBoard),
    /// Then, where the authority's key is: sign requests. It needs no network
    #[command(display_order = 2)]
    Sign(Sign),
}

#[derive(clap::Args)]
pub struct Sign {
    /// Files that `enrol request` wrote
    #[arg(required = true)]
    requests: Vec<PathBuf>,
    /// The folder that `poletop init` wrote. Its grid gives each board its role and its area
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    out: PathBuf,
    /// Sign without asking
    #[arg(long, short)]
    yes: bool,
}

impl Enrol {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Enrol::OnBoard(step) => step.run(),
            Enrol::Sign(sign) => sign.run().map(|()| ExitCode::SUCCESS),
        }
    }
}

impl Sign {
    fn run(self) -> Result<()> {
        let requests = self.requests.iter().map(|file| Request::load(file)).collect::<Result<Vec<_>, _>>()?;
        let keys = Keys::open(Layout(self.out))?;
        let boards = keys.boards_for(&requests)?;
        let heading = ["name", "role", "area", "key", "folder"].map(str::to_owned).to_vec();
        for line in align([heading].into_iter().chain(boards.iter().map(row))) {
            println!("{line}");
        }
        if !self.yes {
            ensure!(
                can_ask(),
                "nothing is signed. If each key is the one that its board showed, repeat this with --yes"
            );
            ensure!(ask(), "it was not confirmed");
        }
        keys.enrol(&boards)?;
        let (generation, authority) = (keys.authority.generation, keys.authority.trust().fingerprint());
        println!("Signed as generation {generation}, by the authority {authority}.");
        println!("Take each folder to its board's `enrol accept`. There is no secret in it.");
        println!("A key that a board had before works until `poletop rotate retire NAME --below {generation}`.");
        Ok(())
    }
}

fn row((board, key): &(&Board, PublicKey)) -> Vec<String> {
    let Identity { name, role, area, .. } = board.identity.clone();
    let note = if board.is_enrolled() { "ENROLLED BEFORE, with another key" } else { "" };
    let folder = board.folder.display().to_string();
    vec![name, role.word().to_owned(), area.unwrap_or("-".to_owned()), key.to_string(), folder, note.to_owned()]
}
