//! What a [commit copy](crate::commit_copy) that fails its checksum still says about a faulty commit.
//!
//! A power cut can tear both, and then nobody saw the commit. Damage can hit both after readers saw it. A power cut
//! leaves each sector old or new, so a fault within a new sector is damage. But an old sector can look almost like the
//! new one, so likeness proves nothing. Instead the copy is mended until its checksum holds, which is right in both cases.

use std::ops::Range;

use crate::commit_copy::{CommitCopy, HEAD_BYTES};
use crate::format::{COMMIT_HEAD_BYTES, CommitHead, SUM_BYTES, Secret, put};
use crate::{BLOCK_BYTES, Position};

/// The least that a drive writes at once.
pub const SECTOR_BYTES: usize = 512;
/// Before each part of a copy: its offset in the commit, and its length.
const PART_HEAD_BYTES: usize = 2 * size_of::<u32>();
const LENGTH: usize = HEAD_BYTES - size_of::<u32>();
/// After the commit's offsets and the number of parts.
const FIRST_PART: usize = HEAD_BYTES + 3 * size_of::<u32>();
const COMMIT_HEAD: usize = FIRST_PART + PART_HEAD_BYTES;
/// Each bit of so many parts' offsets and lengths is tried together with the commit's bytes.
const MOST_PART_HEADS: usize = 8;
/// Each place where the copy and its commit differ doubles the tries.
const MOST_DIFFERENCES: usize = 6;
/// If too many bytes differ, they count as one place unless so many equal ones lie between them.
const PLACES_APART: usize = 16;
/// The checksum may be what is damaged. This many of its bytes still rule out chance.
const LEAST_EQUAL_SUM_BYTES: usize = 6;

/// The bytes of a ring's slot, which start with no sound copy.
pub struct FaultyCopy<'a> {
    secret: Secret,
    position: Position,
    bytes: &'a [u8],
}

fn number_at(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
}

fn equal_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).filter(|(a, b)| a == b).count()
}

impl<'a> FaultyCopy<'a> {
    /// `None` unless both places where a copy has the log's secret have most of it. A commit has it only in the first.
    pub fn new(secret: Secret, position: Position, bytes: &'a [u8]) -> Option<Self> {
        let start = bytes.get(..COMMIT_HEAD + COMMIT_HEAD_BYTES)?;
        let has_secret = |at: usize| {
            2 * equal_bytes(&start[at + SUM_BYTES..], &secret.0.to_le_bytes()) >= SUM_BYTES
        };
        (has_secret(0) && has_secret(COMMIT_HEAD)).then_some(Self { secret, position, bytes })
    }

    fn stated_start(&self) -> u32 {
        number_at(self.bytes, HEAD_BYTES).expect("its length was checked") as u32
    }

    fn head_at(&self, start: u32, bytes: &[u8]) -> Option<CommitHead> {
        CommitHead::parse(self.secret, Position::new(self.position.segment(), start), bytes)
    }

    fn has_head_of(&self, start: u32) -> bool {
        self.head_at(start, &self.bytes[COMMIT_HEAD..]).is_some()
    }

    /// Where its commit starts, if that is certain. A reused file also has copies from its last use.
    pub fn commit_start(&self) -> Option<u32> {
        Some(self.stated_start()).filter(|&start| self.has_head_of(start))
    }

    /// The length of the commit at `start`, if this may be its copy.
    pub fn commit_bytes(&self, start: u32) -> Option<usize> {
        let by_head = self.head_at(start, &self.bytes[COMMIT_HEAD..]).map(|it| it.len as usize);
        let stated = || number_at(self.bytes, HEAD_BYTES + 4)?.checked_sub(start as usize);
        by_head.or_else(|| stated().filter(|_| self.stated_start() == start))
    }

    /// The copy as it was written, if one bit is wrong. Or else if the `commit` at `start` is right wherever the
    /// copy's parts are not, and at most one bit is wrong in the lengths and offsets that lead to them.
    pub fn mend(&self, start: u32, commit: &[u8]) -> Option<CommitCopy> {
        let mut bytes = self.bytes.to_vec();
        // These fields are known without the copy.
        put(&self.secret, &mut bytes[SUM_BYTES..]);
        put(&start, &mut bytes[HEAD_BYTES..]);
        put(&0_u32, &mut bytes[FIRST_PART..]);
        if let Some(head) =
            self.head_at(start, commit).or(self.head_at(start, &bytes[COMMIT_HEAD..]))
        {
            let end = head.len.checked_next_multiple_of(BLOCK_BYTES as u32)?.checked_add(start)?;
            put(&end, &mut bytes[HEAD_BYTES + size_of::<u32>()..]);
        }
        if let Some(copy) = self.mend_from(&bytes, commit).or_else(|| self.mend_bit()) {
            return Some(copy);
        }
        let len = CommitCopy::stated_len(self.secret, &bytes).unwrap_or(0).min(bytes.len());
        let heads = part_heads(&bytes[..len]).skip(1).take(MOST_PART_HEADS);
        let framing = (LENGTH..COMMIT_HEAD).chain(heads.flat_map(|at| at..at + PART_HEAD_BYTES));
        Vec::from_iter(framing.flat_map(|at| 8 * at..8 * (at + 1))).into_iter().find_map(|bit| {
            bytes[bit / 8] ^= 1 << (bit % 8);
            let copy = self.mend_from(&bytes, commit);
            bytes[bit / 8] ^= 1 << (bit % 8);
            copy
        })
    }

    /// Whether this is the copy of the `commit` at `start`, and has a fault that no power cut leaves.
    pub fn is_damaged(&self, start: u32, commit: &[u8]) -> bool {
        let has_sum_of_commit = || {
            let sums = [0, COMMIT_HEAD_BYTES - SUM_BYTES].map(|at| at..at + SUM_BYTES);
            self.head_at(start, commit).is_some()
                && sums.into_iter().any(|it| self.bytes[COMMIT_HEAD..][it.clone()] == commit[it])
        };
        let is_first_sector_new = self.has_head_of(start) || has_sum_of_commit();
        let may_be_torn = self.commit_start() == Some(start)
            && CommitCopy::stated_len(self.secret, self.bytes).is_some_and(|it| it > SECTOR_BYTES);
        is_first_sector_new && !may_be_torn
    }

    fn mend_bit(&self) -> Option<CommitCopy> {
        // If its start is faulty, the bit is there. So a copy from the file's last use costs little.
        let stated = self.commit_start().and(CommitCopy::stated_len(self.secret, self.bytes));
        let len = stated.unwrap_or(0).max(COMMIT_HEAD + COMMIT_HEAD_BYTES);
        let mut bytes = self.bytes.to_vec();
        (0..8 * len.min(bytes.len())).find_map(|bit| {
            bytes[bit / 8] ^= 1 << (bit % 8);
            let copy = CommitCopy::parse(self.secret, self.position, &bytes);
            bytes[bit / 8] ^= 1 << (bit % 8);
            copy
        })
    }

    /// Tries each choice between the two at each place where they differ.
    fn mend_from(&self, slot: &[u8], commit: &[u8]) -> Option<CommitCopy> {
        let own = slot.get(..CommitCopy::stated_len(self.secret, slot)?)?;
        let by_commit = with_parts_from(own, commit)?;
        let differing = Vec::from_iter((0..own.len()).filter(|&at| own[at] != by_commit[at]));
        let apart = if differing.len() > MOST_DIFFERENCES { PLACES_APART } else { 0 };
        let mut places = Vec::<Range<usize>>::new();
        for at in differing {
            match places.last_mut().filter(|it| at < it.end + apart) {
                Some(place) => place.end = at + 1,
                None => places.push(at..at + 1),
            }
        }
        let all_or_none = [0, usize::MAX];
        let mixed = 1..1 << if places.len() <= MOST_DIFFERENCES { places.len() } else { 0 };
        all_or_none.into_iter().chain(mixed).find_map(|choice| {
            let mut bytes = own.to_vec();
            for (number, place) in places.iter().enumerate() {
                if choice.rotate_right(number as u32) & 1 == 1 {
                    bytes[place.clone()].copy_from_slice(&by_commit[place.clone()]);
                }
            }
            self.secret.seal(self.position, &mut bytes);
            (equal_bytes(&bytes[..SUM_BYTES], own) >= LEAST_EQUAL_SUM_BYTES).then_some(())?;
            CommitCopy::parse(self.secret, self.position, &bytes)
        })
    }
}

/// Where each part's offset and length lie in a `copy`, as far as the lengths lead.
fn part_heads(copy: &[u8]) -> impl Iterator<Item = usize> {
    let next = |&at: &usize| Some(at + PART_HEAD_BYTES + number_at(copy, at + size_of::<u32>())?);
    std::iter::successors(Some(FIRST_PART), next)
        .take_while(|at| at + PART_HEAD_BYTES <= copy.len())
}

/// The `copy` with the bytes that the `commit` has for each of its parts.
fn with_parts_from(copy: &[u8], commit: &[u8]) -> Option<Vec<u8>> {
    (copy.len() >= COMMIT_HEAD).then_some(())?;
    let mut bytes = copy.to_vec();
    for head in part_heads(copy) {
        let (offset, len) = (number_at(copy, head)?, number_at(copy, head + size_of::<u32>())?);
        let part = bytes.get_mut(head + PART_HEAD_BYTES..)?.get_mut(..len)?;
        part.copy_from_slice(commit.get(offset..offset + len)?);
    }
    Some(bytes)
}
