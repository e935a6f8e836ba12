//! A seeded writer that remembers what the log must hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use keelway_log::{Entry, Log, LogError, LogReader, Options, Position, SimDisk};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const TINY: Options = Options {
    chain_version: 7,
    rules: keelway_log::Rules::Keelway,
    limit_bytes: 330 << 10,
    headroom_bytes: 0,
    least_kept_bytes: 256 << 20,
    temporary_bytes: 0,
    segment_bytes: 64 << 10,
    cache_bytes: 16 << 10,
};

/// Metas and blobs by position. A segment's checkpoint stands at its start.
pub type Records = BTreeMap<Position, (Bytes, Bytes)>;

pub fn open(disk: &SimDisk) -> Result<Log, LogError> {
    Log::open(Arc::new(disk.clone()), TINY)
}

pub fn segment_name(segment: u64) -> String {
    format!("{segment:010}.segment")
}

pub fn read_all(reader: &LogReader) -> Result<Records, LogError> {
    let mut records = Records::new();
    for segment in reader.segments() {
        records.insert(Position::start_of(segment), (Bytes::new(), reader.checkpoint(segment)?));
    }
    let mut from = Position::start_of(reader.segments().start);
    loop {
        let page = reader.entries(from, 7)?;
        if page.entries.is_empty() {
            return Ok(records);
        }
        reader.will_read(page.entries.iter().map(|entry| (entry.position, 16 << 10)));
        for entry in page.entries {
            assert!(entry.position >= from && entry.position < page.next);
            from = entry.position.after();
            records.insert(entry.position, (entry.meta, reader.blob(entry.position)?));
        }
        from = page.next;
    }
}

pub struct Model {
    pub random: ChaCha8Rng,
    pub committed: Records,
    /// The commit that is under way, which a crash may keep or lose.
    pub in_doubt: Records,
    /// Nothing from this segment on may be missing.
    pub kept_from: u64,
    pub most_blob_bytes: usize,
    /// Whether most blobs are appended as replaceable.
    pub has_replaceable_blobs: bool,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            committed: Records::new(),
            in_doubt: Records::new(),
            kept_from: 0,
            most_blob_bytes: 9000,
            has_replaceable_blobs: false,
        }
    }

    /// Often all one value, so that blocks of different attempts are alike.
    fn bytes(&mut self, most: usize) -> Bytes {
        let mut bytes = vec![0xAB; self.random.random_range(0..=most)];
        if self.random.random() {
            self.random.fill(&mut bytes[..]);
        }
        bytes.into()
    }

    pub fn append(&mut self, log: &mut Log) {
        if log.pending_bytes() == 0 && log.wants_new_segment() {
            let checkpoint = self.bytes(300);
            log.start_segment(checkpoint.clone());
            let is_new = log.reader().segments().is_empty();
            let segment = if is_new { 0 } else { log.end_in_flight().segment() + 1 };
            self.in_doubt.insert(Position::start_of(segment), (Bytes::new(), checkpoint));
        }
        for _ in 0..self.random.random_range(1..4) {
            let (meta, blob) = (self.bytes(255), self.bytes(self.most_blob_bytes));
            let position = match self.has_replaceable_blobs && blob.len() % 4 > 0 {
                true => log.append_replaceable(&meta, blob.clone()),
                false => log.append(&meta, blob.clone()),
            };
            assert_eq!(log.blob(position).unwrap(), blob);
            assert!(self.committed.last_key_value().is_none_or(|(last, _)| *last < position));
            self.in_doubt.insert(position, (meta, blob));
        }
    }

    pub fn commit(&mut self, log: &mut Log) -> Result<(), LogError> {
        log.commit()?;
        self.committed.append(&mut self.in_doubt);
        self.trim(log)
    }

    pub fn trim(&mut self, log: &mut Log) -> Result<(), LogError> {
        while let Some(segment) = log.segment_to_trim() {
            self.kept_from = self.kept_from.max(segment + 1);
            log.trim_through(segment)?;
        }
        Ok(())
    }

    pub fn write(&mut self, log: &mut Log, commits: usize) -> Result<(), LogError> {
        (0..commits).try_for_each(|_| {
            self.append(log);
            self.commit(log)
        })
    }

    /// Checks that the log holds every commit, and all or none of the one in doubt. What it shows
    /// now, it must show for ever.
    pub fn check(&mut self, reader: &LogReader) {
        let found = read_all(reader).unwrap();
        if self.in_doubt.keys().any(|position| found.contains_key(position)) {
            self.committed.append(&mut self.in_doubt);
        }
        self.in_doubt.clear();
        let oldest = reader.segments().start;
        let mut visited = Vec::new();
        let note = |entry: &Entry| {
            visited.push(entry.clone());
            Ok::<_, LogError>(())
        };
        reader.visit_entries(oldest, note).unwrap();
        assert_eq!(
            visited,
            reader.entries(Position::start_of(oldest), usize::MAX).unwrap().entries
        );
        assert!(oldest <= self.kept_from, "segment {} was lost", self.kept_from);
        let expected = self.committed.range(Position::start_of(oldest)..);
        assert!(
            found.iter().eq(expected.clone()),
            "found {:?}, expected {:?}",
            found.keys(),
            expected.map(|record| record.0).collect::<Vec<_>>()
        );
    }
}
