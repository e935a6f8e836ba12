//! Bytes that come last first and are read first to last, with one part of them in memory.
//!
//! The rest waits in a file without a name, so nothing is left of it after a crash. The log
//! may take that file's room back at any time.

use std::io;

use bytes::Bytes;
use keelway_log::{LogReader, TemporaryFile};
use twox_hash::XxHash3_64;

const PART_BYTES: usize = 128 << 10;

/// As an iterator it gives the bytes back, part by part, and ends early if its file has lost them.
/// Both ways may wait for the disk.
pub(super) struct Spool {
    /// The file is beside this log's, and gets its room from it.
    log: LogReader,
    /// The first bytes are `front[room..]`.
    front: Vec<u8>,
    room: usize,
    /// Made when the first part is full.
    file: Option<TemporaryFile>,
    /// One for each part in the file, last part first.
    checksums: Vec<u64>,
}

impl Spool {
    pub(super) fn new(log: LogReader) -> Self {
        Self::in_memory(log, PART_BYTES)
    }

    /// For exactly so many bytes.
    pub(super) fn in_memory(log: LogReader, bytes: usize) -> Self {
        Self { log, front: vec![0; bytes], room: bytes, file: None, checksums: Vec::new() }
    }

    pub(super) fn is_kept(&self) -> bool {
        self.file.as_ref().is_none_or(TemporaryFile::is_kept)
    }

    pub(super) fn prepend(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.room == 0 {
                self.write_front()?;
            }
            let (rest, fitting) = bytes.split_at(bytes.len().saturating_sub(self.room));
            self.room -= fitting.len();
            self.front[self.room..][..fitting.len()].copy_from_slice(fitting);
            bytes = rest;
        }
        Ok(())
    }

    fn write_front(&mut self) -> io::Result<()> {
        let offset = self.end_of_parts();
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.log.temporary_file()?),
        };
        if file.write_all_at(&self.front, offset)? {
            self.checksums.push(XxHash3_64::oneshot(&self.front));
        }
        self.room = self.front.len();
        Ok(())
    }

    fn read_part(&self, file: &TemporaryFile, checksum: u64) -> io::Result<Option<Bytes>> {
        let mut part = vec![0; PART_BYTES];
        if !file.read_exact_at(&mut part, self.end_of_parts())? {
            return Ok(None);
        }
        match XxHash3_64::oneshot(&part) == checksum {
            true => Ok(Some(part.into())),
            false => Err(io::Error::other("the disk gave back other bytes than it was given")),
        }
    }

    fn end_of_parts(&self) -> u64 {
        (self.checksums.len() * PART_BYTES) as u64
    }
}

impl Iterator for Spool {
    type Item = io::Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        if !self.front.is_empty() {
            return Some(Ok(Bytes::from(std::mem::take(&mut self.front)).slice(self.room..)));
        }
        let checksum = self.checksums.pop()?;
        self.read_part(self.file.as_ref()?, checksum).transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keelway_log::{Log, Options, SimDisk};

    use super::*;

    fn spool_of(bytes: &[u8]) -> Spool {
        let log = Log::open(
            Arc::new(SimDisk::new(1)),
            Options { temporary_bytes: 1 << 20, ..Options::new(7, 4 << 20) },
        )
        .unwrap();
        let mut spool = Spool::new(log.reader());
        bytes.rchunks(30_011).for_each(|piece| spool.prepend(piece).unwrap());
        spool
    }

    #[test]
    fn bytes_come_back_in_order_at_every_edge_of_a_part() {
        for len in [0, 1, PART_BYTES - 1, PART_BYTES, PART_BYTES + 1, 3 * PART_BYTES] {
            let bytes: Vec<_> = (0..len).map(|at| (at % 251) as u8).collect();
            assert!(spool_of(&bytes).map(Result::unwrap).collect::<Vec<_>>().concat() == bytes);
        }
    }

    #[test]
    fn a_part_that_changed_on_the_disk_is_never_given() {
        let spool = spool_of(&[7; 3 * PART_BYTES]);
        spool.file.as_ref().unwrap().write_all_at(&[8], 5).unwrap();
        assert_eq!(spool.map(|part| part.is_ok()).collect::<Vec<_>>(), [true, true, false]);
    }
}
