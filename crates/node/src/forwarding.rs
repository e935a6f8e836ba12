//! Runs the [`Forwarder`] on the pool, and keeps what it knows in the data folder from a stop to the next start.
//! Without that file, the node may pass some fragments on a second time.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_entrance::{Forwarded, Forwarder};
use keelway_ledger::Logged;
use keelway_log::{BLOCK_BYTES, Blocks, Disk};
use keelway_peers::Counter;
use keelway_pool::Task;
use keelway_relay::Relay;
use twox_hash::XxHash3_64;

use crate::core::Core;

/// Twice full load, in slots of the default length. So a backlog shrinks faster than its receiver's
/// window moves, and that receiver's sockets can still take it beside the live load.
const FRAGMENTS_PER_S: u64 = 400_000;
const RELAY_WAIT: Duration = Duration::from_millis(1);
const FILE_NAME: &str = "relayed";
/// Twice what a window of the largest slots needs.
const MOST_BYTES: usize = 16 << 20;

pub struct Forwarding {
    core: Arc<Core>,
    relay: Relay,
    /// With the time from which it may take its next step.
    task: Option<Task<(Arc<Core>, Relay, Instant)>>,
}

impl Forwarding {
    /// Call it before the first packet.
    pub fn start(core: Arc<Core>, relay: Relay) -> Self {
        restore(&core, &core.forwarder);
        let task = Some(Task::new((core.clone(), relay.clone(), Instant::now()), step));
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
        // No step may follow the storing of the marks.
        self.task = None;
        let stored = self.core.forwarder.stored().filter(|_| !self.relay.routes().is_empty());
        if let Some(Err(error)) = stored.map(|stored| save(&self.core, &stored)) {
            tracing::warn!(%error, "can't store what was relayed; the next run may repeat some");
        }
    }
}

fn step((core, relay, due): &mut (Arc<Core>, Relay, Instant)) -> Option<Duration> {
    let began = Instant::now();
    // What the relay has queued at a stop is lost.
    (!core.is_stopping()).then_some(())?;
    if began >= *due {
        let has_room = !relay.is_crowded();
        let Forwarded { mut fragments, lost } = core.forwarder.step(&core.schedule(), has_room)?;
        let rate = core.window().slot_length.scale(FRAGMENTS_PER_S);
        let pause = Duration::from_secs(fragments.len() as u64) / rate as u32;
        *due = began + if has_room { pause } else { RELAY_WAIT };
        relay.counters().add(Counter::RelayDropped, lost);
        relay.pass_on(&mut fragments);
    }
    Some(due.saturating_duration_since(Instant::now()))
}

/// A wrong mark would keep a fragment back, so damage and another chain's marks must not pass.
fn checksum(core: &Core, marks: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(core.settings.chain_version.into(), marks).to_le_bytes()
}

fn save(core: &Core, marks: &[u8]) -> io::Result<()> {
    let length = (marks.len() as u64).to_le_bytes();
    let mut bytes = [&checksum(core, marks)[..], &length, marks].concat();
    bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
    let disk = &core.folder.disk;
    disk.open_or_create(FILE_NAME)?.write_durably(0, &Blocks::holding(&bytes))?;
    disk.sync_folder()
}

fn restore(core: &Core, forwarder: &Forwarder) {
    let Ok(file) = core.folder.disk.open(FILE_NAME) else { return };
    let size = (file.size().unwrap_or(0) as usize).min(MOST_BYTES);
    let bytes = file.read(0, size.next_multiple_of(BLOCK_BYTES)).unwrap_or_default();
    let sound = || {
        let (stated, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        rest.get(..u64::from_le_bytes(*length) as usize).filter(|it| checksum(core, it) == *stated)
    };
    sound().inspect(|stored| forwarder.restore(stored));
    _ = core.folder.disk.remove(FILE_NAME);
}
