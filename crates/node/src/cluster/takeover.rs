//! Keeps the node's last takeover in its data folder, so that it still outranks earlier ones after
//! a restart. The file is one line: the identity, and the takeover's number.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keelway_fragment::PublicKey;
use keelway_peers::net::Directory;
use parking_lot::Mutex;

const FILE_NAME: &str = "takeover";

/// The number of the node's last takeover of `identity`, or 0.
pub fn read(data_dir: &Path, identity: PublicKey) -> u64 {
    let line = std::fs::read_to_string(data_dir.join(FILE_NAME)).unwrap_or_default();
    let number = line.strip_prefix(&identity.to_string());
    number.and_then(|number| number.trim().parse().ok()).unwrap_or(0)
}

/// It works in the background, because a slow disk must not hold up a failover.
pub fn store(data_dir: PathBuf, directory: Arc<Directory>) {
    static ONE_WRITER: Mutex<()> = Mutex::new(());
    keelway_pool::spawn(keelway_pool::Queue::Upkeep, move || {
        let _writing = ONE_WRITER.lock();
        let placement = directory.placement().borrow().clone();
        let line = format!("{} {}\n", placement.signer.public(), placement.role.takeover());
        if let Err(error) = write(&data_dir, &line) {
            tracing::warn!(%error, "can't store the takeover, so a restart will forget it");
        }
    });
}

fn write(data_dir: &Path, line: &str) -> io::Result<()> {
    let mut file = File::create(data_dir.join(FILE_NAME))?;
    file.write_all(line.as_bytes())?;
    file.sync_all()?;
    File::open(data_dir)?.sync_all()
}
