//! Runs the [forwarder](keelway_entrance::Forwarder) on the pool, and keeps its backlog in the data folder, for the run after a stop or a crash.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_entrance::Forwarded;
use keelway_ledger::Logged;
use keelway_log::{Disk, state_file};
use keelway_peers::Counter;
use keelway_pool::Task;
use keelway_relay::{BacklogPace, Relay};
use twox_hash::XxHash3_64;

use crate::core::Core;

/// Twice full load, in slots of the default length. So a backlog shrinks faster than its receiver's
/// window moves, and that receiver's sockets can still take it beside the live load.
const FRAGMENTS_PER_S: u64 = 400_000;
const RELAY_WAIT: Duration = Duration::from_millis(1);
/// A backlog that has lasted this long is stored whatever its size, as a slow upload may need seconds for it.
const STORE_AFTER: Duration = Duration::from_millis(250);
/// A large or lasting backlog is stored this often. So a crash loses none of it, and repeats what went in this time.
const STORE_EVERY: Duration = Duration::from_secs(1);
const FILE_NAME: &str = "relayed";
/// More than any release has written.
const MOST_BYTES: usize = 16 << 20;

pub struct Forwarding {
    core: Arc<Core>,
    relay: Relay,
    task: Option<Task<Steps>>,
}

impl Forwarding {
    /// Call it before the first packet.
    pub fn start(core: Arc<Core>, relay: Relay) -> Self {
        let has_stored_backlog = restore(&core);
        relay.set_unlisted_upload(core.settings.upload);
        let (step_due, store_due) = (Instant::now(), Instant::now());
        let steps = Steps {
            core: core.clone(),
            relay: relay.clone(),
            step_due,
            store_due,
            has_stored_backlog,
            stored_missed: None,
            owes_since: None,
            pace: BacklogPace::default(),
        };
        let task = Some(Task::new(steps, Steps::step));
        Self { core, relay, task }
    }

    pub fn note_commit(&self, logged: &[Logged]) {
        let schedule = self.relay.forwards().then(|| self.core.schedule());
        if self.core.forwarder.note_commit(logged, schedule.as_deref()) && schedule.is_some() {
            self.task.iter().for_each(|task| task.wake_after(Duration::ZERO));
        }
    }
}

impl Drop for Forwarding {
    fn drop(&mut self) {
        // No step may follow the storing of the backlog.
        self.task = None;
        let stored = self.core.forwarder.stored().filter(|_| !self.relay.routes().is_empty());
        if let Err(error) = store(&self.core, stored.as_deref()) {
            tracing::warn!(%error, "can't store what is yet to be forwarded; the next run may leave it out");
        }
    }
}

struct Steps {
    core: Arc<Core>,
    relay: Relay,
    step_due: Instant,
    store_due: Instant,
    has_stored_backlog: bool,
    /// What the file holds between backlogs.
    stored_missed: Option<Vec<u8>>,
    owes_since: Option<Instant>,
    pace: BacklogPace,
}

impl Steps {
    fn step(&mut self) -> Option<Duration> {
        // What the relay has queued at a stop is lost.
        (!self.core.is_stopping()).then_some(())?;
        let now = Instant::now();
        let owes = now < self.step_due || self.pass_on(now).is_some();
        let has_ended = !owes && self.owes_since.is_some();
        self.owes_since = owes.then(|| self.owes_since.unwrap_or(now));
        if !owes {
            self.pace.end_backlog();
        }
        let has_lasted = self.owes_since.is_some_and(|since| now >= since + STORE_AFTER);
        // Each commit brings a step while sets are awaited, and must not cost a sync.
        if now >= self.store_due || has_ended || !(owes || self.core.forwarder.awaits_sets()) {
            if let Some(backlog) =
                self.core.forwarder.backlog(has_lasted || self.has_stored_backlog)
            {
                (self.store_due, self.has_stored_backlog) = (now + STORE_EVERY, true);
                _ = store(&self.core, Some(&backlog));
            } else if std::mem::take(&mut self.has_stored_backlog) {
                self.store_due = self.store_due.min(now + STORE_AFTER);
                self.store_missed();
            } else if !owes && self.core.forwarder.missed() != self.stored_missed {
                self.store_missed();
            }
        }
        owes.then(|| self.step_due.saturating_duration_since(Instant::now()))
    }

    /// A late block can bring those sets long after their slot has closed, and after a crash.
    fn store_missed(&mut self) {
        self.stored_missed = self.core.forwarder.missed();
        _ = store(&self.core, self.stored_missed.as_deref());
    }

    fn pass_on(&mut self, now: Instant) -> Option<()> {
        let (core, window) = (&self.core, self.core.window());
        let traffic = self.relay.traffic();
        let (due, wait) = if self.relay.is_crowded() {
            (0, RELAY_WAIT)
        } else {
            (self.pace.fragments_due(traffic), self.pace.wait(traffic).min(RELAY_WAIT))
        };
        let Forwarded { mut fragments, lost, indices, share_of_block } =
            core.forwarder.step(&core.schedule(), due)?;
        if let Some(first) = fragments.first() {
            self.pace.note_step(fragments.len() as u64, indices as u64, traffic);
            if first.key.slot < window.held_below.midpoint(window.tip) {
                self.pace.meet_deadlines(&core.forwarder.owed_slots(), &window, share_of_block);
            }
        }
        let rate = window.slot_length.scale(FRAGMENTS_PER_S);
        let pause = Duration::from_secs(fragments.len() as u64) / rate as u32;
        self.step_due = now + pause.max(wait);
        self.relay.counters().add(Counter::RelayDropped, lost);
        self.relay.pass_on(&mut fragments);
        Some(())
    }
}

/// Neither damage nor another chain's backlog must pass.
fn checksum(core: &Core, backlog: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(core.settings.chain_version.into(), backlog).to_le_bytes()
}

fn store(core: &Core, backlog: Option<&[u8]>) -> io::Result<()> {
    let disk = &*core.folder.disk;
    let Some(backlog) = backlog else {
        // An old backlog that a power cut brought back would go out again.
        return disk.remove(FILE_NAME).map_or(Ok(()), |()| disk.sync_folder());
    };
    let length = (backlog.len() as u64).to_le_bytes();
    state_file::replace(disk, FILE_NAME, [&checksum(core, backlog)[..], &length, backlog].concat())
}

/// Returns whether there was a backlog. The file stays until that has gone, since this run may crash too.
fn restore(core: &Core) -> bool {
    let bytes = state_file::read(&*core.folder.disk, FILE_NAME, MOST_BYTES).unwrap_or_default();
    let sound = || {
        let (stated, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        rest.get(..u64::from_le_bytes(*length) as usize).filter(|it| checksum(core, it) == *stated)
    };
    sound().inspect(|stored| core.forwarder.restore(stored)).is_some()
}
