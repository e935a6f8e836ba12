//! A block that is being fetched. Sets from the log and from peers pass the same [`BlockCheck`],
//! and their bytes wait on the disk, so a fetch takes the same memory whatever the block's size.
//! Bytes that find no room there are fetched [again](Parts) when they are read.

mod guessers;
mod kept;
mod parts;
mod spool;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use keelway_fragment::alpenglow::Alpenglow;
use keelway_fragment::running_root::RunningRoot;
use keelway_fragment::{ProvenData, PublicKey, Root, SignedChecksum, SignedSet, WholeSet};
use keelway_ledger::{LedgerError, torn_sets};
use keelway_sequencer::Arrival;
use keelway_stream::archive::{Archive, Holdings};
use keelway_stream::proto::SetEnd;
use parking_lot::Mutex;

use self::guessers::Guessers;
pub use self::kept::Kept;
pub use self::parts::Parts;
use self::spool::Spool;
use crate::Gain;
use crate::fetch::{BlockCheck, adjacent_sets, proven_sets};
use crate::history::BlockName;

/// The end of a block, as far back as it has been found.
pub struct Draft {
    source: Source,
    id: Root,
    /// Kept from the start, since the schedule may let go of the slot meanwhile.
    leader: PublicKey,
    /// Locked while the disk is waited for. `None` once it is finished.
    work: Mutex<Option<Work>>,
    wanted: Mutex<Option<Root>>,
    is_remade: bool,
}

/// Where a block's sets come from, in either pass.
#[derive(Clone)]
struct Source {
    drafts: Drafts,
    slot: u64,
    /// Without it, only the log can give sets.
    leader: Option<PublicKey>,
    is_for_log: bool,
    givers: Arc<Mutex<BTreeSet<PublicKey>>>,
}

struct Work {
    check: BlockCheck,
    guessers: Guessers,
    /// A peer's guess has turned out wrong since the last [`Draft::try_other_peers`].
    has_begun_again: bool,
    /// If the block is to be logged, the spool takes whole sets and not only the block's bytes.
    to_log: Option<ToLog>,
    /// An error here ends the fetch.
    spool: io::Result<Spool>,
    bytes: u32,
    /// How far each end of a batch is from the end of the block, last first.
    batch_ends: Vec<u32>,
    /// Last first, each with its own root.
    sets: Vec<SetEnd>,
    /// The chained root of each.
    chained_roots: Vec<Root>,
    log_error: Option<LedgerError>,
}

struct ToLog {
    leader: PublicKey,
    /// One for each set, last first.
    checksums: Vec<SignedChecksum>,
}

/// What all drafts of a node start from.
#[derive(Clone)]
pub struct Drafts {
    /// Its log.
    pub archive: Archive,
    /// Its chain.
    pub chain_version: u16,
}

/// A whole block that keeps every rule.
#[derive(Clone)]
pub struct Found<P = Parts> {
    /// Its parent's slot.
    pub parent_slot: u64,
    /// Its parent's id.
    pub parent_id: Root,
    /// Its id, even if it was sought by its Alpenglow id.
    pub id: Root,
    /// Under Solana's rules, if it has a header.
    pub alpenglow: Option<Alpenglow>,
    /// Its size.
    pub bytes: u32,
    /// Offsets in the block at which a batch ends.
    pub batch_ends: Vec<u32>,
    /// Its sets, in order, each with the [running root](keelway_fragment::running_root) there.
    pub sets: Vec<SetEnd>,
    /// Its bytes.
    pub parts: P,
}

impl<P> Found<P> {
    /// Puts other `parts` in place of its bytes, and also returns those.
    pub fn replace_parts<Q>(self, parts: Q) -> (Found<Q>, P) {
        let Self { parent_slot, parent_id, id, alpenglow, bytes, batch_ends, sets, parts: own } =
            self;
        (Found { parent_slot, parent_id, id, alpenglow, bytes, batch_ends, sets, parts }, own)
    }
}

/// Why a fetch gave no block.
#[derive(Debug)]
pub enum Unfound {
    /// No source had a set, or the sets break a rule.
    Missing,
    /// The log has a set that it can't read, and no peer made up for that.
    DamagedLog(LedgerError),
    /// The bytes could not be written.
    Unwritable(io::Error),
    /// The next bytes found no room. Have peers add to this draft, and then read on.
    Again(Arc<Draft>),
}

/// Each of these reads what the log has of the block, and so waits for the disk.
impl Drafts {
    /// The block, if the log alone has it. Its sets were checked when they were logged.
    pub fn read_log(&self, block: BlockName) -> Result<Found, Unfound> {
        let source = self.source(block.0, None, false);
        source.whole_work(block.1).finish(source)
    }

    /// A draft for a caller. Peers can add only sets that the slot's scheduled `leader` signed.
    pub fn for_caller(&self, block: BlockName, leader: PublicKey) -> Draft {
        self.draft(block, leader, false)
    }

    /// The same for a block that is to be logged. It ends with [`Draft::finish_late`].
    pub fn for_log(&self, block: BlockName, leader: PublicKey) -> Draft {
        self.draft(block, leader, true)
    }

    /// The same for a block that Solana's switch to Alpenglow has made again, and that the chain descends from.
    pub fn for_remade(&self, block: BlockName, leader: PublicKey) -> Draft {
        Draft { is_remade: true, ..self.for_log(block, leader) }
    }

    /// The block in memory, if these `images` alone make it whole. They are last first.
    pub fn of_images(
        &self,
        (slot, id): BlockName,
        leader: PublicKey,
        images: Vec<Bytes>,
    ) -> Option<Found<Bytes>> {
        let source = self.source(slot, Some(leader), false);
        let spool =
            Spool::in_memory(self.archive.reader().clone(), images.iter().map(Bytes::len).sum());
        let mut work = source.empty_work(BlockCheck::new(self.chain_version, slot, id), spool);
        proven_sets(images, id, leader).for_each(|set| _ = work.add_signed(&set, false));
        let (found, mut parts) = work.finish(source).ok()?.replace_parts(());
        Some(found.replace_parts(parts.next()?.ok()?).0)
    }

    fn draft(&self, (slot, id): BlockName, leader: PublicKey, is_for_log: bool) -> Draft {
        let source = self.source(slot, Some(leader), is_for_log);
        let work = source.whole_work(id);
        Draft::new(source, leader, work)
    }

    fn source(&self, slot: u64, leader: Option<PublicKey>, is_for_log: bool) -> Source {
        Source { drafts: self.clone(), slot, leader, is_for_log, givers: Arc::default() }
    }
}

impl Source {
    fn whole_work(&self, id: Root) -> Work {
        let check = BlockCheck::new(self.drafts.chain_version, self.slot, id);
        self.work(check, Spool::new(self.drafts.archive.reader().clone()))
    }

    fn work(&self, check: BlockCheck, spool: Spool) -> Work {
        let mut work = self.empty_work(check, spool);
        work.log_error = work.add_from_log(&self.drafts.archive, self.slot).err();
        // No peer has been asked yet.
        Work { has_begun_again: false, ..work }
    }

    fn empty_work(&self, check: BlockCheck, spool: Spool) -> Work {
        let check = check.under(self.drafts.archive.rules_of(self.slot));
        let leader = self.leader.filter(|_| self.is_for_log);
        Work {
            check,
            guessers: Guessers::default(),
            has_begun_again: false,
            to_log: leader.map(|leader| ToLog { leader, checksums: Vec::new() }),
            spool: Ok(spool),
            bytes: 0,
            batch_ends: Vec::new(),
            sets: Vec::new(),
            chained_roots: Vec::new(),
            log_error: None,
        }
    }
}

impl std::fmt::Debug for Draft {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "a draft of slot {}", self.slot())
    }
}

impl Draft {
    fn new(source: Source, leader: PublicKey, work: Work) -> Self {
        let (id, wanted) = (work.check.id, Mutex::new(work.wanted()));
        Self { source, id, leader, wanted, work: Mutex::new(Some(work)), is_remade: false }
    }

    /// The root of the next set. `None` once no further set is of any use.
    pub fn wanted(&self) -> Option<Root> {
        *self.wanted.lock()
    }

    /// The block, if it is whole. Nothing is added afterwards. It may wait for the disk.
    pub fn finish(&self) -> Result<Found, Unfound> {
        assert!(
            !self.source.is_for_log,
            "a draft for the log holds images, and not a block's bytes"
        );
        let mut work = self.work.lock().take().ok_or(Unfound::Missing)?;
        // The log may have got the rest while peers were asked in vain.
        work.log_error = work.add_from_log(&self.source.drafts.archive, self.slot()).err();
        work.finish(self.source.clone())
    }

    /// What the ledger must log of a draft from [`Drafts::for_log`], in order. Both this and each
    /// item may wait for the disk.
    pub fn finish_late(
        &self,
    ) -> Result<impl Iterator<Item = Result<Arrival, Unfound>> + use<>, Unfound> {
        let mut work = self.work.lock().take().ok_or(Unfound::Missing)?;
        let mut checksums = work.to_log.take().ok_or(Unfound::Missing)?.checksums;
        let is_rival = torn_sets(self.source.drafts.archive.reader()).any(|(_, torn)| {
            torn.key.slot == self.slot() && work.sets.iter().all(|set| *set.root != torn.root)
        });
        let is_remade = self.is_remade && work.check.alpenglow().is_some();
        let Found { sets, mut parts, .. } = work.finish(self.source.clone())?;
        let check = self.source.drafts.archive.check_late(self.slot());
        let mut check = check.map_err(Unfound::DamagedLog)?;
        let first = match is_remade {
            true => {
                check.pass_over_all();
                Some(Ok(Arrival::Remade(self.slot())))
            }
            false => is_rival.then(|| Ok(Arrival::RivalOfTorn(self.slot()))),
        };
        let mut read = BytesMut::new();
        let mut read_set = move || {
            let Some(set) = sets.get(sets.len() - checksums.len()) else { return Ok(None) };
            while read.len() < set.bytes as usize {
                read.extend_from_slice(&parts.next().ok_or(Unfound::Missing)??);
            }
            let image = read.split_to(set.bytes as usize).freeze();
            let changed = || Unfound::Unwritable(io::Error::other("a set has changed on the disk"));
            let set = checksums.pop().and_then(|it| it.restore(image)).ok_or_else(changed)?;
            check.next(set).map(Some).map_err(Unfound::DamagedLog)
        };
        Ok(first.into_iter().chain(std::iter::from_fn(move || read_set().transpose())))
    }

    /// Checks and adds a peer's answer to a request for `root`. It waits for the disk.
    pub fn add_images(&self, peer: PublicKey, images: Vec<Bytes>, root: Root) -> Gain {
        let may_guess = self.work.lock().as_ref().is_some_and(|work| work.check.may_guess());
        let sets = match may_guess {
            true => adjacent_sets(images, self.leader),
            false => proven_sets(images, root, self.leader).collect(),
        };
        if sets.is_empty() { Gain::default() } else { self.add(peer, &sets, root) }
    }

    /// Adds the sets that nobody gave first, and returns what they added. Then it goes
    /// on from the log, since two versions of a block often share their first sets.
    fn add(&self, peer: PublicKey, sets: &[SignedSet], asked: Root) -> Gain {
        let Some(work) = &mut *self.work.lock() else { return Gain::default() };
        let mut gain = Gain::default();
        if !work.guessers.may_add(Some(&peer)) {
            return gain;
        }
        // An answer to an earlier try's request does not say that the peer has this id.
        let may_guess =
            work.guessers.may_guess(Some(&peer)) && (asked == self.id || !work.sets.is_empty());
        for set in sets.iter().filter(|set| work.add_signed(set, may_guess)) {
            gain.added += u32::from(set.coding().shape.k);
            gain.added_bytes += set.image().len() as u64;
        }
        // The leader's signature alone earns nothing, since the set may be of any of its blocks.
        let all = sets.iter().map(|set| u32::from(set.coding().shape.k)).sum();
        let is_asked_for = *sets[0].root() == asked || work.check.has(sets[0].root());
        // An answer that leaves the same root wanted has only another version beyond a break.
        let is_asked_for = is_asked_for && work.wanted() != Some(asked);
        gain.proven = if work.check.is_broken() || !is_asked_for { gain.added } else { all };
        if work.check.has_guess() {
            work.guessers.note_guess(peer);
        }
        if work.drop_wrong_guess(&self.source.drafts.archive) {
            gain = Gain::default();
        }
        work.log_error = work.add_from_log(&self.source.drafts.archive, self.slot()).err();
        *self.wanted.lock() = work.wanted();
        gain
    }

    /// Adds what it lacks of a whole block that one of Solana's validators gave. It waits for the disk.
    pub fn add_download(&self, giver: PublicKey, sets: &[ProvenData]) {
        let Some(work) = &mut *self.work.lock() else { return };
        if work.check.has_guess() && work.wanted().is_some() {
            work.begin_again(&self.source.drafts.archive);
        }
        let may_guess = work.guessers.may_guess(Some(&giver));
        for set in sets.iter().rev() {
            match set.signed() {
                Some(set) => _ = work.add_signed(&set, may_guess),
                None if work.to_log.is_none() => _ = work.add(set, may_guess),
                None => break,
            }
        }
        work.drop_wrong_guess(&self.source.drafts.archive);
        *self.wanted.lock() = work.wanted();
    }

    /// Call it when no peer gives more. If the sets so far rest on a guess, it drops them. Returns whether all
    /// peers must be asked again, since they may have been asked for another version's sets. It waits for the disk.
    pub fn try_other_peers(&self) -> bool {
        let mut work = self.work.lock();
        let Some(work) = work.as_mut().filter(|it| it.wanted().is_some()) else { return false };
        if work.check.has_guess() {
            work.begin_again(&self.source.drafts.archive);
            work.log_error = work.add_from_log(&self.source.drafts.archive, self.slot()).err();
            *self.wanted.lock() = work.wanted();
        }
        std::mem::take(&mut work.has_begun_again)
    }

    /// How many sets it has, and the bytes that it keeps of them. It may wait for the disk.
    pub fn size(&self) -> (usize, u64) {
        self.work.lock().as_ref().map_or((0, 0), |work| (work.sets.len(), work.bytes.into()))
    }

    /// Whether all of its bytes have found room so far. It may wait for the disk.
    pub fn is_kept(&self) -> bool {
        self.work.lock().as_ref().is_some_and(|work| work.spool.as_ref().is_ok_and(Spool::is_kept))
    }

    /// Remembers peers that have given sets of this block or of its child. They are asked first.
    pub fn note_givers(&self, peers: impl IntoIterator<Item = PublicKey>) {
        self.source.givers.lock().extend(peers);
    }

    /// See [`Self::note_givers`].
    pub fn givers(&self) -> Vec<PublicKey> {
        self.source.givers.lock().iter().copied().collect()
    }

    /// The block's slot.
    pub fn slot(&self) -> u64 {
        self.source.slot
    }

    /// The id by which the block is sought.
    pub fn id(&self) -> Root {
        self.id
    }
}

impl Work {
    fn wanted(&self) -> Option<Root> {
        self.check.wanted_root().filter(|_| self.spool.is_ok())
    }

    fn finish(self, source: Source) -> Result<Found, Unfound> {
        let log_error = self.wanted().and(self.log_error);
        let spool = self.spool.map_err(Unfound::Unwritable)?;
        let (mut parent_slot, mut parent_id) =
            self.check.parent().ok_or(log_error.map_or(Unfound::Missing, Unfound::DamagedLog))?;
        if let Some((slot, ids)) = self.check.alpenglow() {
            (parent_slot, parent_id) =
                (slot, source.drafts.archive.parent_id(slot, ids, parent_id));
        }
        let alpenglow = self.check.alpenglow().map(|(_, ids)| ids);
        let batch_ends = self.batch_ends.iter().rev().map(|after| self.bytes - after).collect();
        let mut sets = Vec::from_iter(self.sets.into_iter().rev());
        let parts = Parts::new(source, spool, &sets);
        let (mut running_root, mut id) = (RunningRoot::default(), Root::default());
        for (set, chained_root) in sets.iter_mut().zip(self.chained_roots.iter().rev()) {
            let root = set.root[..].try_into().expect("it was made from a root");
            id = running_root.push(chained_root, &root);
            if id != root {
                set.root = id.to_vec().into();
            }
        }
        Ok(Found {
            parent_slot,
            parent_id,
            id,
            alpenglow,
            bytes: self.bytes,
            batch_ends,
            sets,
            parts,
        })
    }

    /// Drops all that it has if that is another version than the one wanted. Returns whether it did.
    fn drop_wrong_guess(&mut self, archive: &Archive) -> bool {
        let is_wrong = self.check.has_guess() && self.check.is_broken();
        if is_wrong {
            self.begin_again(archive);
        }
        is_wrong
    }

    fn begin_again(&mut self, archive: &Archive) {
        self.guessers.note_failure();
        (self.check, self.spool) = (self.check.anew(), Ok(Spool::new(archive.reader().clone())));
        (self.bytes, self.batch_ends, self.sets, self.chained_roots) = Default::default();
        self.to_log.iter_mut().for_each(|it| it.checksums.clear());
        self.has_begun_again = true;
    }

    fn add_signed(&mut self, set: &SignedSet, may_guess: bool) -> bool {
        let is_added = self.add(set, may_guess);
        if is_added && let Some(to_log) = &mut self.to_log {
            to_log.checksums.push(set.checksum());
        }
        is_added
    }

    /// Returns whether the set was the next one needed.
    fn add(&mut self, set: &WholeSet, may_guess: bool) -> bool {
        if let Ok(spool) = &mut self.spool
            && self.check.add_or_guess(set, may_guess)
        {
            let kept = if self.to_log.is_some() { set.image() } else { set.payload() };
            if let Err(error) = spool.prepend(&kept) {
                self.spool = Err(error);
            }
            let (bytes, batch_ends) = (kept.len() as u32, set.batch_ends());
            self.bytes += bytes;
            self.batch_ends.extend(batch_ends.iter().rev().map(|end| self.bytes - end));
            let (root, batches) = (set.root().to_vec().into(), batch_ends.len() as u32);
            self.sets.push(SetEnd { end: set.end(), root, bytes, batches });
            self.chained_roots.push(*set.chained_root());
            return true;
        }
        false
    }

    fn add_from_log(&mut self, archive: &Archive, slot: u64) -> Result<(), LedgerError> {
        let Some(root) = self.wanted().filter(|_| self.guessers.may_add(None)) else {
            return Ok(());
        };
        self.add_chain(archive, slot, root)?;
        // The log knows no Alpenglow id of a block that it has not delivered, or took under other rules.
        if self.sets.is_empty() && self.check.may_guess() && self.guessers.may_guess(None) {
            let held = holdings(archive, slot)?;
            if let Some(root) = held.whole_id().filter(|_| held.alpenglow.is_none()) {
                self.add_chain(archive, slot, root)?;
            }
        }
        self.drop_wrong_guess(archive);
        Ok(())
    }

    fn add_chain(&mut self, archive: &Archive, slot: u64, root: Root) -> Result<(), LedgerError> {
        let may_guess = self.guessers.may_guess(None);
        let mut sets = archive.chain(slot, root, u32::MAX)?;
        while self.wanted().is_some()
            && let Some(set) = sets.next()
        {
            match &self.to_log {
                None => _ = self.add(&set?, may_guess),
                Some(ToLog { leader, .. }) => match SignedSet::check(set?, leader) {
                    Some(set) => _ = self.add_signed(&set, may_guess),
                    None => break,
                },
            }
            if self.sets.is_empty() {
                break;
            }
        }
        Ok(())
    }
}

fn holdings(archive: &Archive, slot: u64) -> Result<Holdings, LedgerError> {
    Ok(archive.held_in(slot..slot.saturating_add(1))?.slots.remove(&slot).unwrap_or_default())
}
