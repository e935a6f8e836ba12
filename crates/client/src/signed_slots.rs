//! The host's durable note of the slots that it has begun to sign. docs/file-formats.md has the format, which the
//! clients in other languages share.
//!
//! The notes form groups, split where the slots have jumped. Each group is pruned by itself, so the notes of a
//! clock that was ahead don't make the present look old.

use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path};

/// A slot below so many noted ones of its group counts as begun, since its note may have been deleted.
const MOST_HIGHER: usize = 256;
/// Twice that, so that a listing which races with another process's deletions still finds enough.
const KEPT: usize = 2 * MOST_HIGHER;
/// The top group may be split below so many of its highest notes. The rest still refuse what was deleted.
const NOTES_AFTER_JUMP: Range<usize> = 128..192;
const MOST_JUMPS: usize = 4;

/// Whether the roots of this attempt may be signed. If so, no other attempt at the slot ever may.
pub(crate) fn claim(
    folder: &Path,
    chain_version: u32,
    slot: u64,
    attempt: &[u8],
) -> io::Result<bool> {
    let folder = path::absolute(folder)?;
    if !folder.is_dir() {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        File::open(folder.parent().unwrap_or(&folder))?.sync_all()?;
    }
    let (prefix, attempt) = (format!("{chain_version}-"), hex::encode(attempt));
    let path_of = |slot: u64| folder.join(format!("{prefix}{slot}"));
    match File::create_new(path_of(slot)) {
        Ok(mut file) => file.write_all(format!("{attempt}\n").as_bytes())?,
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
        Err(_) if fs::read(path_of(slot))?.trim_ascii() != attempt.as_bytes() => return Ok(false),
        Err(_) => {}
    }
    File::open(path_of(slot))?.sync_all()?;
    File::open(&folder)?.sync_all()?;

    let jumps = read_jumps(&path_of(0))?;
    let mut noted = Vec::new();
    for entry in folder.read_dir()? {
        let name = entry?.file_name();
        noted.extend(name.to_str().and_then(|it| it.strip_prefix(&prefix)?.parse::<u64>().ok()));
    }
    // Neither step is needed for safety.
    match judge(slot, noted, &jumps) {
        Verdict::Refuse => return Ok(false),
        Verdict::Split(jumps) => _ = write_jumps(&folder, &path_of(0), &jumps),
        Verdict::Prune(old) => old.into_iter().for_each(|it| _ = fs::remove_file(path_of(it))),
    }
    Ok(true)
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Refuse,
    /// Sign, and store these jumps.
    Split(Vec<u64>),
    /// Sign, and delete these notes.
    Prune(Vec<u64>),
}

fn judge(slot: u64, noted: impl IntoIterator<Item = u64>, jumps: &[u64]) -> Verdict {
    let (past, ahead) = jumps.split_at(jumps.partition_point(|&it| it <= slot));
    let slots = *past.last().unwrap_or(&1)..=ahead.first().map_or(u64::MAX, |next| next - 1);
    let mut group = Vec::from_iter(noted.into_iter().filter(|it| slots.contains(it)));
    group.sort_unstable_by(|one, other| other.cmp(one));
    if group.get(MOST_HIGHER - 1).is_some_and(|&it| it > slot) {
        return Verdict::Refuse;
    }
    // A group that has been split has no notes to spare for a second split.
    match find_jump(&group).filter(|it| ahead.is_empty() && !jumps.contains(it)) {
        Some(jump) => {
            Verdict::Split([&past[past.len().saturating_sub(MOST_JUMPS - 1)..], &[jump]].concat())
        }
        None => Verdict::Prune(group.into_iter().skip(KEPT).collect()),
    }
}

/// The first slot after a gap that is wider than all the notes above it.
fn find_jump(group: &[u64]) -> Option<u64> {
    NOTES_AFTER_JUMP.into_iter().find_map(|above| {
        let first = *group.get(above - 1)?;
        group.get(above).is_none_or(|before| first - before > group[0] - first).then_some(first)
    })
}

/// They take the place of slot 0's note. So a program that prunes all notes as one group deletes them too.
fn read_jumps(path: &Path) -> io::Result<Vec<u64>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        bytes => bytes?,
    };
    let list =
        str::from_utf8(&bytes).ok().and_then(|it| it.strip_prefix("jumps ")?.strip_suffix('\n'));
    let jumps = list.and_then(|it| it.split(' ').map(|it| it.parse().ok()).collect());
    let mut jumps: Vec<u64> = jumps.unwrap_or_default();
    jumps.sort_unstable();
    Ok(jumps)
}

fn write_jumps(folder: &Path, path: &Path, jumps: &[u64]) -> io::Result<()> {
    let new = folder.join(format!("new-{:016x}", RandomState::new().hash_one(())));
    let list: String = jumps.iter().map(|it| format!(" {it}")).collect();
    fs::write(&new, format!("jumps{list}\n"))?;
    File::open(&new)?.sync_all()?;
    fs::rename(new, path)?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// A folder in memory. A slot whose file is there has one attempt, so only the `deleted` ones are at risk.
    #[derive(Default)]
    struct Model {
        noted: BTreeSet<u64>,
        jumps: Vec<u64>,
        deleted: BTreeSet<u64>,
        splits: usize,
    }

    impl Model {
        fn claim(&mut self, slot: u64, knows_jumps: bool) {
            let is_new_attempt = self.noted.insert(slot);
            let highest_first = self.noted.iter().rev().copied();
            let verdict = match knows_jumps {
                true => judge(slot, highest_first, &self.jumps),
                false if self.noted.range(slot + 1..).count() >= MOST_HIGHER => Verdict::Refuse,
                false => Verdict::Prune(highest_first.skip(KEPT).collect()),
            };
            assert!(verdict == Verdict::Refuse || !is_new_attempt || !self.deleted.contains(&slot));
            match verdict {
                Verdict::Refuse => {}
                Verdict::Split(jumps) => (self.jumps, self.splits) = (jumps, self.splits + 1),
                Verdict::Prune(old) => {
                    // The jumps are the lowest file.
                    if !knows_jumps && self.noted.len() >= KEPT {
                        self.jumps.clear();
                    }
                    old.iter().for_each(|it| _ = self.noted.remove(it));
                    self.deleted.extend(old);
                }
            }
        }

        /// The highest deleted slot of a group has the fewest notes above it.
        fn assert_refuses_deleted(&self, seed: u64) {
            for &end in self.jumps.iter().chain([&u64::MAX]) {
                let Some(&slot) = self.deleted.range(..end).next_back() else { continue };
                let verdict = judge(slot, self.noted.iter().copied(), &self.jumps);
                assert_eq!(verdict, Verdict::Refuse, "slot {slot} of seed {seed}");
                assert!(self.noted.range(slot + 1..).count() >= MOST_HIGHER);
            }
        }
    }

    /// Bug 13501. The tip jumps ahead, comes back to where it was, or goes anywhere below.
    #[test]
    fn no_jumps_and_no_program_that_knows_none_get_a_slot_signed_twice() {
        let (mut splits, mut deleted) = (0, 0);
        for seed in 0..200 {
            let (mut random, mut model) = (ChaCha8Rng::seed_from_u64(seed), Model::default());
            let mut run_ends = vec![1];
            for _ in 0..30 {
                let top = *model.noted.last().unwrap_or(&1);
                let first = match random.random_range(0..5) {
                    0 | 1 => top + random.random_range(1..5000),
                    2 | 3 => *run_ends.choose(&mut random).unwrap(),
                    _ => random.random_range(1..=top),
                };
                let end = first + random.random_range(1..300);
                let knows_jumps = seed % 2 == 0 || random.random_bool(0.7);
                (first..end).for_each(|slot| model.claim(slot, knows_jumps));
                model.assert_refuses_deleted(seed);
                run_ends.push(end);
            }
            (splits, deleted) = (splits + model.splits, deleted + model.deleted.len());
        }
        assert!(splits > 200 && deleted > 20_000, "{splits} {deleted}");
    }

    #[test]
    fn a_slot_is_signed_only_under_its_first_attempt() {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("key.signed");
        let claim = |chain, slot, attempt| claim(&folder, chain, slot, &[attempt; 16]).unwrap();
        assert_eq!([claim(7, 5, 0xab), claim(7, 5, 2), claim(7, 5, 0xab)], [true, false, true]);
        assert_eq!(fs::read_to_string(folder.join("7-5")).unwrap(), "ab".repeat(16) + "\n");
        assert!(claim(7, 4, 2) && claim(8, 5, 2));
        fs::write(folder.join("7-6"), "").unwrap();
        assert!(!claim(7, 6, 1));
    }

    #[test]
    fn a_slot_whose_note_was_deleted_is_never_signed_again() {
        let top = tempfile::tempdir().unwrap();
        let claim = |slot, attempt| claim(top.path(), 7, slot, &[attempt; 16]).unwrap();
        assert!(claim(5, 1));
        (1..600).for_each(|it| drop(File::create(top.path().join(format!("7-{}", it * 10)))));
        assert!(claim(6000, 1));
        assert_eq!(top.path().read_dir().unwrap().count(), KEPT);
        assert_eq!([claim(5, 2), claim(3449, 2), claim(3461, 2)], [false, false, true]);
    }
}
