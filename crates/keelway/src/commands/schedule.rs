//! `keelway schedule save`: puts a schedule into a node's folder only if a start would take it.
//!
//! A failed download leaves an error page, an empty file or half of one. A running node refuses to
//! reload that, but the file would stop its next start, perhaps days later.

use std::io::{self, Read};
use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use keelway_fragment::{Schedule, ScheduleError};

/// Several times an epoch's file on Solana.
const MAX_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Save the schedule on standard input, unless it is malformed or contradicts another schedule in the same folder
    Save {
        /// The file to write. For a getLeaderSchedule reply, end the name with the epoch's first slot, as in leaders@864000.json
        file: PathBuf,
    },
}

pub fn run(Args { action: Action::Save { file } }: Args) -> anyhow::Result<ExitCode> {
    let schedule = save(&file).with_context(|| format!("{} was not saved", file.display()))?;
    let [first, last] =
        [schedule.first_slot(), schedule.last_slot()].map(Option::unwrap_or_default);
    super::say(format!("{} has the leaders of slots {first} to {last}", file.display()))?;
    Ok(ExitCode::SUCCESS)
}

fn save(file: &Path) -> anyhow::Result<Schedule> {
    ensure!(is_read_by_node(file), "a node reads only files named *.json, and no hidden ones");
    let file = path::absolute(file)?;
    let mut bytes = Vec::new();
    io::stdin().take(MAX_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_BYTES, "it is over {} MiB", MAX_BYTES >> 20);
    let schedule = Schedule::from_content(&file, &bytes).map_err(|error| match error {
        ScheduleError::File { cause, .. } => anyhow!(cause),
        error => error.into(),
    })?;
    let folder = file.parent().unwrap_or(&file);
    for entry in folder.read_dir().with_context(|| format!("folder {}", folder.display()))? {
        let path = entry?.path();
        // The folder may hold other files too, if the config names its schedules one by one.
        if path != file
            && is_read_by_node(&path)
            && path.is_file()
            && let Ok(other) = Schedule::from_file(&path)
        {
            other
                .merged(&schedule)
                .with_context(|| format!("it contradicts {}", path.display()))?;
        }
    }
    super::whole_file::write(&file, &[bytes])?;
    Ok(schedule)
}

fn is_read_by_node(file: &Path) -> bool {
    file.file_name().is_some_and(Schedule::is_file_name)
}
