//! Which one counts where the upstreams that are named with a key disagree: the earliest's in the setting.
//!
//! An upstream may correct what it gave itself, or a later one did. So a wrong one can be mended while a
//! better one is dead, and can never undo what that one gave.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use keelway_fragment::Schedule;
use keelway_peers::net::{Appointment, Endpoint};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_types::SlotTiming;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use tokio::time::Instant;

use super::Host;
use super::notes::{NOBODY, Notes};
use crate::Upstream;
use crate::leaders::{MOST_PIECES, Piece};

/// How long the later upstreams' leaders wait for those of an earlier one that is slow.
const HEAD_START: Duration = Duration::from_secs(10);

pub(super) struct Ranking {
    /// An upstream's rank is its place here.
    named: Vec<Upstream>,
    standings: Mutex<Vec<Standing>>,
    /// The slot lengths that the node had before any upstream answered.
    stored_timing: std::sync::OnceLock<SlotTiming>,
    /// The stored ones when the upstream that gave them was dropped.
    dropped_timing: Option<SlotTiming>,
    /// It is held while anything is stored, or one piece could replace a longer one that was stored meanwhile.
    notes: tokio::sync::Mutex<Arc<Notes>>,
    /// How often leaders have lost their giver, so that the others' must be looked at again.
    disownings: AtomicU64,
}

#[derive(Clone)]
struct Standing {
    /// Its last call has failed, or it is cut off itself.
    is_gone: bool,
    /// Since when it has not answered, or offers leaders that are not stored.
    awaited_since: Option<Instant>,
    timing: Option<SlotTiming>,
    /// Its entry of [`Notes::timings`], which is read here without waiting for the disk.
    noted_timing: Option<SlotTiming>,
}

impl Ranking {
    /// `notes` is what [`Host::store_notes`] got last.
    pub fn new(named: &[Upstream], notes: Notes, endpoint: &Endpoint) -> Self {
        let named = Vec::from_iter(named.iter().copied().filter(|it| it.key.is_some()));
        notes
            .appointments
            .iter()
            .for_each(|(key, appointment)| _ = endpoint.note_appointment(*key, appointment, true));
        let unheard = |it: &Upstream| Standing {
            is_gone: false,
            awaited_since: Some(Instant::now()),
            timing: None,
            noted_timing: it.key.and_then(|key| notes.timings.get(&key).cloned()),
        };
        Self {
            standings: Mutex::new(named.iter().map(unheard).collect()),
            named,
            stored_timing: Default::default(),
            dropped_timing: notes.timings.get(&NOBODY).cloned(),
            notes: Arc::new(notes).into(),
            disownings: AtomicU64::new(0),
        }
    }

    pub fn rank(&self, upstream: Upstream) -> Option<usize> {
        self.named.iter().position(|it| *it == upstream)
    }

    pub fn disownings(&self) -> u64 {
        self.disownings.load(Relaxed)
    }

    pub fn note_failure(&self, rank: usize) {
        let standing = &mut self.standings.lock()[rank];
        (standing.is_gone, standing.awaited_since) = (true, None);
    }

    pub fn note_offers(&self, rank: usize, has_more: bool) {
        let since = &mut self.standings.lock()[rank].awaited_since;
        *since = has_more.then(|| since.unwrap_or_else(Instant::now));
    }

    /// A block under a wrong leader can't be taken back, so the quicker upstream must not count meanwhile.
    pub fn must_wait(&self, rank: usize) -> bool {
        let earlier = &self.standings.lock()[..rank];
        earlier.iter().any(|it| it.awaited_since.is_some_and(|since| since.elapsed() < HEAD_START))
    }

    /// The first upstream that answers gives the slot lengths. A later one may only add to an earlier one's.
    pub async fn take_timing(
        &self,
        rank: usize,
        theirs: SlotTiming,
        is_cut_off: bool,
        host: &impl Host,
    ) {
        let own = host.upstreams_timing();
        let counts = self.hear_timing(rank, &theirs, is_cut_off, &own);
        if theirs != own {
            if !counts {
                return;
            }
            host.take_timing(theirs.clone());
        }
        let noted = self.standings.lock()[rank].noted_timing.replace(theirs.clone());
        if let Some(key) = self.named[rank].key.filter(|_| noted.as_ref() != Some(&theirs)) {
            self.change_notes(host, |notes| _ = notes.timings.insert(key, theirs)).await;
        }
    }

    /// Says whether an upstream's slot lengths may replace the node's `own`.
    /// Lengths of unknown origin count as the first upstream's.
    fn hear_timing(
        &self,
        rank: usize,
        theirs: &SlotTiming,
        is_cut_off: bool,
        own: &SlotTiming,
    ) -> bool {
        let stored = self.stored_timing.get_or_init(|| own.clone());
        let mut standings = self.standings.lock();
        (standings[rank].is_gone, standings[rank].timing) = (is_cut_off, Some(theirs.clone()));
        let (earlier, lesser) = standings.split_at(rank);
        let gave_own = |it: &Standing| it.noted_timing.as_ref() == Some(own);
        let lacks_an_addition =
            own.changes().starts_with(theirs.changes()) && lesser[1..].iter().any(gave_own);
        if is_cut_off && lacks_an_addition {
            return false;
        }
        let is_of_lesser = lesser.iter().any(gave_own) || self.dropped_timing.as_ref() == Some(own);
        let fixed = earlier.iter().find_map(|it| it.timing.as_ref().or(it.noted_timing.as_ref()));
        let fixed = fixed.or((!is_of_lesser).then_some(stored));
        let only_adds = fixed.is_none_or(|it| theirs.changes().starts_with(it.changes()));
        rank == 0 || earlier.iter().all(|it| it.is_gone) && only_adds
    }

    /// Notes which of an upstream's `pieces` the node has, and returns the others.
    pub async fn confirm(
        &self,
        rank: usize,
        pieces: Vec<Piece>,
        host: &impl Host,
    ) -> Result<Vec<Piece>, String> {
        let mut notes = self.notes.lock().await;
        let (node, unnamed) = (host.clone(), unnamed_beside(&pieces));
        let sort = move || {
            let (own, stored) = (node.schedule(), node.upstreams_leaders());
            let is_own = |piece: &Piece| Piece::of(&own, piece.slots()).as_ref() == Some(piece);
            let (agreed, lacking): (Vec<_>, Vec<_>) = pieces.into_iter().partition(is_own);
            let differs = |it: &Piece| Piece::of(&stored, it.slots()).is_some_and(|own| own != *it);
            (agreed, lacking.iter().any(differs), lacking)
        };
        let (agreed, corrects, lacking) = keelway_pool::run(Queue::Upkeep, sort).await;
        let agreed = RangeInclusiveSet::from_iter(agreed.iter().map(Piece::slots));
        let named_before = self.named[rank].key.map(|key| notes.named_by(key)).unwrap_or_default();
        // An upstream that only lacks leaders may have lost its disk. One that names others than before has
        // replaced its schedule, such as a rotation by a file, so the rest of the old one must not outlast it.
        let comes_round = agreed.iter().any(|it| named_before.gaps(it).next().is_some());
        if corrects || comes_round {
            self.withdraw(rank, &named_before & &unnamed, &mut notes, host).await?;
        }
        let open = agreed.iter().flat_map(|it| self.open_to(rank, it, &notes, []));
        let open = RangeInclusiveSet::from_iter(open);
        let change = |notes: &mut Notes| {
            self.claim(rank, &open, notes);
            self.back(rank, agreed, notes);
        };
        Self::store(&mut notes, host, change).await;
        Ok(lacking)
    }

    /// Takes back an upstream's word for these `slots`. Their leaders go, unless a better upstream gave them.
    /// A lesser one that still names them gives them again.
    async fn withdraw(
        &self,
        rank: usize,
        slots: RangeInclusiveSet<u64>,
        notes: &mut Arc<Notes>,
        host: &impl Host,
    ) -> Result<(), String> {
        let revoked = slots.iter().flat_map(|it| self.open_to(rank, it, notes, []));
        let revoked = RangeInclusiveSet::from_iter(revoked);
        if !revoked.is_empty() {
            host.revoke_leaders(revoked.iter().cloned().collect()).await?;
            self.disownings.fetch_add(1, Relaxed);
        }
        let change = |notes: &mut Notes| {
            notes.unback(&slots, |key| Some(*key) == self.named[rank].key);
            notes.unback(&revoked, |_| true);
            revoked.into_iter().for_each(|it| notes.givers.remove(it));
        };
        Self::store(notes, host, change).await;
        Ok(())
    }

    /// Stores a piece of an upstream's schedule, but for the slots whose leaders a better one gave.
    pub async fn take_leaders(
        &self,
        rank: usize,
        slots: RangeInclusive<u64>,
        theirs: Schedule,
        host: &impl Host,
    ) -> Result<(), String> {
        let mut notes = self.notes.lock().await;
        let (node, all, named) = (host.clone(), slots.clone(), theirs.clone());
        let read = move || {
            let stored = node.upstreams_leaders();
            let vacant = stretches(all.clone().filter(|&it| stored.leader(it).is_none()));
            let differing = stretches(all.filter(|&it| stored.leader(it) != named.leader(it)));
            (stored, vacant, differing)
        };
        let (stored, vacant, differing) = keelway_pool::run(Queue::Upkeep, read).await;
        let open = self.open_to(rank, &slots, &notes, vacant);
        let refused = &differing & &open.gaps(&slots).collect();
        let agreed = RangeInclusiveSet::from_iter(refused.gaps(&slots));
        // The giver is stored first. After a crash, leaders without one would pass for the first upstream's.
        let change = |notes: &mut Notes| {
            self.claim(rank, &open, notes);
            notes.unback(&(&differing & &open), |_| true);
            notes.unback(&refused, |key| Some(*key) == self.named[rank].key);
        };
        Self::store(&mut notes, host, change).await;
        let merge = move || {
            let kept =
                open.gaps(&slots).flatten().filter_map(|slot| Some((slot, *stored.leader(slot)?)));
            theirs.corrected_by(&Schedule::from_leaders(kept))
        };
        host.take_leaders(keelway_pool::run(Queue::Upkeep, merge).await).await?;
        Self::store(&mut notes, host, |it| self.back(rank, agreed, it)).await;
        Ok(())
    }

    /// Those of `slots` whose leaders this upstream may set. Leaders of unknown origin count as the first's.
    fn open_to(
        &self,
        rank: usize,
        slots: &RangeInclusive<u64>,
        notes: &Notes,
        vacant: impl IntoIterator<Item = RangeInclusive<u64>>,
    ) -> RangeInclusiveSet<u64> {
        // A member and its spare are named with one key, and speak with one voice.
        let rank_of = |key| self.named.iter().position(|it| it.key == key).unwrap_or(usize::MAX);
        let rank = rank_of(self.named[rank].key);
        let of_lesser =
            notes.givers.overlapping(slots).filter(|(_, key)| rank_of(Some(**key)) >= rank);
        let of_lesser =
            of_lesser.map(|(it, _)| *it.start().max(slots.start())..=*it.end().min(slots.end()));
        of_lesser.chain(notes.givers.gaps(slots).filter(|_| rank == 0)).chain(vacant).collect()
    }

    fn claim(&self, rank: usize, slots: &RangeInclusiveSet<u64>, notes: &mut Notes) {
        let Some(key) = self.named[rank].key else { return };
        slots.iter().for_each(|it| notes.set_giver(it.clone(), key));
    }

    fn back(&self, rank: usize, slots: RangeInclusiveSet<u64>, notes: &mut Notes) {
        let Some(key) = self.named[rank].key else { return };
        slots.into_iter().for_each(|it| notes.back(it, key));
    }

    /// Takes an appointment of `signer`, which an upstream that is named with its key has now.
    pub async fn take_appointment(
        &self,
        (rank, signer): (usize, PublicKey),
        appointment: Appointment,
        endpoint: &Endpoint,
        host: &impl Host,
    ) {
        let mut notes = self.notes.lock().await;
        let Some(has_replaced) = endpoint.note_appointment(signer, &appointment, false) else {
            return;
        };
        let change = |notes: &mut Notes| {
            notes.appointments.insert(signer, appointment);
            if let Some(key) = self.named[rank].key.filter(|_| has_replaced) {
                tracing::warn!(upstream = %key, "an upstream's delegate has been replaced");
                notes.disown(key);
            }
        };
        Self::store(&mut notes, host, change).await;
        self.disownings.fetch_add(has_replaced.into(), Relaxed);
    }

    /// Changes the notes, and returns them.
    pub async fn change_notes(
        &self,
        host: &impl Host,
        change: impl FnOnce(&mut Notes),
    ) -> Arc<Notes> {
        let mut notes = self.notes.lock().await;
        Self::store(&mut notes, host, change).await;
        notes.clone()
    }

    async fn store(notes: &mut Arc<Notes>, host: &impl Host, change: impl FnOnce(&mut Notes)) {
        let before = notes.clone();
        change(Arc::make_mut(notes));
        if *notes != before {
            host.store_notes(notes.to_string()).await;
        }
    }
}

/// The slots for which an upstream that lists these `pieces` has no leader. Those before the first don't count,
/// since old epochs are deleted, and nor do those after a list that is full.
fn unnamed_beside(pieces: &[Piece]) -> RangeInclusiveSet<u64> {
    let named = RangeInclusiveSet::from_iter(pieces.iter().map(Piece::slots));
    let Some((first, last)) = named.first().zip(named.last()) else { return named };
    let end = if pieces.len() < MOST_PIECES { u64::MAX - 1 } else { *last.end() };
    named.gaps(&(*first.start()..=end)).collect()
}

/// The runs of these rising slots.
fn stretches(slots: impl Iterator<Item = u64>) -> RangeInclusiveSet<u64> {
    let mut all = Vec::<RangeInclusive<u64>>::new();
    for slot in slots {
        let first = all.pop_if(|last| last.end() + 1 == slot).map_or(slot, |last| *last.start());
        all.push(first..=slot);
    }
    all.into_iter().collect()
}
