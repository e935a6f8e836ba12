//! Keeps in the data folder, from a stop to the next start, which fragments of unfinished sets the
//! node has passed on. Without the file, the node may pass those on a second time.

use std::io;

use keelway_log::{BLOCK_BYTES, Blocks, Disk};
use twox_hash::XxHash3_64;

use crate::core::Core;

const FILE_NAME: &str = "relayed";
/// Twice what a window of the largest slots needs.
const MOST_BYTES: usize = 16 << 20;

/// A wrong mark would keep a fragment back, so damage and another chain's marks must not pass.
fn checksum(core: &Core, marks: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(core.settings.chain_version.into(), marks).to_le_bytes()
}

pub fn save(core: &Core, marks: &[u8]) -> io::Result<()> {
    let length = (marks.len() as u64).to_le_bytes();
    let mut bytes = [&checksum(core, marks)[..], &length, marks].concat();
    bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
    let disk = &core.folder.disk;
    disk.open_or_create(FILE_NAME)?.write_durably(0, &Blocks::holding(&bytes))?;
    disk.sync_folder()
}

pub fn restore(core: &Core) {
    let Ok(file) = core.folder.disk.open(FILE_NAME) else { return };
    let size = (file.size().unwrap_or(0) as usize).min(MOST_BYTES);
    let bytes = file.read(0, size.next_multiple_of(BLOCK_BYTES)).unwrap_or_default();
    let sound = || {
        let (stated, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        rest.get(..u64::from_le_bytes(*length) as usize).filter(|it| checksum(core, it) == *stated)
    };
    if let Some(marks) = sound() {
        let (schedule, mut owner) = (core.schedule(), core.shared.owner());
        owner.keep_marks_by(Some(schedule));
        owner.restore_relay_marks(marks);
    }
    _ = core.folder.disk.remove(FILE_NAME);
}
