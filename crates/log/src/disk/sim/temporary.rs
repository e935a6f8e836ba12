//! A file without a name, which takes room on a [`SimDisk`] until it is dropped.

use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;

use super::SimDisk;

pub struct SimTemporary {
    disk: SimDisk,
    bytes: Mutex<Vec<u8>>,
}

impl SimTemporary {
    pub fn new(disk: SimDisk) -> Self {
        Self { disk, bytes: Mutex::default() }
    }
}

impl FileExt for SimTemporary {
    fn read_at(&self, out: &mut [u8], offset: u64) -> io::Result<usize> {
        self.bytes.lock().get(offset as usize..).unwrap_or_default().read(out)
    }

    fn write_at(&self, new: &[u8], offset: u64) -> io::Result<usize> {
        let (mut bytes, mut state) = (self.bytes.lock(), self.disk.0.lock());
        let len = bytes.len().max(offset as usize + new.len());
        let growth = (len - bytes.len()) as u64;
        if state.free_bytes().is_some_and(|free| growth > free) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.temporary_bytes += growth;
        state.most_used_bytes =
            state.most_used_bytes.max(state.used_bytes() + state.temporary_bytes);
        bytes.resize(len, 0);
        bytes[offset as usize..][..new.len()].copy_from_slice(new);
        Ok(new.len())
    }
}

impl Drop for SimTemporary {
    fn drop(&mut self) {
        self.disk.0.lock().temporary_bytes -= self.bytes.get_mut().len() as u64;
    }
}
