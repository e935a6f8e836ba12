//! Stands in for a node's threads around the production entrance: it polls the fetches of whole blocks, and
//! queues what they give to the ledger.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keelway_entrance::{Blocks, Site};
use keelway_ledger::Ledger;
use keelway_repair::{LateBlock, LateEnd};
use keelway_sequencer::Arrival;
use keelway_transfer::Plan;
use keelway_transfer::draft::Draft;
use keelway_types::Now;
use tokio::sync::oneshot;

use crate::caller::Task;
use crate::fetch::Fetcher;

pub(crate) struct Entrance {
    site: Rc<SimSite>,
    /// By the numbers that repair gave them, each with its slot.
    fetches: BTreeMap<u64, (u64, Task<LateEnd>)>,
}

struct SimSite {
    fetcher: Fetcher,
    blocks: Blocks,
    requests: RefCell<Vec<(Vec<Arrival>, oneshot::Sender<bool>)>>,
}

impl Entrance {
    pub fn new(fetcher: Fetcher, blocks: Blocks) -> Self {
        let site = Rc::new(SimSite { fetcher, blocks, requests: RefCell::default() });
        Self { site, fetches: BTreeMap::new() }
    }

    pub fn enter(&self, arrival: Arrival) {
        drop(self.site.enter(vec![arrival]));
    }

    pub fn fetch(&mut self, block: LateBlock) {
        let (LateBlock { number, slot, id, leader, .. }, site) = (block.clone(), self.site.clone());
        let task = Task::new(async move {
            let draft = site.fetcher.drafts().for_log((slot, id), leader);
            let givers = site.fetcher.ask_peers(slot, &draft, block.plan()).await.givers;
            let is_logged = site.blocks.log(draft.into(), &*site).await.unwrap_or(false);
            LateEnd { number, is_logged, givers }
        });
        self.fetches.insert(number, (slot, task));
    }

    /// Whether a late block of the slot is being fetched or logged.
    pub fn is_logging(&self, slot: u64) -> bool {
        self.fetches.values().any(|it| it.0 == slot)
    }

    pub fn cancel(&mut self, number: u64) {
        self.fetches.remove(&number);
    }

    /// Lets each fetch go on, and returns how those ended that did.
    pub fn poll_fetches(&mut self) -> Vec<LateEnd> {
        let mut ends = Vec::new();
        self.fetches.retain(|_, (_, task)| task.poll().map(|end| ends.push(end)).is_none());
        ends
    }

    pub fn give_to(&mut self, ledger: &mut Ledger, now: Now) {
        for (arrivals, answer) in self.site.requests.take() {
            _ = answer.send(arrivals.into_iter().all(|it| ledger.take(it, now)));
        }
    }
}

impl Site for SimSite {
    async fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }

    fn enter(&self, arrivals: Vec<Arrival>) -> impl Future<Output = bool> {
        let (answer, answered) = oneshot::channel();
        self.requests.borrow_mut().push((arrivals, answer));
        async { answered.await == Ok(true) }
    }

    async fn fetch_again(&self, draft: Arc<Draft>) {
        self.fetcher.ask_peers(draft.slot(), &draft, Plan::ANYWHERE).await;
    }

    async fn sleep(&self, time: Duration) {
        self.fetcher.caller.sleep_until(self.fetcher.caller.now() + time).await;
    }
}
