//! Runs the production fetch by id and History for one node, as its API does.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use keelway_fragment::{PublicKey, Root};
use keelway_peers::checked::Page;
use keelway_peers::{Answer, Request};
use keelway_sequencer::FarLink;
use keelway_stream::Refusal;
use keelway_stream::archive::Archive;
use keelway_stream::proto::{Block, FetchedBlock};
use keelway_transfer::draft::{Draft, Drafts, Found, Unfound};
use keelway_transfer::history::{BlockName, Fetched, Listing, Sources};
use keelway_transfer::{Ask, Miss, Outcome, Plan, Report, Route, Transfers};

use crate::caller::Caller;
use crate::epochs::Loaded;
use crate::holders::Watched;
use crate::scenario::CHAIN_VERSION;

/// One running node's log and peers.
#[derive(Clone)]
pub(crate) struct Fetcher {
    pub caller: Caller,
    pub transfers: Arc<Transfers>,
    pub archive: Archive,
    pub schedule: Loaded,
    /// The other members, in the order in which they are asked.
    pub peers: Vec<PublicKey>,
    /// The chain's current slot, as of this step.
    pub tip: Arc<AtomicU64>,
    pub watched: Watched,
}

impl Fetcher {
    /// The block, if the log alone has all of it.
    pub fn read_log(&self, block: BlockName) -> Option<FetchedBlock> {
        load(block, self.drafts().read_log(block))
    }

    pub async fn find(
        &self,
        block: BlockName,
        plan: Plan,
        report: &mut Report,
    ) -> Option<FetchedBlock> {
        let Some(leader) = self.schedule.get().leader(block.0).copied() else {
            return self.read_log(block);
        };
        let draft = self.drafts().for_caller(block, leader);
        *report = self.ask_peers(block.0, &draft, plan).await;
        load(block, draft.finish())
    }

    pub fn drafts(&self) -> Drafts {
        Drafts { archive: self.archive.clone(), chain_version: CHAIN_VERSION }
    }

    /// Adds what peers have to the draft, until its fetch is over.
    pub async fn ask_peers(&self, slot: u64, draft: &Draft, plan: Plan) -> Report {
        let route = SimRoute { caller: &self.caller, slot, draft };
        self.transfers.run(&route, plan, || self.peers.clone()).await
    }

    /// As on a node, a peer that is catching up counts as busy, and is not called again at once.
    async fn ask(
        &self,
        peer: PublicKey,
        request: Request,
        patience: Duration,
    ) -> Result<Answer, Miss> {
        let answer = self.caller.call_patiently(peer, request, patience).await.map_err(miss_of)?;
        if answer == Answer::CatchingUp {
            self.caller.sleep_until(self.caller.now() + patience / 8).await;
            return Err(Miss::Busy);
        }
        Ok(answer)
    }
}

struct SimRoute<'a> {
    caller: &'a Caller,
    slot: u64,
    draft: &'a Draft,
}

impl Route for SimRoute<'_> {
    fn now(&self) -> Duration {
        self.caller.now()
    }

    async fn sleep_until(&self, time: Duration) {
        self.caller.sleep_until(time).await;
    }

    fn wanted(&self) -> Option<Root> {
        self.draft.wanted()
    }

    async fn ask(&self, Ask { peer, root, indices, patience }: Ask) -> Outcome {
        let request = Request::Chain { slot: self.slot, root, indices };
        match self.caller.call_patiently(peer, request, patience).await {
            Ok(Answer::Chain(images)) => Outcome::Gain(self.draft.add_images(peer, images, root)),
            Ok(Answer::CatchingUp) => Outcome::Busy,
            Ok(_) => Outcome::Refused,
            Err(outcome) => outcome,
        }
    }
}

/// The simulated network has no handshakes, so a busy peer looks like one that is cut off.
fn miss_of(outcome: Outcome) -> Miss {
    if matches!(outcome, Outcome::Refused) { Miss::Refused } else { Miss::Unreached }
}

fn load((slot, id): BlockName, found: Result<Found, Unfound>) -> Option<FetchedBlock> {
    let Found { parent_slot, parent_id, bytes, batch_ends, sets, parts, .. } = found.ok()?;
    let (id, parent_id) = (id.to_vec().into(), parent_id.to_vec().into());
    let block = Block { slot, id, parent_slot, parent_id, bytes: bytes.into(), alpenglow: None };
    // A block that found no room is fetched twice, which is not simulated.
    let pieces = match parts.collect() {
        Err(Unfound::Unwritable(error)) => panic!("a temporary file does not read back: {error}"),
        pieces => pieces.ok()?,
    };
    Some(FetchedBlock { block, batch_ends, sets, conflict: None, pieces })
}

impl Sources for Fetcher {
    type Block = FetchedBlock;
    type Error = Refusal;

    fn peers(&self) -> Vec<PublicKey> {
        self.peers.clone()
    }

    fn now(&self) -> Duration {
        self.caller.now()
    }

    fn cut_off(&self) -> Refusal {
        Refusal::CatchingUp("cut off".into())
    }

    fn tip(&self) -> u64 {
        self.tip.load(Relaxed)
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.schedule.get().leader(slot).copied()
    }

    async fn list_log(&self, slots: Range<u64>) -> Result<Listing, Refusal> {
        Listing::of_log(&self.archive, slots)
            .map_err(|error| Refusal::DamagedLog(error.to_string()))
    }

    async fn list_peer(
        &self,
        peer: PublicKey,
        slots: Vec<Range<u64>>,
        patience: Duration,
    ) -> Result<Result<Listing, Miss>, Refusal> {
        let request = Request::Blocks { slots: slots.clone() };
        let answer = self.ask(peer, request, patience).await;
        Ok(answer.and_then(|it| Page::check(&slots, it).map(Listing::from).ok_or(Miss::Refused)))
    }

    async fn far_links(
        &self,
        peer: Option<PublicKey>,
        first_slot: u64,
        patience: Duration,
    ) -> Result<Result<Vec<FarLink>, Miss>, Refusal> {
        let Some(peer) = peer else {
            let links = self.archive.far_links(first_slot);
            return links.map(Ok).map_err(|error| Refusal::DamagedLog(error.to_string()));
        };
        match self.ask(peer, Request::FarLinks { first_slot }, patience).await {
            Ok(Answer::FarLinks(links)) => Ok(Ok(links)),
            other => Ok(Err(other.err().unwrap_or(Miss::Refused))),
        }
    }

    fn far_parents(&self) -> keelway_types::SlotSet {
        self.archive.far_parents()
    }

    async fn logged_parent(&self, (slot, id): BlockName) -> Option<BlockName> {
        self.archive.held_in(slot..slot + 1).ok()?.slots.get(&slot)?.parent_of(id)
    }

    async fn fetch(
        &self,
        block: BlockName,
        plan: Plan,
        report: &mut Report,
    ) -> Result<Fetched<FetchedBlock>, Refusal> {
        match self.find(block, plan, report).await {
            Some(fetched) => {
                let parent_id = Root::try_from(&fetched.block.parent_id[..]).unwrap_or_default();
                let parent = (fetched.block.parent_slot, parent_id);
                Ok(Fetched::Block(fetched, parent))
            }
            None if report.is_unfinished => Err(Refusal::Busy("not every peer was asked".into())),
            None => Ok(Fetched::Missing),
        }
    }
}
