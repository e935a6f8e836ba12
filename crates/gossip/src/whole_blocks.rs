//! Chooses the slots whose whole blocks to [download](Download).
//!
//! A slot that has ended takes no more packets, but still wants its block, for as long as the log reaches back
//! to it. Nothing tells a skipped slot from a lost one, so each is asked about in passes, newest first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_fragment::Fragment;
use keelway_signature::PublicKey;
use keelway_types::{LeakyBucket, SlotSet};

use crate::download::Download;
use crate::wire::Want;

/// 200 slots a second.
const INQUIRY_COST: Duration = Duration::from_millis(5);
const INQUIRY_BURST: Duration = Duration::from_millis(100);
/// A pass over a long outage takes minutes, so the newest slots don't wait for the next.
const NEWEST_SLOTS: u64 = 256;
const NEWEST_PAUSE: Duration = Duration::from_secs(4);
const PASS_PAUSE: Duration = Duration::from_secs(20);
/// After a download that has left its slot wanted, as when the log could not take the block.
const REST: Backoff = Backoff::from_secs(2, 600);
/// A block is begun while fewer are under way or waiting. Together they take 10 MB, and then the last one's size.
const MOST_SHREDS: usize = 8192;
const MOST_BLOCKS: usize = 32;
/// A caller's slot is asked about so often, each time at a validator that is drawn anew.
const CALLERS_TRIES: u32 = 4;

/// Sends requests for a slot to this validator, or else to any.
pub trait Sender {
    /// Returns how long the answers may take, or `None` if the limits allow no request now.
    fn send(&mut self, to: Option<PublicKey>, slot: u64, wants: &[Want]) -> Option<Duration>;
    /// Whether the node still talks to it.
    fn knows(&mut self, validator: &PublicKey) -> bool;
}

#[derive(Debug, Default)]
pub struct WholeBlocks {
    /// Those that this pass has asked about.
    asked: SlotSet,
    pass_ends_at: Duration,
    newest_at: Duration,
    inquiries: LeakyBucket,
    /// For each slot that has had a download: how many, and when it may have the next.
    rests: BTreeMap<u64, (u32, Duration)>,
    /// For each slot that a caller waits for: the tries so far, and when the next is due.
    called_for: BTreeMap<u64, (u32, Duration)>,
    downloads: BTreeMap<u64, Download>,
    /// Each whole block, and each caller's slot of which none came.
    pub outcomes: VecDeque<(u64, Option<Download>)>,
}

impl WholeBlocks {
    /// Asks for this slot before any other. It will have an outcome.
    pub fn call_for(&mut self, slot: u64) {
        self.called_for.entry(slot).or_default();
    }

    /// No validator answers, so no caller is kept waiting.
    pub fn give_up_calls(&mut self) {
        let called_for = std::mem::take(&mut self.called_for);
        self.outcomes.extend(called_for.into_keys().map(|slot| (slot, None)));
    }

    fn has_room(&self) -> bool {
        let waiting = self.outcomes.iter().filter_map(|(_, download)| download.as_ref());
        let blocks = self.downloads.values().chain(waiting);
        blocks.clone().count() < MOST_BLOCKS
            && blocks.map(Download::len).sum::<usize>() < MOST_SHREDS
    }

    /// Takes a validator's answer.
    pub fn take(
        &mut self,
        shred: Fragment<'_>,
        giver: PublicKey,
        leader: PublicKey,
        now: Duration,
    ) {
        let (slot, has_room) = (shred.slot(), self.has_room());
        let is_wanted = !self.is_resting(slot, now) || self.called_for.contains_key(&slot);
        match self.downloads.get_mut(&slot) {
            Some(download) if download.giver == giver => _ = download.take(shred),
            Some(_) => {}
            None if !is_wanted => {}
            None if has_room => {
                self.downloads.extend(Download::new(shred, giver, leader).map(|it| (slot, it)))
            }
            None => self.asked.remove_slots(slot..=slot),
        }
        for (slot, download) in self.downloads.extract_if(slot..=slot, |_, it| it.is_whole()) {
            let (count, until) = self.rests.entry(slot).or_default();
            (*count, *until) = (*count + 1, now + REST.nth(*count));
            self.called_for.remove(&slot);
            self.outcomes.push_back((slot, Some(download)));
        }
    }

    fn is_resting(&self, slot: u64, now: Duration) -> bool {
        self.rests.get(&slot).is_some_and(|&(_, until)| now < until)
    }

    /// Sends the requests that are due, for callers and for the `wanted` slots.
    pub fn step(&mut self, wanted: &SlotSet, sender: &mut impl Sender, now: Duration) {
        self.rests.retain(|&slot, &mut (_, until)| now < until || wanted.contains(slot));
        self.downloads.retain(|_, it| !it.has_failed() && sender.knows(&it.giver));
        for (&slot, download) in self.downloads.iter_mut().rev() {
            let giver = Some(download.giver);
            download.step(|wants| sender.send(giver, slot, wants), now);
        }
        if self.has_room() {
            self.inquire_for_callers(sender, now);
            self.inquire(wanted, sender, now);
        }
    }

    fn inquire_for_callers(&mut self, sender: &mut impl Sender, now: Duration) {
        let has_failed = |&slot: &u64, (tries, due): &mut (u32, Duration)| {
            if now < *due || self.downloads.contains_key(&slot) {
                return false;
            } else if *tries == CALLERS_TRIES {
                return true;
            } else if let Some(timeout) = sender.send(None, slot, &[Want::Highest(0)]) {
                (*tries, *due) = (*tries + 1, now + timeout);
            }
            false
        };
        self.outcomes.extend(self.called_for.extract_if(.., has_failed).map(|it| (it.0, None)));
    }

    fn inquire(&mut self, wanted: &SlotSet, sender: &mut impl Sender, now: Duration) {
        if self.inquiries.due(INQUIRY_BURST) > now {
            return;
        }
        if now >= self.newest_at {
            let mut newest = wanted.within(0..u64::MAX).flatten().rev();
            self.asked.remove_run(newest.nth(NEWEST_SLOTS as usize).unwrap_or(0)..u64::MAX);
            self.newest_at = now + NEWEST_PAUSE;
        }
        let unasked = wanted.without(&self.asked);
        if unasked.is_empty() && now >= self.pass_ends_at {
            (self.asked, self.pass_ends_at) = (SlotSet::default(), now + PASS_PAUSE);
        }
        for slot in unasked.within(0..u64::MAX).flatten().rev() {
            if !self.is_resting(slot, now) && !self.downloads.contains_key(&slot) {
                if self.inquiries.due(INQUIRY_BURST) > now
                    || sender.send(None, slot, &[Want::Highest(0)]).is_none()
                {
                    return;
                }
                self.inquiries.charge(INQUIRY_COST, now);
            }
            self.asked.insert(slot);
        }
    }
}
