//! The log reader on damaged files: it may refuse, and must never serve anything but what was written.
#![no_main]

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use keelway_fuzz::{start, written_disk};
use keelway_log::{BLOCK_BYTES, Blocks, Disk, LogReader, Position, SimDisk, Snapshot};
use keelway_types::Record;

type Records = BTreeMap<Position, (Vec<u8>, Option<Vec<u8>>)>;

static WRITTEN: LazyLock<(Snapshot, Records)> = LazyLock::new(|| {
    let disk = written_disk();
    (disk.snapshot(), read_all(&LogReader::open(Arc::new(disk)).unwrap()))
});

#[derive(Arbitrary, Debug)]
enum Damage {
    Overwrite { file: u8, block: u8, offset: u16, bytes: Vec<u8> },
    CopyBlock { from: (u8, u8), to: (u8, u8) },
    Cut { file: u8, len: u32 },
    Remove { file: u8 },
    Rename { file: u8, to: u8 },
}

fn read_all(log: &LogReader) -> Records {
    let mut records = Records::new();
    for segment in log.segments() {
        _ = (log.checkpoint(segment), log.check_segment(segment));
        let entries = log.entries(Position::start_of(segment), 1000).map(|page| page.entries);
        for entry in entries.unwrap_or_default() {
            records.insert(
                entry.position,
                (entry.meta.into(), log.blob(entry.position).ok().map(Into::into)),
            );
        }
    }
    records
}

fn inflict(damage: Damage, disk: &SimDisk, names: &[String]) -> std::io::Result<()> {
    let name = |file: u8| &names[usize::from(file) % names.len()];
    let start = |block: u8| u64::from(block % 20) * BLOCK_BYTES as u64;
    let read = |(file, block)| disk.open(name(file))?.read(start(block), BLOCK_BYTES);
    let write = |(file, block), bytes: &[u8]| {
        disk.open(name(file))?.write(start(block), &Blocks::holding(bytes))
    };
    match damage {
        Damage::Overwrite { file, block, offset, bytes } => {
            let mut old = read((file, block))?.to_vec();
            old.iter_mut()
                .skip(usize::from(offset) % BLOCK_BYTES)
                .zip(bytes)
                .for_each(|(old, new)| *old = new);
            write((file, block), &old)
        }
        Damage::CopyBlock { from, to } => write(to, &read(from)?),
        Damage::Cut { file, len } => disk.open(name(file))?.truncate(u64::from(len % 80_000)),
        Damage::Remove { file } => disk.remove(name(file)),
        Damage::Rename { file, to } => disk.rename(name(file), name(to)),
    }
}

libfuzzer_sys::fuzz_target!(|damages: Vec<Damage>| {
    let (snapshot, written) = &*WRITTEN;
    let disk = SimDisk::new(2);
    disk.rollback(snapshot);
    let mut names = Vec::new();
    disk.list(&mut |name| names.push(name.to_owned())).unwrap();
    damages.into_iter().take(6).for_each(|damage| _ = inflict(damage, &disk, &names));

    let offline = LogReader::open(Arc::new(disk.clone())).map(|log| read_all(&log));
    let mended = start(&disk, 1 << 20).map(|pipeline| read_all(&pipeline.books.log().reader()));
    for (position, (meta, blob)) in offline.into_iter().chain(mended).flatten() {
        let (true_meta, true_blob) = &written[&position];
        assert!(meta == *true_meta && (blob.is_none() || blob == *true_blob));
        assert!(Record::decode(&meta).is_ok());
    }
});
