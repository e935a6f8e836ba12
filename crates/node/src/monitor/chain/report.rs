//! The chain's part of the status, and what a start reads back for it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keelway_api::proto::{ChainStatus, LeaderReport};
use keelway_fragment::{PublicKey, Schedule};
use keelway_pool::Queue;
use keelway_stream::archive::{Archive, Ending};
use keelway_types::SlotTiming;

use super::{Chain, Link, MOST_LEADERS_NAMED, Outcome, WAIT_PAST_SLOT};
use crate::core::Core;
use crate::monitor::descent::{Named, most_blocks};

/// The lock is held only for copies, since the ledger's thread needs it after each commit.
pub fn status(core: &Core, root: Option<u64>, timing: &SlotTiming) -> ChainStatus {
    let schedule = core.schedule();
    let first_live = timing.slot_before(core.window().tip, core.now().monotonic).saturating_add(1);
    let (host, followed) = (core.tip.lock().host(), core.feed.lowest_followed());
    let (lacked, chain) = (core.feed.lowest_missing(), core.history.lock().chain.clone());
    let chain = chain.lock();
    let Chain { owed_slots, gaps, late_blocks, .. } = *chain;
    // What an RPC has finalized says nothing of what a follower has.
    let unneeded = host.root.or(lacked.map_or(root, |lowest| root.min(lowest.checked_sub(1))));
    let missing = chain.missing_ancestor(unneeded, &schedule);
    let hole = missing.map(|it| it.slot);
    // A node joins a running chain somewhere. It lacks what came before only if someone has asked for that.
    let is_inside = missing.is_some_and(|it| it.is_inside);
    let is_asked_for =
        hole.is_some_and(|slot| host.root.is_some() || followed.is_some_and(|it| it <= slot));
    let missing_ancestor = hole.filter(|_| is_inside || is_asked_for);
    let is_told_tip = core.settings.takes_tip_from_rpc() || core.settings.takes_tip_from_upstream();
    let rests_on_one_key = hole.is_some_and(|slot| chain.rests_on_one_key(slot, &schedule));
    let ancestor_needed =
        (is_asked_for || is_inside && host.tip.is_some() && !is_told_tip) && !rests_on_one_key;
    // The repair of earlier slots is this node's catching up, and no leader's trouble.
    let outcomes =
        Vec::from_iter(chain.outcomes.range(first_live..).map(|(&slot, &it)| (slot, it)));
    let waits = chain.waits.clone();
    drop(chain);
    let missing_leader = missing_ancestor.and_then(|slot| schedule.leader(slot));
    ChainStatus {
        missing_ancestor,
        ancestor_needed,
        missing_leader: missing_leader.map(ToString::to_string).unwrap_or_default(),
        owed_slots,
        gaps,
        late_blocks,
        block_wait: Some(waits[0].quantiles()),
        repaired_block_wait: Some(waits[1].quantiles()),
        leaders: troubled_leaders(outcomes, &schedule, timing),
    }
}

fn troubled_leaders(
    outcomes: Vec<(u64, Outcome)>,
    schedule: &Schedule,
    timing: &SlotTiming,
) -> Vec<LeaderReport> {
    let mut reports = BTreeMap::<PublicKey, (LeaderReport, Duration)>::new();
    for (slot, outcome) in outcomes {
        let Some(&leader) = schedule.leader(slot) else { continue };
        let (report, overrun) = reports.entry(leader).or_default();
        let usual = timing.length_at(slot).duration() + WAIT_PAST_SLOT;
        *overrun = outcome.wait.saturating_sub(usual).max(*overrun);
        report.blocks += u32::from(outcome.has_block);
        report.repaired += u32::from(outcome.has_block && outcome.is_repaired);
        report.abandoned += u32::from(outcome.is_abandoned);
        report.conflicts += u32::from(outcome.has_conflict);
        report.longest_wait_ms = report.longest_wait_ms.max(outcome.wait.as_millis() as u64);
    }
    let trouble = |(it, overrun): &(LeaderReport, Duration)| {
        (it.abandoned + it.conflicts, overrun.as_millis(), it.repaired)
    };
    let mut troubled = Vec::from_iter(reports.into_iter().filter(|it| trouble(&it.1) > (0, 0, 0)));
    troubled.sort_by_key(|(_, report)| Reverse(trouble(report)));
    let named =
        |(key, (report, _)): (PublicKey, _)| LeaderReport { identity: key.to_string(), ..report };
    troubled.into_iter().take(MOST_LEADERS_NAMED).map(named).collect()
}

/// Reads the links of earlier runs' blocks, so that a restart does not hide a missing ancestor.
pub async fn recall(core: &Core) -> Option<()> {
    let (seats, chain) = (core.window().seats, core.history.lock().chain.clone());
    chain.lock().descent.seats = seats;
    let slots = core.with_ledger(move |ledger| {
        let newest = ledger.sequencer().tracked_slots().last()?;
        Some(newest.saturating_sub(most_blocks(seats.at(newest)))..newest.saturating_add(1))
    });
    let mut slots = slots.await??;
    while !slots.is_empty() {
        let (archive, asked) = (core.archive.clone(), slots.clone());
        let page = keelway_pool::run(Queue::Upkeep, move || links_in(&archive, asked));
        let (links, next) = page.await?;
        links.into_iter().for_each(|(link, is_torn)| chain.lock().note_block(link, is_torn));
        slots.start = next;
    }
    core.with_ledger(move |ledger| chain.lock().review(ledger.sequencer())).await
}

/// The first blocks of these slots with their parents and whether they are torn, and where to ask on from.
fn links_in(archive: &Archive, slots: Range<u64>) -> Option<(Vec<(Link, bool)>, u64)> {
    let held = archive.held_among(std::slice::from_ref(&slots)).ok()?;
    let links = held.slots.iter().filter_map(|(&slot, it)| {
        let Ending::Complete { id } = it.ending? else { return None };
        let link = Named::link((slot, id), (it.parent_slot?, it.parent_id?), it.alpenglow);
        Some((link, archive.torn_block(slot).is_some()))
    });
    Some((links.collect(), held.next))
}
