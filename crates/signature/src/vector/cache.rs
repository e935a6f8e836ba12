//! Decides which tables exist. Only speed and memory depend on it, never a verdict.
//!
//! - A key earns a table by being checked often within one second.
//! - A new table takes the place of an idle one, so leaders in turn need two tables, not one each.
//! - With the budget spent, a table in use gives way only to a key whose checks have cost many times
//!   the building of a table. Keys that don't fit therefore can't cause thrashing.
//! - Readers work on a snapshot. One caller at a time builds, for a bounded time, and nobody waits for it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};

use super::arena::{Arena, Slot};
use super::backend::Backend;
use super::equation::negated;
use super::table::{Entry, IDENTITY, Radix, Table};

/// 222 KiB a key, so 36 MiB for the 167 leaders of a window.
pub const KEY_RADIX: Radix = Radix::new(7);
/// 129 KiB.
pub const SMALL_BASE_RADIX: Radix = Radix::new(6);
/// 4.1 MiB, for half the additions.
pub const LARGE_BASE_RADIX: Radix = Radix::new(12);

/// With less than this, key tables are the better use of the budget.
const BUDGET_FOR_LARGE_BASE_BYTES: usize = 40 << 20;
/// This many keys in use at once mean a flood.
const TABLES_FOR_LARGE_BASE: usize = 16;
const TABLES_ON_SMALL_PAGES: usize = 4;
const MAX_TABLES: usize = 1024;
const MAX_COUNTED_KEYS: usize = 4096;

const COUNTING_PERIOD: Duration = Duration::from_secs(1);
/// Higher than for later tables, so that a node with light traffic builds none.
const USES_FOR_FIRST_TABLE: u32 = 64;
/// About where checks without a table have cost as much as building one.
const USES_FOR_TABLE: u32 = 16;
const USES_TO_DISPLACE: u32 = 512;
/// Less than a slot, so that the leader before last is idle.
const IDLE_AFTER: Duration = Duration::from_millis(300);
/// Last uses are noted this coarsely, so that threads seldom write to a shared cache line.
const USE_RESOLUTION_MS: u64 = 32;
/// A caller starts no further table after building for this long.
const BUILDING_TIME: Duration = Duration::from_micros(100);

type Key = [u8; 32];

pub struct Cache {
    backend: Backend,
    key_capacity: usize,
    small_base: OnceLock<Vec<Entry>>,
    large_base: OnceLock<Slot>,
    tables: RwLock<Arc<KeyTables>>,
    builder: Mutex<Builder>,
}

/// The tables of one moment. Their memory is not reused while this is held.
#[derive(Clone, Default)]
pub struct KeyTables(HashMap<Key, Arc<KeyTable>>);

struct KeyTable {
    entries: Slot,
    last_used_ms: AtomicU64,
}

struct Builder {
    arena: Option<Arc<Arena>>,
    /// Checks of keys without a table, since `period_start`.
    uses: HashMap<Key, u32>,
    period_start: Duration,
    large_base: LargeBase,
}

enum LargeBase {
    Allowed,
    Filling { entries: Slot, next_row: usize },
    Settled,
}

/// The clock for the `now` arguments.
pub fn now() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

impl KeyTables {
    /// The table of -A, if there is one. Such a key is a curve point and not of small order.
    pub fn get(&self, key: &Key, now: Duration) -> Option<&[Entry]> {
        let table = self.0.get(key)?;
        let now_ms = now.as_millis() as u64;
        if table.last_used_ms.load(Relaxed) + USE_RESOLUTION_MS <= now_ms {
            table.last_used_ms.store(now_ms, Relaxed);
        }
        Some(&table.entries)
    }

    fn least_recently_used(&self) -> Option<(Key, Duration)> {
        let last_uses = self.0.iter().map(|(key, table)| (*key, table.last_used_ms.load(Relaxed)));
        last_uses.min_by_key(|(_, ms)| *ms).map(|(key, ms)| (key, Duration::from_millis(ms)))
    }
}

impl Cache {
    /// None if the budget has no room even for the small table of the base point.
    pub fn new(backend: Backend, budget_bytes: usize) -> Option<Self> {
        let (large_base, large_base_bytes) = match budget_bytes {
            BUDGET_FOR_LARGE_BASE_BYTES.. => (LargeBase::Allowed, LARGE_BASE_RADIX.table_bytes()),
            _ => (LargeBase::Settled, 0),
        };
        let key_bytes =
            budget_bytes.checked_sub(SMALL_BASE_RADIX.table_bytes() + large_base_bytes)?;
        let builder = Builder {
            arena: None,
            uses: HashMap::default(),
            period_start: Duration::ZERO,
            large_base,
        };
        Some(Self {
            backend,
            key_capacity: (key_bytes / KEY_RADIX.table_bytes()).min(MAX_TABLES),
            small_base: OnceLock::new(),
            large_base: OnceLock::new(),
            tables: RwLock::default(),
            builder: Mutex::new(builder),
        })
    }

    pub fn key_tables(&self) -> Arc<KeyTables> {
        self.tables.read().clone()
    }

    /// The best table of the base point that there is.
    pub fn base(&self) -> Table<'_> {
        if let Some(entries) = self.large_base.get() {
            return Table { radix: LARGE_BASE_RADIX, entries };
        }
        let radix = SMALL_BASE_RADIX;
        let entries = self.small_base.get_or_init(|| {
            let mut entries = vec![IDENTITY; radix.row_start(radix.rows())];
            self.backend.fill(
                ED25519_BASEPOINT_COMPRESSED.as_bytes(),
                radix,
                0..radix.rows(),
                &mut entries,
            );
            entries
        });
        Table { radix, entries }
    }

    /// The bytes of the finished tables.
    pub fn bytes(&self) -> usize {
        self.key_tables().0.len() * KEY_RADIX.table_bytes()
            + self.small_base.get().map_or(0, |_| SMALL_BASE_RADIX.table_bytes())
            + self.large_base.get().map_or(0, |_| LARGE_BASE_RADIX.table_bytes())
    }

    /// Counts checks that had no table, and builds what has been earned. No key may have small order.
    pub fn note_misses(&self, keys: &[&Key], now: Duration) {
        let wants_large_base =
            self.large_base.get().is_none() && self.tables.read().0.len() >= TABLES_FOR_LARGE_BASE;
        if keys.is_empty() && !wants_large_base {
            return;
        }
        let Some(mut builder) = self.builder.try_lock() else { return };
        if now.saturating_sub(builder.period_start) >= COUNTING_PERIOD
            || builder.uses.len() >= MAX_COUNTED_KEYS
        {
            builder.uses.clear();
            builder.period_start = now;
        }
        let started = Instant::now();
        let mut may_build = true;
        for key in keys {
            let uses = builder.uses.entry(**key).or_default();
            *uses = uses.saturating_add(1);
            let uses = *uses;
            if may_build && uses >= USES_FOR_TABLE && self.make_room(key, uses, now) {
                self.build_key_table(&mut builder, key, now);
                may_build = started.elapsed() < BUILDING_TIME;
            }
        }
        if may_build && wants_large_base {
            self.extend_large_base(&mut builder);
        }
    }

    /// Whether `key` should get a table now. Evicts the table that it replaces.
    fn make_room(&self, key: &Key, uses: u32, now: Duration) -> bool {
        let tables = self.key_tables();
        if tables.0.contains_key(key) {
            return false;
        }
        let has_room = tables.0.len() < self.key_capacity;
        // Looking for an idle table reads them all, so a key that was refused asks only now and then.
        if !has_room && !uses.is_multiple_of(USES_FOR_TABLE) {
            return false;
        }
        let Some((oldest, last_used)) = tables.least_recently_used() else {
            return has_room && uses >= USES_FOR_FIRST_TABLE;
        };
        let evicts =
            now.saturating_sub(last_used) >= IDLE_AFTER || (!has_room && uses >= USES_TO_DISPLACE);
        if evicts {
            self.publish(|tables| tables.remove(&oldest));
        }
        evicts || has_room
    }

    fn build_key_table(&self, builder: &mut Builder, key: &Key, now: Duration) {
        if builder.arena.is_none() {
            builder.arena =
                Arena::new(KEY_RADIX.table_bytes(), self.key_capacity, TABLES_ON_SMALL_PAGES).ok();
        }
        // Another thread may still be reading the evicted table. The key's next check tries again.
        let Some(mut entries) = builder.arena.as_ref().and_then(Arena::take) else { return };
        builder.uses.remove(key);
        if self.backend.fill(&negated(key), KEY_RADIX, 0..KEY_RADIX.rows(), &mut entries) {
            let table = KeyTable { entries, last_used_ms: AtomicU64::new(now.as_millis() as u64) };
            self.publish(|tables| tables.insert(*key, Arc::new(table)));
        }
    }

    /// Only the holder of `builder` calls this, so no change is lost.
    fn publish<T>(&self, change: impl FnOnce(&mut HashMap<Key, Arc<KeyTable>>) -> T) {
        let mut tables = KeyTables::clone(&self.key_tables());
        change(&mut tables.0);
        let replaced = std::mem::replace(&mut *self.tables.write(), Arc::new(tables));
        drop(replaced);
    }

    /// Does one row's worth of the work.
    fn extend_large_base(&self, builder: &mut Builder) {
        let radix = LARGE_BASE_RADIX;
        builder.large_base = match std::mem::replace(&mut builder.large_base, LargeBase::Settled) {
            LargeBase::Allowed => {
                match Arena::new(radix.table_bytes(), 1, 0).ok().and_then(|arena| arena.take()) {
                    Some(entries) => LargeBase::Filling { entries, next_row: 0 },
                    None => LargeBase::Settled,
                }
            }
            LargeBase::Filling { entries, next_row } if next_row == radix.rows() => {
                self.large_base.get_or_init(|| entries);
                LargeBase::Settled
            }
            LargeBase::Filling { mut entries, next_row } => {
                self.backend.fill(
                    ED25519_BASEPOINT_COMPRESSED.as_bytes(),
                    radix,
                    next_row..next_row + 1,
                    &mut entries,
                );
                LargeBase::Filling { entries, next_row: next_row + 1 }
            }
            LargeBase::Settled => LargeBase::Settled,
        };
    }
}
