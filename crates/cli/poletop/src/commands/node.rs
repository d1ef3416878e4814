use std::process::ExitCode;

#[derive(clap::Args)]
#[group(skip)]
pub struct Node {
    #[command(flatten)]
    node: poletop_edge::command::Node,
}

impl Node {
    /// Unlike `poletop-edge`, this binary can also be a keeper.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.node.run(Some(poletop_operator::start_keeper))
    }
}
