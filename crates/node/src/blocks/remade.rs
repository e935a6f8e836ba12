//! Replaces the Tower blocks that Solana's switch to Alpenglow has discarded.
//!
//! Only the version that most of the newest blocks descend from takes a logged one's place, so no lone leader can
//! cause that. It comes from a peer, from Solana's validators, or from the fragments that the workers have turned
//! down since the log had another version of their sets.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_api::proto::BlockName;
use keelway_backoff::Backoff;
use keelway_fragment::{
    Authentic, Copied, Fragment, Hashed, Offer, PartialSet, ProvenData, PublicKey, Root, SignedSet,
    Workspace,
};
use keelway_gossip::net::WholeBlock;
use keelway_pool::{Queue, run};
use keelway_transfer::Plan;
use keelway_types::Rules;
use parking_lot::Mutex;

use crate::NodeHandle;
use crate::blocks::{at_hand, fetch};
use crate::core::Core;

/// Any leader can sign second versions, so they get a small share of the CPU and about 15 MB.
const PAUSE: Duration = Duration::from_millis(100);
const MOST_WAITING: usize = 4096;
const MOST_HELD: usize = 8192;
/// A slot is let go once nothing new has come of it for this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// After a try that did not get the block.
const REST: Backoff = Backoff::from_secs(1, 8);

/// Authentic fragments of sets of which the node has another version.
#[derive(Default)]
pub struct Rivals(Mutex<Vec<Vec<u8>>>);

impl Rivals {
    /// Takes all of `fragments`, and keeps those that find room. Only Solana's rules have a use for them.
    pub fn offer(&self, fragments: &mut Vec<Vec<u8>>, rules: Rules) {
        if !fragments.is_empty() && rules == Rules::Solana {
            let mut waiting = self.0.lock();
            let room = MOST_WAITING - waiting.len();
            waiting.extend(fragments.drain(..).take(room));
        }
    }
}

/// One slot's second version.
struct Version {
    leader: PublicKey,
    sets: BTreeMap<u32, PartialSet>,
    /// Its sets from index 0 on, each chained to the one before.
    whole: Vec<SignedSet>,
    fragments: usize,
    heard_at: Instant,
}

#[derive(Default)]
struct Versions(BTreeMap<u64, Version>);

pub async fn replace_discarded(node: NodeHandle) {
    let (core, mut versions) = (node.core.clone(), Versions::default());
    let (mut rests_until, mut rest) = (Instant::now(), REST.first);
    while core.reader.rules() == Rules::Solana {
        tokio::time::sleep(PAUSE).await;
        versions.0.retain(|_, it| it.heard_at.elapsed() < PATIENCE);
        let (fragments, own) = (std::mem::take(&mut *core.rivals.0.lock()), core.clone());
        if !fragments.is_empty() {
            let take = move || {
                fragments.iter().for_each(|it| _ = versions.take(it, &own));
                versions
            };
            versions = run(Queue::Upkeep, take).await;
        }
        if Instant::now() >= rests_until
            && let Some(block) = remade_ancestor(&core).await
        {
            (rests_until, rest) = match replace(&node, block, &mut versions).await {
                Some(()) => (rests_until, REST.first),
                None => (Instant::now() + rest, REST.after(rest)),
            };
        }
    }
}

/// The block that the chain runs through, if the log has something else in a slot that the switch may have made again.
async fn remade_ancestor(core: &Core) -> Option<BlockName> {
    let (chain, archive) = (core.history.lock().chain.clone(), core.archive.clone());
    let missing = chain.lock().missing_ancestor(None, &core.schedule())?;
    let (slot, child) = (missing.slot, missing.child?);
    core.with_ledger(move |it| it.sequencer().may_be_remade(slot)).await?.then_some(())?;
    let look = move || {
        let held = |slot: u64| archive.held_in(slot..slot + 1).ok()?.slots.remove(&slot);
        let (id, own) = (held(child)?.alpenglow?.parent_id, archive.named(slot, held(slot)?).ok()?);
        own.parent_of(id).is_none().then_some((slot, id))
    };
    run(Queue::Upkeep, look).await
}

async fn replace(
    node: &NodeHandle,
    block @ (slot, _): BlockName,
    versions: &mut Versions,
) -> Option<()> {
    let (core, drafts) = (&node.core, fetch::drafts(&node.core));
    let leader = *core.schedule().leader(slot)?;
    let draft = Arc::new(run(Queue::Host, move || drafts.for_remade(block, leader)).await);
    let mut whole = versions.take_whole(slot, core.clone()).await;
    if let Some(whole) = &whole {
        at_hand::add(draft.clone(), whole.clone()).await;
    }
    if draft.wanted().is_some() {
        node.cluster.fetch(draft.clone(), Plan::ANYWHERE).await;
        if draft.wanted().is_none() {
            node.cluster.log_fetched(draft).await;
            return (remade_ancestor(core).await != Some(block)).then_some(());
        }
        let downloaded = whole.insert(core.validators.get()?.download(slot).await?);
        at_hand::add(draft.clone(), downloaded.clone()).await;
    }
    let whole = whole.unwrap_or(WholeBlock { giver: leader, sets: [].into() });
    at_hand::log(core, draft, &whole).await.then_some(())
}

impl Versions {
    fn take(&mut self, bytes: &[u8], core: &Core) -> Option<()> {
        let fragment = Fragment::parse(bytes, core.settings.chain_version).ok()?;
        let (key, heard_at) = (fragment.key(), Instant::now());
        let leader = *core.schedule().leader(key.slot)?;
        let new =
            || Version { leader, sets: BTreeMap::new(), whole: Vec::new(), fragments: 0, heard_at };
        let version = self.0.entry(key.slot).or_insert_with(new);
        match version.sets.get_mut(&key.index) {
            Some(set) if set.is_recoverable() => return None,
            Some(set) => {
                let offer = set.offer(Copied::new(&Hashed::new(fragment).climb()));
                (offer == Offer::Added).then_some(())?
            }
            None => {
                let set = PartialSet::new(Authentic::check(fragment, &version.leader)?);
                version.sets.insert(key.index, set);
            }
        }
        (version.fragments, version.heard_at) = (version.fragments + 1, heard_at);
        // The largest makes way, so that no liar pushes out an honest leader's block.
        if self.0.values().map(|it| it.fragments).sum::<usize>() > MOST_HELD {
            let (&largest, _) = self.0.iter().max_by_key(|(_, it)| it.fragments)?;
            self.0.remove(&largest);
        }
        Some(())
    }

    /// Takes out the slot's version if that is whole, with the sets that the log has at indices where the old one had none.
    async fn take_whole(&mut self, slot: u64, core: Arc<Core>) -> Option<WholeBlock> {
        let mut version = self.0.remove(&slot)?;
        let (is_whole, version) =
            run(Queue::Upkeep, move || (version.grow(slot, &core), version)).await;
        if !is_whole {
            self.0.insert(slot, version);
            return None;
        }
        let sets = version.whole.into_iter().map(ProvenData::from).collect();
        Some(WholeBlock { giver: version.leader, sets })
    }
}

impl Version {
    /// Adds the sets that follow on. Returns whether the last ends the block.
    fn grow(&mut self, slot: u64, core: &Core) -> bool {
        while !self.whole.last().is_some_and(|last| last.ends_block()) {
            let Some(set) = self.next_set(slot, core) else { return false };
            self.whole.push(set);
        }
        true
    }

    fn next_set(&mut self, slot: u64, core: &Core) -> Option<SignedSet> {
        let last = self.whole.last();
        let index = last.map_or(0, |last| last.end());
        let follows = |chained_root: &Root| last.is_none_or(|last| last.root() == chained_root);
        if let Some(set) = self.sets.get(&index) {
            (follows(set.first().chained_root()) && set.is_recoverable()).then_some(())?;
            let recovered = set.recover(&mut Workspace::default()).ok();
            // A bad set is not tried again.
            self.sets.extract_if(index..=index, |_, _| recovered.is_none()).for_each(drop);
            return recovered;
        }
        let logged = core.archive.sets_in(slot, index..index + 1).ok()?;
        let mut logged = core.archive.read_sets(logged).flatten();
        let set = logged.find(|set| set.key().index == index && follows(set.chained_root()))?;
        self.fragments += usize::from(set.coding().shape.k);
        SignedSet::check(set, &self.leader).filter(|_| self.fragments <= MOST_HELD)
    }
}
