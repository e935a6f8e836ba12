//! The flags that name a chain, for the commands that check fragments without a node.

use std::path::PathBuf;

use keelway_fragment::Schedule;

#[derive(clap::Args)]
pub struct ChainArgs {
    /// A leader schedule as `solana leader-schedule --output json` prints it, or a folder of such files. May be repeated
    #[arg(long, value_name = "FILE", required = true)]
    schedule: Vec<PathBuf>,
    /// The chain version that fragments must carry
    #[arg(long, value_name = "N")]
    pub chain_version: u16,
}

impl ChainArgs {
    pub fn load_schedule(&self) -> anyhow::Result<Schedule> {
        Ok(keelway_node::load_schedule(&self.schedule)?)
    }
}
