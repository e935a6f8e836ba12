//! One schedule from many files.

use std::io;
use std::path::{Path, PathBuf};

use keelway_fragment::{Schedule, ScheduleError};

/// Reads these files, and the `*.json` files in these folders, as one schedule.
///
/// It fails if any of them is bad, if a folder has none, or if two disagree about a slot.
pub fn load_schedule(paths: &[PathBuf]) -> Result<Schedule, ScheduleError> {
    merge_files(Schedule::from_leaders([]), paths)
}

/// Adds the files to `schedule`.
pub(crate) fn merge_files(
    mut schedule: Schedule,
    paths: &[PathBuf],
) -> Result<Schedule, ScheduleError> {
    for path in paths {
        for file in files_at(path).map_err(|cause| blame(path, cause))? {
            let more = Schedule::from_file(&file)?;
            schedule = schedule.merged(&more).map_err(|cause| blame(&file, cause))?;
        }
    }
    Ok(schedule)
}

fn files_at(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut files = Vec::new();
    for entry in path.read_dir()? {
        let name = entry?.file_name();
        // Editors and copying tools keep their unfinished files under hidden names.
        let bytes = name.as_encoded_bytes();
        if bytes.ends_with(b".json") && !bytes.starts_with(b".") {
            files.push(path.join(name));
        }
    }
    if files.is_empty() {
        return Err(io::Error::other("the folder holds no *.json file"));
    }
    files.sort();
    Ok(files)
}

fn blame(path: &Path, cause: impl ToString) -> ScheduleError {
    ScheduleError::File { path: path.into(), cause: cause.to_string() }
}
