//! The first start on a log whose checkpoints list no endings, which reads all of its segments.

use std::fs::{self, File};
use std::sync::Arc;

use keelway_ledger::{Ledger, LedgerSettings};
use keelway_log::{Options, RealDisk};
use keelway_types::{MemoryLimits, Now, Window};

#[test]
fn the_first_start_on_an_old_log_names_an_overwritten_segment() {
    let folder = tempfile::tempdir().unwrap();
    for file in fs::read_dir("../stream/tests/data/endings-by-0.3.0").unwrap().map(Result::unwrap) {
        fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    let (victim, said) = (folder.path().join("0000000000.segment"), folder.path().join("said"));
    let mut bytes = fs::read(&victim).unwrap();
    bytes[8192..].fill(0xa5);
    fs::write(&victim, bytes).unwrap();

    let subscriber = tracing_subscriber::fmt().with_writer(File::create(&said).unwrap()).finish();
    let _guard = tracing::subscriber::set_default(subscriber);
    let (log, memory) = (Options::new(7, 1 << 20), MemoryLimits::default());
    let (disk, settings) =
        (RealDisk::open(folder.path()).unwrap(), LedgerSettings { log, memory, mark: 1 });
    Ledger::open(Arc::new(disk), settings, Window::EVERYTHING, Now::default()).unwrap();
    assert!(fs::read_to_string(said).unwrap().contains("0000000000.segment is damaged"));
}
