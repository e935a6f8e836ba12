//! Runs the production forwarder, and holds what a member passes on against its log.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use keelway_entrance::Forwarder;
use keelway_fragment::{Schedule, SetKey};
use keelway_intake::{RelaySource, Relayed};
use keelway_ledger::Logged;
use keelway_types::{Record, Tag};

use crate::world::Moment;

pub(crate) struct Forwarding {
    /// Whether the member has a spare, which is owed every fragment.
    pub has_spare: bool,
    pub forwarder: Arc<Forwarder>,
    /// Each place with the checksum of what went out for it, and once without unless that was evidence.
    gone: BTreeSet<(SetKey, u8, Option<Tag>)>,
    /// The honest sets that this run has logged since the last check, with how many fragments each has.
    owed: Vec<(SetKey, usize)>,
}

impl Forwarding {
    pub fn new(has_spare: bool, forwarder: Forwarder) -> Self {
        Self { has_spare, forwarder: forwarder.into(), gone: BTreeSet::new(), owed: Vec::new() }
    }

    pub fn note_commit(&mut self, logged: &[Logged], schedule: &Schedule, at: &Moment<'_>) {
        self.forwarder.note_commit(logged, self.has_spare.then_some(schedule));
        for logged in logged.iter().filter(|_| self.has_spare) {
            if let Record::Set(set) = logged.record
                && at.truth.chain.is_honest(set.claim.key.slot)
            {
                self.owed.extend(set.claim.coding.map(|it| (set.claim.key, it.shape.total())));
            }
        }
    }

    /// Adds the forwarder's fragments to those of the workers, and checks that none goes twice or is left out.
    pub fn pass_on(
        &mut self,
        all: &mut Vec<Relayed>,
        schedule: &Schedule,
        at: &mut Moment<'_>,
    ) -> Result<()> {
        let mut lost = 0;
        while let Some(mut step) = self.forwarder.step(schedule, usize::MAX) {
            at.tally.note_many("fragment forwarded from the log", step.fragments.len());
            at.tally.note_many("fragment lost before its forwarding", step.lost);
            all.append(&mut step.fragments);
            lost += step.lost;
        }
        for &Relayed { key, position, ref bytes, source, .. } in &*all {
            let is_new = self.gone.insert((key, position, Some(Tag::of(bytes))))
                && (source == RelaySource::Evidence || self.gone.insert((key, position, None)));
            ensure!(is_new, "{key:?} {position} was relayed twice");
        }
        for (key, fragments) in self.owed.drain(..).filter(|_| lost == 0) {
            let left = (0..fragments as u8).find(|&it| !self.gone.contains(&(key, it, None)));
            ensure!(left.is_none(), "{key:?} {left:?} was neither forwarded nor counted as lost");
        }
        Ok(())
    }
}
