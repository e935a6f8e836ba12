//! Tries `redb` as the table of slots, on the simulated disk. See journal/table-of-slots.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use keelway_log::{Blocks, Disk, DiskFile, SimDisk};
use redb::{
    BackendError, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition,
};

const ROWS: TableDefinition<u64, &[u8]> = TableDefinition::new("rows");
const CHILDREN: TableDefinition<(u64, u64), ()> = TableDefinition::new("children");
static WRITTEN: AtomicU64 = AtomicU64::new(0);
static SYNCS: AtomicU64 = AtomicU64::new(0);

struct Backend(Arc<dyn DiskFile>);

impl std::fmt::Debug for Backend {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("table")
    }
}

impl Backend {
    fn around(&self, offset: u64, len: usize) -> std::io::Result<(Blocks, usize)> {
        let skip = offset as usize % 4096;
        let read = self.0.read(offset - skip as u64, (skip + len).next_multiple_of(4096))?;
        (read.len() >= skip + len)
            .then(|| (Blocks::holding(&read), skip))
            .ok_or(std::io::ErrorKind::UnexpectedEof.into())
    }
}

impl StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.size()?)
    }
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (blocks, skip) = self.around(offset, out.len())?;
        out.copy_from_slice(&blocks[skip..skip + out.len()]);
        Ok(())
    }
    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(if len > self.0.size()? { self.0.allocate(len) } else { self.0.truncate(len) }?)
    }
    fn sync_data(&self) -> Result<(), BackendError> {
        SYNCS.fetch_add(1, Relaxed);
        Ok(self.0.sync()?)
    }
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (mut blocks, skip) = self.around(offset, data.len())?;
        blocks[skip..skip + data.len()].copy_from_slice(data);
        WRITTEN.fetch_add(blocks.len() as u64, Relaxed);
        Ok(self.0.write(offset - skip as u64, &blocks)?)
    }
}

fn open(disk: &SimDisk) -> Result<Database, redb::Error> {
    let backend = Backend(disk.open_or_create("table")?);
    Ok(Database::builder().set_cache_size(64 << 10).create_with_backend(backend)?)
}

fn row(slot: u64) -> Vec<u8> {
    slot.to_le_bytes().repeat(32)
}

fn add(table: &Database, slots: std::ops::Range<u64>) -> Result<(), redb::Error> {
    let change = table.begin_write()?;
    {
        let (mut rows, mut children) = (change.open_table(ROWS)?, change.open_table(CHILDREN)?);
        for slot in slots {
            rows.insert(slot, &row(slot)[..])?;
            children.insert((slot.saturating_sub(1), slot), ())?;
        }
    }
    Ok(change.commit()?)
}

fn is_right(table: &Database, slots: u64) -> Result<bool, redb::Error> {
    let rows = table.begin_read()?.open_table(ROWS)?;
    (0..slots).try_fold(true, |all, slot| {
        Ok(all && rows.get(slot)?.is_some_and(|it| it.value() == row(slot)))
    })
}

fn main() -> Result<(), redb::Error> {
    let disk = SimDisk::new(1);
    let table = open(&disk)?;
    println!("empty: {} bytes", disk.most_used_bytes());
    let began = Instant::now();
    (0..250).try_for_each(|n| add(&table, n * 1000..n * 1000 + 1000))?;
    println!("250,000 rows of 256 bytes: {} bytes, {:?}", disk.used_bytes(), began.elapsed());
    let before = (WRITTEN.load(Relaxed), SYNCS.load(Relaxed));
    (250_000..250_100).try_for_each(|slot| add(&table, slot..slot + 1))?;
    let (written, syncs) = (WRITTEN.load(Relaxed) - before.0, SYNCS.load(Relaxed) - before.1);
    println!("100 commits of one row: {written} bytes, {syncs} syncs");
    std::mem::forget(table);
    disk.power_loss();
    let (read, began) = (disk.read_bytes(), Instant::now());
    let table = open(&disk)?;
    println!("opening after a crash: {} bytes, {:?}", disk.read_bytes() - read, began.elapsed());
    disk.set_capacity(Some(disk.used_bytes()));
    let full = (251..).find_map(|n| add(&table, n * 1000..n * 1000 + 1000).err());
    println!("full disk: {full:?}; reading old rows then: {:?}", is_right(&table, 250_000));

    std::panic::set_hook(Box::new(|_| {}));
    let disk = SimDisk::new(2);
    add(&open(&disk)?, 0..2000)?;
    let (sound, mut outcomes) = (disk.snapshot(), BTreeMap::<_, u32>::new());
    for _ in 0..1000 {
        disk.rollback(&sound);
        let read = std::panic::AssertUnwindSafe(|| {
            let table = open(&disk)?;
            disk.rot();
            let outcome = is_right(&table, 2000);
            std::mem::forget(table);
            outcome
        });
        let outcome = match std::panic::catch_unwind(read) {
            Ok(Ok(true)) => "right",
            Ok(Ok(false)) => "wrong",
            Ok(Err(_)) => "error",
            Err(_) => "panic",
        };
        *outcomes.entry(outcome).or_default() += 1;
    }
    println!("one flipped bit in an open table: {outcomes:?}");
    Ok(())
}
