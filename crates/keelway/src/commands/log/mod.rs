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
    /// Check every record down to its signature, and exit 1 on damage. A node may be running
    Verify(FolderArgs),
    /// Set a stopped node's log aside, after a chain restart or damage. Nothing is deleted
    Reset(FolderArgs),
}

pub fn run(Args { action }: Args) -> anyhow::Result<ExitCode> {
    match action {
        Action::Verify(folder) => verify::run(&folder.load()?),
        Action::Reset(folder) => reset::run(&folder.load()?.data_dir),
    }
}
