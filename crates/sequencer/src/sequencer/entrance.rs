//! The one way in for whole blocks and for proofs. What each becomes depends only on its slot's state as it
//! enters, so a caller never looks at that state, and can't act on an old view of it.
//!
//! | The slot is | A block's set | A proof |
//! | --- | --- | --- |
//! | tracked | is taken as if it had been recovered | is reported like a conflict between its own sets |
//! | unseen, and in the window | the same | is left to its fragments, which open the slot |
//! | ended, and wants a block | is logged as a late set | ends the wait |
//! | closed for good | mends a torn set, or is refused | is reported once |
//!
//! Late sets need no rows, since the caller has checked the whole block. They are logged in order, over as
//! many commits as they take, and count only once `late` follows them. After a crash in between, the slot
//! is still wanted and its block is logged anew.

use bytes::Bytes;
use keelway_fragment::alpenglow::{Edges, Naming};
use keelway_fragment::running_root::RunningRoot;
use keelway_fragment::{FragmentBuf, SetKey, SignedSet};
use keelway_log::Position;
use keelway_types::{
    CheckedProof, Claim, Command, ConflictKind, Event, KnownSet, LoggedSet, Now, Record, Report,
    Rules, encode_fragments,
};

use super::slot::Ending;
use super::{SET_OVERHEAD_BYTES, Sequencer, Store, Turn};

/// Something checked that reaches the sequencer without the workers.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all arrivals are sets")]
pub enum Arrival {
    /// The block that follows is another version than the one of which this slot has a torn set.
    RivalOfTorn(u64),
    /// The block that follows has an Alpenglow header, and most of the newest blocks descend from it.
    Remade(u64),
    /// The next set of a whole block. The set at index 0 starts the block.
    Set {
        /// The set, checked against the rest of the block and against the log.
        set: SignedSet,
        /// An earlier record that holds its bytes, if they are not to be logged again.
        logged_at: Option<Position>,
    },
    /// A conflict. For `parent_root`, the caller has checked that the parent is complete here and has no conflict.
    Proof(CheckedProof),
    /// An authentic fragment that came too late to be collected. It can only show a conflict.
    OldFragment(FragmentBuf),
}

impl Arrival {
    /// The slot that it is about.
    pub fn slot(&self) -> u64 {
        match self {
            Self::RivalOfTorn(slot) | Self::Remade(slot) => *slot,
            Self::Set { set, .. } => set.key().slot,
            Self::Proof(proof) => proof.key().slot,
            Self::OldFragment(fragment) => fragment.view().slot(),
        }
    }
}

/// The late block whose sets are being logged.
pub(super) struct Arriving {
    first: Claim,
    first_segment: u64,
    last: SignedSet,
    id: RunningRoot,
    naming: Naming,
    chain_break: Option<CheckedProof>,
}

impl Sequencer {
    /// Returns whether it has a use for the rest of the block that this is a part of.
    pub fn take(&mut self, arrival: Arrival, now: Now, store: &mut dyn Store) -> bool {
        let turn = &mut Turn { now, store };
        match arrival {
            Arrival::RivalOfTorn(slot) => {
                return self.make_way_for_rival(slot, turn) || self.is_collecting(slot);
            }
            Arrival::Remade(slot) => return self.make_way_for_remade(slot, turn),
            Arrival::Set { set, logged_at } => return self.take_set(set, logged_at, turn),
            Arrival::Proof(proof) => {
                proof.under(self.rules).iter().for_each(|it| self.take_proof(it, turn))
            }
            Arrival::OldFragment(fragment) => self.take_old_fragment(fragment, turn),
        }
        false
    }

    fn take_set(
        &mut self,
        set: SignedSet,
        logged_at: Option<Position>,
        turn: &mut Turn<'_>,
    ) -> bool {
        let key = set.key();
        self.disown_if_doubted(key.slot, turn);
        if self.restore_from_late_block(&set, turn) {
            // A parked slot that is whole again is judged now, or a tick could close it without its conflict.
            self.settle(turn.now, turn.store);
            return true;
        }
        self.want_if_recalled(key.slot, turn);
        if !self.is_collecting(key.slot) {
            return self.log_late_set(&set, logged_at, turn).is_some();
        }
        let signer = *set.signer();
        self.commands.push(Command::Finish { key, set: KnownSet::whole(&set), signer });
        let (repaired, received_unix) = (set.coding().shape.k, turn.now.unix);
        let report = Report::Recovered { set: set.into(), repaired, received_unix };
        self.apply(vec![report], turn.now, turn.store);
        true
    }

    /// Whether the slot's sets get rows. An open slot behind the window is about to end, and gives no more ranges.
    fn is_collecting(&self, slot: u64) -> bool {
        let is_admitted = self.window.is_some_and(|it| (it.first..=it.last).contains(&slot));
        match self.slots.get(&slot) {
            _ if self.closing.contains_key(&slot) => false,
            Some(state) => is_admitted || state.ending == Ending::Expired,
            None => is_admitted && !self.is_closed(slot) && !self.wants_late(slot),
        }
    }

    fn take_proof(&mut self, proof: &CheckedProof, turn: &mut Turn<'_>) {
        let (key @ SetKey { slot, index: set }, kind) = (proof.key(), proof.kind());
        if kind.abandons() {
            self.replacing.take_if(|it| *it == slot);
            self.disown_if_doubted(slot, turn);
            self.want_if_recalled(slot, turn);
        }
        if (self.is_retired(slot) || self.wants_late(slot))
            && self.holds_back(kind, key, proof.fragments(), turn)
        {
            return;
        }
        let is_new = match self.slots.get(&slot) {
            _ if kind == ConflictKind::ParentRoot => {
                self.late.links.is_reported(slot) != Some(true)
            }
            Some(state) if state.conflicts.contains(&kind) => false,
            Some(_) => {
                let other =
                    proof.fragments().iter().map(|it| it.view().key()).find(|it| *it != key);
                self.report_conflict(kind, key, other, proof.fragments().to_vec(), turn);
                // That closes the slot instead, if another key has signed its sets.
                self.wants_late(slot) && kind.abandons()
            }
            None if kind == ConflictKind::ChainBreak => false,
            None if self.wants_late(slot) => true,
            None => self.is_retired(slot) && !self.late.has_conflict(slot),
        };
        let ends_wait = kind.abandons() && self.wants_late(slot);
        let reported = &mut self.rivals_reported[usize::from(kind.abandons())];
        if is_new && (ends_wait || !reported.contains(slot)) {
            reported.insert(slot);
            self.counters.conflicts += 1;
            if ends_wait {
                self.end_late(slot, None, turn);
            }
            self.emit(
                Event::Conflict { slot, set, kind },
                encode_fragments(proof.fragments()),
                turn,
            );
        }
    }

    /// Holds it against the sets of its slot, if that is still tracked. Those need not be complete.
    fn take_old_fragment(&mut self, authentic: FragmentBuf, turn: &mut Turn<'_>) {
        let claim = Claim::of_fragment(authentic.view(), authentic.view().root()).tagged();
        let key = claim.key;
        let slot = self.slots.get(&key.slot).filter(|slot| {
            !self.closing.contains_key(&key.slot) && !slot.conflicts.iter().any(|it| it.abandons())
        });
        if let Some((kind, other)) =
            slot.and_then(|slot| slot.broken_rules(&claim, self.rules).min())
        {
            self.report_conflict(kind, key, Some(other), vec![authentic], turn);
        }
    }

    /// Whether the slot's late block is being logged, so that its fragments are of no use.
    pub(super) fn is_arriving(&self, slot: u64) -> bool {
        self.arriving_slot() == Some(slot)
    }

    pub(super) fn arriving_slot(&self) -> Option<u64> {
        self.arriving.as_ref().map(|it| it.first.key.slot)
    }

    fn log_late_set(
        &mut self,
        whole: &SignedSet,
        logged_at: Option<Position>,
        turn: &mut Turn<'_>,
    ) -> Option<()> {
        let (claim, slot) = (Claim::of_whole(whole), whole.key().slot);
        self.wants_late(slot).then_some(())?;
        let is_solana = self.rules == Rules::Solana;
        let is_next = |it: &mut Arriving| {
            claim.key == SetKey { index: it.last.end(), ..it.last.key() }
                && (is_solana || *it.last.root() == claim.chained_root)
        };
        let earlier = match claim.key.index {
            0 => None,
            _ => Some(self.arriving.take_if(is_next)?),
        };
        let (bytes, received_unix_us) =
            (whole.payload_len() as u32, turn.now.unix.as_micros() as u64);
        let set =
            LoggedSet { claim, bytes, repaired: claim.least_k, received_unix_us, edges: None };
        let image = if logged_at.is_none() { whole.image() } else { Bytes::new() };
        let position = self.append(Record::LateSet { set, logged_at }, image, turn);
        self.counters.filled_bytes += u64::from(bytes) + SET_OVERHEAD_BYTES;

        let (first, first_segment, mut id, mut naming, chain_break) = match earlier {
            None => (claim, position.segment(), RunningRoot::default(), Naming::default(), None),
            Some(Arriving { first, first_segment, last, id, naming, mut chain_break }) => {
                if chain_break.is_none() && *last.root() != claim.chained_root {
                    chain_break =
                        CheckedProof::between(whole, Claim::witnesses_of(&last), self.rules);
                }
                (first, first_segment, id, naming, chain_break)
            }
        };
        let running_root = id.push(&claim.chained_root, &claim.root);
        if is_solana {
            naming.push(claim.key.index, &claim.root, bytes, Edges::of(whole));
        }
        if !claim.ends_block {
            let last = whole.clone();
            self.arriving = Some(Arriving { first, first_segment, last, id, naming, chain_break });
        } else {
            self.arriving = None;
            let (parent_slot, parent_id) = (first.parent_slot()?, first.chained_root);
            self.end_late(slot, Some(first_segment), turn);
            let late =
                Event::Late { slot, id: running_root, parent_slot, parent_id, alpenglow: None };
            let late = self.named(late, Some(&naming), turn.store);
            let parent_slot = naming.update().map_or(parent_slot, |(_, parent)| parent);
            self.emit(late, self.late_blob(slot, logged_at.unwrap_or(position)), turn);
            if let Some(proof) = chain_break {
                let conflict = Event::Conflict { slot, set: proof.key().index, kind: proof.kind() };
                self.counters.conflicts += 1;
                self.emit(conflict, encode_fragments(proof.fragments()), turn);
            }
            self.want_if_recalled(parent_slot, turn);
            self.check_parent_root(slot, turn);
            self.check_children(slot, turn);
        }
        Some(())
    }

    fn end_late(&mut self, slot: u64, first_segment: Option<u64>, turn: &mut Turn<'_>) {
        if self.replacing.take_if(|it| *it == slot).is_some() || self.doubted_closed.contains(slot)
        {
            self.append(Record::NewLeader { slot }, Bytes::new(), turn);
        }
        // A slot of a gap has no record yet. Readers of the log find slots among the closed ones.
        if !self.closed.contains(slot) {
            self.append(Record::Closed { slot }, Bytes::new(), turn);
            self.commands.push(Command::Close { slot });
        }
        self.append(Record::LateEnd { slot, first_segment }, Bytes::new(), turn);
    }

    /// A late block that a trim overtakes does not fit in the log, so it is left to History.
    pub(super) fn release_late(&mut self, segment: u64) {
        if let Some(arriving) = self.arriving.take_if(|it| it.first_segment <= segment) {
            let slot = arriving.first.key.slot;
            self.late.wanted.remove_run(slot..slot + 1);
        }
    }
}
