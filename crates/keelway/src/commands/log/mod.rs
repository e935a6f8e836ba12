//! `keelway log`: checking a data folder, and setting its log aside.

mod folder;
mod reset;
mod verify;

use std::process::ExitCode;

pub use folder::FolderArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check every checksum and signature in the log, and exit with 1 if it is damaged. The node may be running
    Verify(FolderArgs),
    /// Move a stopped node's log aside, so that the node starts with an empty log. Nothing is deleted
    Reset(FolderArgs),
}

pub fn run(Args { action }: Args) -> anyhow::Result<ExitCode> {
    match action {
        Action::Verify(folder) => verify::run(&folder.load()?),
        Action::Reset(folder) => reset::run(&folder.load()?.data_dir),
    }
}
