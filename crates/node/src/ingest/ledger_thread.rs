//! The one thread that sequences and logs. It begins a commit whenever there is work, and on a fast disk
//! also writes it, so a set is handed over only once between its worker and its consumers.
//! While a follower takes early ranges, the pool writes, and this thread never stops sequencing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use keelway_fragment::{reserve_pages, spare_page_bytes};
use keelway_ledger::{Audience, Begun, Durable, Ledger, LedgerError, TICK_PERIOD};
use keelway_log::Position;
use keelway_pool::{Queue, Task};
use keelway_relay::Relay;
use keelway_stream::archive::{Archive, SummaryWriter};
use keelway_types::{Record, SlotSet, WindowState};

use crate::blocks::forwarding::Forwarding;
use crate::blocks::split_blocks::SplitBlocks;
use crate::conflicts::unlinked::LinkChecks;
use crate::core::Core;
use crate::footprint;
use crate::ingest::requests::{Answer, Request};
use crate::ingest::settled::Settled;

const FULL_DISK_RETRY: Duration = Duration::from_millis(200);
/// A job waits for the reports that came before it, but no longer than this for one slot's backlog.
const JOB_PATIENCE: Duration = Duration::from_millis(50);
/// The next commit waits while this thread writes to a consumer. Past one batch, waking the API's thread costs less.
const MOST_SETS_SENT_HERE: usize = 3;
/// For sets that outgrow the pages that the node keeps. The pool makes this much ready whenever half of it is gone.
const READY_PAGE_BYTES: usize = 3 << 20;
/// A new follower gets the slot under way from the archive, which must first read all that it lags by.
const ARCHIVE_LAG: Duration = Duration::from_millis(100);

pub struct LedgerThread {
    core: Arc<Core>,
    ledger: Ledger,
    summaries: SummaryWriter,
    /// A small node has none, and takes its pages as it needs them.
    page_supply: Option<Task<()>>,
    archive_refresh: Task<Archive>,
    unlinked: LinkChecks,
    split_blocks: SplitBlocks,
    settled: Settled,
    /// Each waits until the log is durable up to its position.
    answers: VecDeque<(Position, Answer)>,
    oldest_segment: u64,
    forwarding: Forwarding,
    /// The slots that each source of repair is delivering.
    from_peers: SlotSet,
    from_solana: SlotSet,
}

impl LedgerThread {
    /// Gives the owner what earlier runs knew, and logs this start unless the disk is full.
    pub fn new(
        core: Arc<Core>,
        relay: Relay,
        ledger: Ledger,
        summaries: SummaryWriter,
    ) -> Result<Self, LedgerError> {
        let supply = |_: &mut ()| {
            reserve_pages(READY_PAGE_BYTES);
            None
        };
        let page_supply = (!footprint::is_small(&core.settings)).then(|| Task::new((), supply));
        // An error is left to the next reader, which meets it too.
        let archive_refresh = Task::new(core.archive.clone(), |it| it.refresh().ok().and(None));
        let unlinked = LinkChecks::new(core.clone());
        let with_versions = ledger.sequencer().tracked_slots_with_versions().collect();
        let split_blocks = SplitBlocks::new(core.clone(), with_versions);
        let (answers, oldest_segment) = (VecDeque::new(), core.reader.segments().start);
        let forwarding = Forwarding::start(core.clone(), relay);
        let mut this = Self {
            core,
            ledger,
            summaries,
            page_supply,
            archive_refresh,
            from_peers: SlotSet::default(),
            from_solana: SlotSet::default(),
            unlinked,
            split_blocks,
            settled: Settled::default(),
            answers,
            oldest_segment,
            forwarding,
        };
        match this.step() {
            Err(error) if !error.is_temporary() => Err(error),
            _ => Ok(this),
        }
    }

    /// Runs until the workers have ended. Unless a thread has failed, it then marks a clean stop.
    pub fn run(mut self) -> Result<(), LedgerError> {
        let core = self.core.clone();
        core.ledger_thread.register();
        keelway_pool::ask_for_short_slices();
        let most_commits = keelway_pool::most_running().min(self.core.room.most_commits());
        self.ledger.allow_commits_in_flight(most_commits as u32);
        let (mut jobs, mut last_idle, mut last_count) =
            (VecDeque::new(), Instant::now(), Instant::now());
        if !footprint::is_small(&core.settings) {
            self.ledger.reserve_buffer();
        }
        let _heap_top = (!footprint::is_small(&core.settings)).then(footprint::touch_heap);
        let spins = core.settings.ledger_core().is_some();
        while !core.workers_have_ended.load(SeqCst) {
            jobs.extend(std::iter::from_fn(|| core.jobs.try_recv()));
            if last_count.elapsed() > TICK_PERIOD / 2 {
                // For the next `overload` event. It takes a system call for each socket.
                core.counters();
                last_count = Instant::now();
            }
            match self.step() {
                // Meanwhile the reports' queue fills, and the workers turn packets away.
                Err(error) if error.is_temporary() => {
                    core.feed.note_stall();
                    self.wait_for_full_disk();
                    continue;
                }
                outcome => outcome?,
            }
            let is_due = self.ledger.is_idle() || last_idle.elapsed() > JOB_PATIENCE;
            if is_due && !self.ledger.has_due_records() {
                // The steps of many late blocks must not add up to one large commit.
                while !(self.ledger.commit_is_due() && self.ledger.has_due_records())
                    && let Some(job) = jobs.pop_front()
                {
                    self.serve(job);
                }
                last_idle = Instant::now();
            }
            core.wake_for_deadline();
            let timeout = self.ledger.next_step().saturating_sub(core.now().monotonic);
            if spins {
                core.ledger_thread.spin(timeout)
            } else {
                std::thread::park_timeout(timeout)
            }
            if self.ledger.is_idle() {
                last_idle = Instant::now();
            }
        }
        jobs.extend(std::iter::from_fn(|| core.jobs.try_recv()));
        if core.ending.has_failed() { Ok(()) } else { self.stop_cleanly(jobs) }
    }

    fn wait_for_full_disk(&mut self) {
        let until = self.core.now().monotonic + FULL_DISK_RETRY;
        while self.core.now().monotonic < until {
            self.sequence();
            let due = self.ledger.sequence_due().min(until);
            std::thread::park_timeout(due.saturating_sub(self.core.now().monotonic));
        }
    }

    fn stop_cleanly(&mut self, jobs: VecDeque<Request>) -> Result<(), LedgerError> {
        self.core.shared.prepare_to_stop();
        self.ledger.allow_commits_in_flight(1);
        self.commit()?;
        jobs.into_iter().for_each(|job| self.serve(job));
        self.ledger.load_awaited(&self.core.shared, self.core.now());
        self.log_reports()?;
        self.core.shared.shut_down();
        self.core.counters();
        // No `restart` will tell of the last losses, so their event is waited for.
        if let Some(due) = self.ledger.overload_due(&self.core.shared) {
            std::thread::sleep(due.saturating_sub(self.core.now().monotonic));
        }
        self.ledger.report_overload(&self.core.shared, self.core.now());
        self.log_reports()?;
        self.ledger.stop();
        self.commit()
    }

    fn log_reports(&mut self) -> Result<(), LedgerError> {
        self.step()?;
        while !self.ledger.is_idle() {
            self.step()?;
        }
        Ok(())
    }

    fn commit(&mut self) -> Result<(), LedgerError> {
        let logged = self.ledger.commit(self.core.now())?;
        self.announce(Durable { logged, ..Durable::default() });
        Ok(())
    }

    /// Gives early followers what the workers have recovered.
    fn sequence(&mut self) {
        let core = &self.core;
        let audience = match core.feed.early_and_other_consumers() {
            _ if core.workers_have_ended.load(SeqCst) => Audience::Durable,
            (0, _) => Audience::Durable,
            (_, 0) => Audience::Early,
            _ => Audience::Mixed,
        };
        self.ledger.set_audience(audience, core.room.most_undurable_bytes());
        self.ledger.limit_commit_memory(core.room.most_commit_bytes());
        let unread = |seq| core.feed.consumers(seq).iter().map(|it| it.lag_events).max();
        self.ledger.heed_consumers(unread, core.now().monotonic);
        self.ledger.sequence(&core.shared, core.now());
        self.show_previews();
    }

    fn show_previews(&mut self) {
        if self.ledger.take_has_new_range() {
            self.core.feed.previewed();
        }
        self.core.room.note_undurable(self.ledger.undurable_memory_bytes());
    }

    fn step(&mut self) -> Result<(), LedgerError> {
        self.sequence();
        if self.ledger.log().commits_in_flight() > 0 {
            self.finish()?;
        }
        let core = &self.core;
        let Begun { write, overlaps, ticked } =
            self.ledger.begin(&core.shared, |ledger| core.window_after(ledger), core.now())?;
        match write {
            Some(write) if overlaps => {
                let core = Arc::downgrade(core);
                keelway_pool::spawn(Queue::Commits, move || {
                    keelway_pool::ask_for_short_slices();
                    write.run();
                    core.upgrade().inspect(|core| core.ledger_thread.unpark());
                });
            }
            Some(write) => write.run(),
            None => {}
        }
        self.show_previews();
        let core = &self.core;
        core.room.trim_heap_if_short();
        core.room.note_cache_loan(self.ledger.cache_loan_bytes());
        if let Some(window) = ticked {
            if let WindowState::Known(window) = window {
                core.port.note_tick(&window, &self.settled.at_tick(window.first, window.least_tip));
            }
            self.unlinked.offer(self.ledger.take_unlinked());
            core.room.note_rows(self.ledger.sequencer().rows_in_use());
            let stale_bytes = core.shared.owner().stale_bytes();
            self.ledger.offer_cache_loan(core.room.spare_for_cache(stale_bytes));
            let feed = core.feed.clone();
            self.once_durable(
                self.ledger.end_of_due_records(),
                Box::new(move || {
                    feed.heartbeat();
                    let WindowState::Known(window) = window else { return };
                    feed.expire_below(window.lost_below);
                    feed.abandon_below(window.abandon_below);
                    feed.run_parent_timer(window.into());
                }),
            );
        }
        self.finish()
    }

    fn finish(&mut self) -> Result<(), LedgerError> {
        let durable = self.ledger.finish(self.core.now())?;
        self.announce(durable);
        Ok(())
    }

    fn serve(&mut self, request: Request) {
        let (core, ledger) = (&self.core, &mut self.ledger);
        match request {
            Request::Enter(arrivals, answer) => {
                let is_taken = arrivals.into_iter().all(|it| ledger.take(it, core.now()));
                // The caller reads its next step while this one is written.
                let earlier = ledger.log().end_in_flight();
                self.once_durable(earlier, Box::new(move || _ = answer.send(is_taken)));
            }
            Request::Tick => {
                _ = ledger.tick_beside(&core.shared, core.window_after(ledger), core.now())
            }
            Request::Fetching { coming, whole } => {
                self.from_peers = coming;
                ledger.hold_open(self.from_peers.union(&self.from_solana));
                ledger.note_fetches(whole);
            }
            Request::FillingFromSolana(coming) => {
                self.from_solana = coming;
                ledger.hold_open(self.from_peers.union(&self.from_solana));
            }
            Request::Look(look) => {
                let (seen, answer) = (ledger.end_of_due_records(), look(ledger));
                self.once_durable(seen, answer);
            }
        }
        self.give_answers();
    }

    fn once_durable(&mut self, needed: Position, answer: Answer) {
        self.answers.push_back((needed, answer));
    }

    fn give_answers(&mut self) {
        while let Some((_, answer)) =
            self.answers.pop_front_if(|(needed, _)| self.core.reader.end() >= *needed)
        {
            answer();
        }
    }

    fn announce(&mut self, Durable { logged, sync_time }: Durable) {
        if !logged.is_empty() {
            let (core, now) = (&self.core, self.core.now());
            // Consumers come first.
            if logged.iter().any(|logged| concerns_consumers(&logged.record)) {
                let sets = logged.iter().filter(|it| matches!(it.record, Record::Set(_))).count();
                if sets <= MOST_SETS_SENT_HERE {
                    core.feed.committed()
                } else {
                    core.feed.committed_in_bulk()
                }
            }
            self.forwarding.note_commit(&logged);
            self.split_blocks.note_commit(&logged);
            logged.iter().for_each(|it| self.settled.note(&it.record));
            core.history.lock().note_commit(&logged, &self.ledger, sync_time, now);
            if logged.iter().any(|logged| matches!(logged.record, Record::Started { .. })) {
                core.change_readiness(|readiness| readiness.mark_is_logged = true);
            }
            if spare_page_bytes() < READY_PAGE_BYTES / 2 {
                self.page_supply.iter().for_each(|supply| supply.wake_after(Duration::ZERO));
            }
            self.summaries.note_commit();
            self.archive_refresh.wake_after(ARCHIVE_LAG);
            core.commits.send_replace(());
        }
        let oldest = self.core.reader.segments().start;
        if std::mem::replace(&mut self.oldest_segment, oldest) != oldest {
            self.core.history.lock().log.bytes = self.ledger.log().taken_bytes();
            crate::monitor::summary::note_trim(&self.core);
        }
        self.give_answers();
    }
}

/// A floor can mean a gap for a consumer.
fn concerns_consumers(record: &Record) -> bool {
    matches!(record, Record::Event { .. } | Record::Floor { .. })
}

/// However the thread ends, no one is left waiting for it.
impl Drop for LedgerThread {
    fn drop(&mut self) {
        self.core.jobs.close();
        self.core.feed.close();
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Shape};
    use keelway_intake::Outcome;

    use crate::proto::Kind;
    use crate::{Host, Node, NodeError, Schedule, Settings, Start};

    fn start(folder: &std::path::Path) -> Node {
        start_under(folder, Schedule::from_leaders([]))
    }

    fn start_under(folder: &std::path::Path, schedule: Schedule) -> Node {
        let (listen, data_dir) = ("127.0.0.1:0".parse().unwrap(), folder.into());
        let host = Host { schedule: Some(schedule), ..Host::default() };
        Node::start_with(Settings { listen, data_dir, ..Settings::default() }, host).unwrap()
    }

    #[tokio::test]
    async fn the_start_after_any_threads_failure_logs_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let node = start(folder.path());
        node.core.request_stop(Some(NodeError::Panic("kw-api".into())));
        assert!(node.wait().is_err());
        let node = start(folder.path());
        let mut events = node.subscribe(Start::Oldest).await.unwrap();
        node.stop().unwrap();
        let first = events.next_batch().await.unwrap().events.remove(0);
        assert!(matches!(first.kind, Some(Kind::Restart(_))));
    }

    #[tokio::test]
    async fn the_archive_keeps_up_though_nobody_reads_it() {
        let (folder, leader) = (tempfile::tempdir().unwrap(), Keypair::from_seed([1; 32]));
        let schedule = Schedule::from_leaders((0..10).map(|slot| (slot, leader.public())));
        let (node, mut parent_id) = (start_under(folder.path(), schedule), [0; 32]);
        node.set_tip(Some(9));
        // Several, since the start and a block without its parent may each have it read once.
        for slot in 5..=9 {
            let chain_version = node.core.settings.chain_version;
            let plan = BlockPlan { chain_version, slot, parent_offset: 1, parent_id };
            let sets = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, b"block");
            let fragments = sets.inspect(|set| parent_id = set.root).flat_map(|set| set.fragments);
            node.submit_fragments(fragments.map(Into::into).collect()).await.unwrap();
            let since = Instant::now();
            while node.core.archive.holdings(slot).is_none() {
                assert!(since.elapsed() < Duration::from_secs(30));
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        }
    }

    #[tokio::test]
    async fn a_clean_stop_reports_the_losses_since_the_last_overload_event() {
        let folder = tempfile::tempdir().unwrap();
        let node = start(folder.path());
        let mut events = node.subscribe(Start::Oldest).await.unwrap();
        node.core.shared.owner().counters[Outcome::TurnedAway] += 3;
        while events.next_batch().await.unwrap().events.is_empty() {}
        node.core.shared.owner().counters[Outcome::TurnedAway] += 4;
        node.stop().unwrap();
        drop(events);

        let node = start(folder.path());
        let mut events = node.subscribe(Start::Oldest).await.unwrap();
        node.stop().unwrap();
        let batch = events.next_batch().await.unwrap();
        let counts = batch.events.iter().map(|event| match &event.kind {
            Some(Kind::Overload(overload)) => overload.turned_away,
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(counts), [3, 4]);
    }
}
