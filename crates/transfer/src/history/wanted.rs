//! Fetches the blocks that sources list or that children name, and learns from those that don't come.

use std::time::Duration;

use super::holes::{History, Linked};
use super::{BlockName, Fetched, Sources};
use crate::verdict::Verdict;
use crate::{Limit, Plan, Report, Scope, VERSIONS_TIME};

/// Small blocks that are fetched ahead of their turn. Each would otherwise take its own round trips.
const MOST_AHEAD: usize = 16;
/// A block that takes longer shows a slow link, on which others would only be in its way.
const QUICK_BLOCK: Duration = Duration::from_secs(2);
/// A holder that has held nothing up gets this long for a version, though others have spent the slot's time.
const OWN_TRY: Duration = Duration::from_secs(1);
/// After a fruitless wait for a busy lister, others get no extra time for so many times as long. Otherwise
/// liars could take turns, and hold the call for as long as they like.
const DOUBT_PER_WAIT: u32 = 4;

/// A block to fetch.
#[derive(Default)]
pub(super) struct Wanted {
    /// The sources that list it.
    pub holders: Vec<usize>,
    /// A checked block names it, so it is known to exist.
    pub is_parent: bool,
    is_begun: bool,
}

/// How the last blocks have come.
pub(super) struct Pace {
    /// How many are fetched ahead. It doubles with each quick one.
    ahead: usize,
    /// The last slot of which a signed version was seen, and the time that its others may still take.
    versions: Option<(u64, Duration)>,
    /// See [`Limit::Doubted`].
    doubts_until: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { ahead: 1, versions: None, doubts_until: Duration::ZERO }
    }
}

impl<S: Sources> History<S> {
    /// Begins the next blocks of the range. Slots with several versions must share their time, and wait.
    pub(super) fn fetch_ahead(&mut self) {
        let slots = Vec::from_iter(self.wanted.keys().take(self.pace.ahead + 1).map(|name| name.0));
        for (&name, wanted) in self.wanted.iter_mut().take(self.pace.ahead) {
            let holders = wanted.holders.iter().map(|&number| &self.search.sources[number]);
            let useful = holders.filter(|source| source.failures == 0 && source.is_prompt());
            if name.0 < self.slots.end
                && slots.iter().filter(|&&slot| slot == name.0).count() == 1
                && let Some(peers) = useful.map(|source| source.peer).collect::<Option<Vec<_>>>()
                && !peers.is_empty()
                && !std::mem::replace(&mut wanted.is_begun, true)
            {
                let plan = Plan { scope: Scope::Holders(peers), limit: Limit::Small };
                self.store.fetch_ahead(name, plan);
            }
        }
    }

    /// The block's parent, and the block too unless it is past the range. A block that does not come
    /// is named as a gap if it is known to exist, unless it is a parent, which the caller names.
    pub(super) async fn fetch(
        &mut self,
        name: BlockName,
        wanted: &Wanted,
    ) -> Result<Option<Linked<S::Block>>, S::Error> {
        if let Some((_, fetched)) = self.waiting.take_if(|(waiting, _)| *waiting == name) {
            return Ok(Some(fetched));
        }
        // A version from the last round shares its time like any other.
        if name.0 < self.passed
            && self.has_block_of(name.0)
            && self.pace.versions.is_none_or(|it| it.0 != name.0)
        {
            self.pace.versions = Some((name.0, VERSIONS_TIME));
        }
        let limit = match self.pace.versions {
            _ if wanted.is_parent => Limit::Needed,
            Some((slot, time_left)) if slot == name.0 => {
                let is_blameless = |&number: &usize| !self.search.sources[number].has_held_up;
                let has_own_try = wanted.holders.iter().any(is_blameless);
                Limit::Within(if has_own_try { time_left.max(OWN_TRY) } else { time_left })
            }
            _ => Limit::Listed,
        };
        let (fetched, report, took) = self.transfer(name, &wanted.holders, limit).await?;
        let is_signed = fetched.is_some() || !report.givers.is_empty();
        if is_signed && (fetched.is_none() || limit != Limit::Needed) {
            let time_left = if let Limit::Within(left) = limit { left } else { VERSIONS_TIME };
            // A slot's first whole version is no delay, however long it took.
            let is_first = fetched.is_some() && limit == Limit::Listed;
            let delay = if is_first { Duration::ZERO } else { took };
            self.pace.versions = Some((name.0, time_left.saturating_sub(delay)));
        }
        if fetched.is_some() {
            return Ok(fetched);
        }
        let was_untried = limit == Limit::Within(Duration::ZERO);
        for &number in wanted.holders.iter().filter(|_| !was_untried) {
            let (source, now) = (&mut self.search.sources[number], self.store.now());
            source.has_held_up |= report.is_out_of_time;
            // One that gave signed sets may be honest: slow, or the holder of sets that don't fit each other.
            let has_given = source.peer.is_some_and(|it| report.givers.contains(&it));
            if !(has_given && report.is_out_of_time) {
                if !has_given && !source.peer.is_some_and(|it| report.stalled.contains(&it)) {
                    source.note_slow_answer(took, now);
                }
                self.distrust(number, name.0, &wanted.holders);
            }
        }
        let gives_way = report.is_out_of_time && (is_signed || was_untried);
        let is_damaged = self.search.damaged.contains(name.0) && wanted.holders.contains(&0);
        if is_damaged
            && !wanted.is_parent
            && !self.search.is_small()
            && let (Some(fetched), ..) = self.transfer(name, &[], Limit::Needed).await?
        {
            return Ok(Some(fetched));
        }
        if !wanted.is_parent && (gives_way || is_damaged) && name.0 < self.slots.end {
            self.check_contact(name.0).await?;
            self.put_off_gap(name);
        }
        Ok(None)
    }

    /// Asks the log and the `holders`, or every peer for a block that is needed. Also returns what the
    /// peers did, and how long that took.
    pub(super) async fn transfer(
        &mut self,
        name: BlockName,
        holders: &[usize],
        limit: Limit,
    ) -> Result<(Option<Linked<S::Block>>, Report, Duration), S::Error> {
        let mut report = Report::default();
        if name.0 >= self.slots.end
            && let Some(parent) = self.store.logged_parent(name).await
        {
            return Ok((Some((None, parent)), report, Duration::ZERO));
        }
        let (sources, began) = (&self.search.sources, self.store.now());
        let mut asked = match limit {
            Limit::Needed => Vec::from_iter(0..sources.len()),
            _ => holders.to_vec(),
        };
        // A fetch would try a silent peer again and again, until its time is up.
        asked.retain(|&number| sources[number].is_reachable(began));
        let scope = match asked.len() {
            0 => return Ok((None, report, Duration::ZERO)),
            all if limit == Limit::Needed && all == sources.len() => Scope::Everyone,
            _ => Scope::Holders(asked.iter().filter_map(|&it| sources[it].peer).collect()),
        };
        let is_doubted = limit == Limit::Listed && began < self.pace.doubts_until;
        let limit = if is_doubted { Limit::Doubted } else { limit };
        let fetched = self.store.fetch(name, Plan { scope, limit }, &mut report).await?;
        let now = self.store.now();
        let took = (now - began).saturating_sub(report.paused);
        self.pace.ahead =
            if took < QUICK_BLOCK { (2 * self.pace.ahead).clamp(1, MOST_AHEAD) } else { 0 };
        if let Fetched::Block(block, parent) = fetched {
            for (number, source) in self.search.sources.iter_mut().enumerate() {
                // A block that came ahead of its turn has no report, so its only holder gave it.
                let has_given = source.peer.is_some_and(|it| report.givers.contains(&it));
                source.note_block(has_given || holders == [number]);
            }
            return Ok((Some((Some(block), parent)), report, took));
        }
        if matches!(fetched, Fetched::Damaged) {
            self.search.damaged.insert(name.0);
        }
        self.search.doubts_contact = true;
        self.search.unreachable_in_fetch = self.search.unreachable_in_fetch.max(report.unreachable);
        // A peer can list blocks that it can't read, so a list would pass for contact.
        if !report.unknown.is_empty()
            && self.search.verdict(&report.unknown, now) == Verdict::CutOff
        {
            return Err(self.store.cut_off());
        }
        if limit == Limit::Listed && !report.stalled.is_empty() {
            self.pace.doubts_until = now + took * DOUBT_PER_WAIT;
        }
        for source in &mut self.search.sources {
            if let Some(peer) = source.peer.filter(|it| report.stalled.contains(it)) {
                // One that answered in the end is not to blame for the time that others took.
                source
                    .charge(report.answered_after.get(&peer).map_or(took, |&it| it.min(took)), now);
            }
        }
        Ok((None, report, took))
    }

    /// Notes that a source, one of the `holders`, has not given the block that it lists for `slot`.
    fn distrust(&mut self, number: usize, slot: u64, holders: &[usize]) {
        let sources = &mut self.search.sources;
        // The other peers were not asked about the slots that it lists.
        if std::mem::take(&mut sources[number].is_trusted) {
            for (other, source) in sources.iter_mut().enumerate().filter(|(_, it)| it.has_skipped) {
                source.next = source.next.min(slot + u64::from(holders.contains(&other)));
                source.listed_all_below = source.listed_all_below.min(source.next);
                source.has_listed_links = false;
            }
        }
        // It may have trimmed many blocks since it listed them. One new page shows that for all.
        let source = &mut sources[number];
        source.failures += 1;
        if source.peer.is_some() && source.failures.is_power_of_two() {
            source.next = source.next.min(slot + 1);
            source.listed_all_below = source.listed_all_below.min(slot + 1);
            self.wanted.retain(|name, wanted| {
                wanted.holders.retain(|&holder| holder != number || name.0 <= slot);
                wanted.is_parent || !wanted.holders.is_empty()
            });
        }
    }
}
