//! What particular file systems do when they are full. These tests mount images, so they need root:
//! `.ci/run full_disks` runs them.

use std::fs::File;
use std::process::Command;

use keelway_log::{BLOCK_BYTES, Blocks, Disk, RealDisk};
use rustix::fs::{FallocateFlags, fallocate};

struct Mount(tempfile::TempDir);

impl Mount {
    fn new(file_system: &str) -> Self {
        let mount = Self(tempfile::tempdir().unwrap());
        let script = format!(
            "truncate -s 400M image && mkfs.{file_system} -q image && mkdir disk && mount -o loop image disk"
        );
        assert!(mount.run(&script));
        mount
    }

    fn run(&self, script: &str) -> bool {
        let status = Command::new("sh").args(["-c", script]).current_dir(&self.0).status();
        status.is_ok_and(|it| it.success())
    }

    fn disk(&self) -> RealDisk {
        RealDisk::open(self.0.path().join("disk")).unwrap()
    }

    fn fill(&self) {
        let filler = File::create(self.0.path().join("disk/filler")).unwrap();
        for step in [1 << 20, 4096] {
            let end = || filler.metadata().unwrap().len();
            while fallocate(&filler, FallocateFlags::empty(), end(), step).is_ok() {}
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.run("umount disk");
    }
}

#[test]
#[ignore = "needs root and mkfs.xfs"]
fn the_reserve_makes_room_for_a_file_on_a_full_xfs() {
    let mount = Mount::new("xfs");
    let disk = mount.disk();
    disk.with_reserve(|| Ok(())).unwrap();
    mount.fill();
    assert!(disk.open_or_create("socket").is_err());
    disk.with_reserve(|| disk.open_or_create("socket")).unwrap();
}

#[test]
#[ignore = "needs root and mkfs.btrfs"]
fn a_file_for_overwriting_takes_a_write_on_a_full_btrfs() {
    let mount = Mount::new("btrfs");
    let (disk, block) = (mount.disk(), Blocks::holding(&[1; BLOCK_BYTES]));
    let files = [disk.open_or_create("plain"), disk.open_for_overwriting("takeover")];
    let write = |file: &std::sync::Arc<dyn keelway_log::DiskFile>| file.write_durably(0, &block);
    let files = files.map(Result::unwrap);
    files.iter().try_for_each(write).unwrap();
    mount.fill();
    assert_eq!(files.each_ref().map(|file| write(file).is_ok()), [false, true]);
}
