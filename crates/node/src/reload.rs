//! Reads a running node's files again. If any of them is bad, nothing changes.

use std::error::Error;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use keelway_api::proto::ReloadReply;
use keelway_fragment::{Keypair, ScheduleError};
use keelway_peers::PeerList;
use keelway_pool::Queue;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::chain::schedules::ScheduleFiles;
use crate::monitor::status;
use crate::remote::CredentialFiles;
use crate::{Host, NodeError, NodeHandle, Settings, SettingsError};

/// The settings that a reload applies.
const RELOADED: [&str; 3] = ["schedule", "observer-keys", "forward-to"];
/// Those that it applies unless the node is to join in another way.
const RELOADED_IN_CLUSTER: [&str; 3] = ["peers", "primary", "spares"];
const HUNG_AFTER: Duration = Duration::from_secs(4);
/// The fewest of which the host's queue may have two.
const RELIEVED_THREADS: usize = 3;

/// Gives a node's settings as they are now.
pub type SettingsSource = Arc<dyn Fn() -> Result<Settings, SettingsError> + Send + Sync>;

/// Fails with the cause if a start would refuse these settings.
pub type StartCheck = Arc<dyn Fn(&Settings) -> Result<(), String> + Send + Sync>;

type Caller = oneshot::Sender<Result<ReloadReply, String>>;

pub struct Reloads {
    source: Option<SettingsSource>,
    start_check: Option<StartCheck>,
    /// A start reads the `identity` file, unless the host gives a signer.
    reads_key: bool,
    /// Those in use. Set as the thread of the TCP ports begins.
    pub(crate) credentials: OnceLock<CredentialFiles>,
    last_refusal: Mutex<LastRefusal>,
    /// Why a start would refuse the settings that the last reload read.
    start_fault: Mutex<Option<String>>,
    /// As the start or the last reload read them.
    last_read: Mutex<Settings>,
    /// What a start with those would lack. An upstream can change that without a reload.
    unmet_need: Mutex<Option<String>>,
    /// Coming slots whose leaders the node has only from files that have since been deleted or replaced.
    unfiled: Mutex<Option<RangeInclusive<u64>>>,
    /// Those who wait for the next reload to begin. `None` while no thread is reloading.
    callers: Mutex<Option<Vec<Caller>>>,
    /// When that thread began its current turn.
    began: Mutex<Option<Instant>>,
}

/// Why the last reload was refused. Empty if it was not.
#[derive(Clone, Default)]
struct LastRefusal {
    text: String,
    /// Whether the files are bad in themselves, and not only for the node as it runs.
    stops_a_start: bool,
}

impl Reloads {
    pub fn new(host: &Host, settings: &Settings) -> Self {
        Self {
            source: host.settings.clone(),
            start_check: host.start_check.clone(),
            reads_key: host.signer.is_none(),
            credentials: OnceLock::new(),
            last_refusal: Mutex::default(),
            start_fault: Mutex::default(),
            last_read: Mutex::new(settings.clone()),
            unmet_need: Mutex::default(),
            unfiled: Mutex::default(),
            callers: Mutex::default(),
            began: Mutex::default(),
        }
    }

    /// Why the last reload was refused, or else nothing, and what it found against a restart.
    pub fn outcome(&self, tip: u64) -> (String, Option<String>) {
        let LastRefusal { text, stops_a_start } = self.last_refusal.lock().clone();
        let bad_file = "the last reload found a bad file, on which a start may fail";
        let unfiled =
            self.unfiled.lock().clone().filter(|slots| tip <= *slots.end()).map(|slots| {
                let (first, last) = (tip.max(*slots.start()), slots.end());
                format!("no schedule file has the leaders of slots {first} to {last} any more")
            });
        let fault = stops_a_start.then(|| bad_file.into()).or(self.start_fault.lock().clone());
        (text, fault.or(self.unmet_need.lock().clone()).or(unfiled))
    }

    /// It reads the disk.
    pub fn check_needs(&self) {
        let settings = self.last_read.lock();
        let unmet = settings.check_needs(!self.reads_key || settings.identity.is_some()).err();
        let unmet = unmet.map(|why| format!("a start would fail: {why}"));
        *self.unmet_need.lock() = unmet.inspect(|it| tracing::warn!("{it}"));
    }

    pub fn note_refusal(&self, why: impl ToString, stops_a_start: bool) {
        *self.last_refusal.lock() = LastRefusal { text: why.to_string(), stops_a_start };
    }

    /// A small node's pool has one thread. If a reload keeps it, this starts others, where it can.
    pub async fn relieve_pool(self: Arc<Self>) {
        while self.began.lock().is_none_or(|began| began.elapsed() < HUNG_AFTER) {
            tokio::time::sleep(HUNG_AFTER / 2).await;
        }
        tracing::warn!("a reload is taking long; its files may be on a disk that hangs");
        _ = keelway_pool::reserve(RELIEVED_THREADS);
    }

    /// Empty if there are none, and the thread must then end.
    fn take_callers(&self) -> Vec<Caller> {
        let mut callers = self.callers.lock();
        let taken = callers.take().unwrap_or_default();
        *callers = (!taken.is_empty()).then(Vec::new);
        taken
    }
}

impl NodeHandle {
    /// Reads the schedule files and the peer list again, blocking meanwhile, and the settings if the
    /// [host](crate::Host::settings) gives them. If any of them is bad, nothing changes.
    pub fn reload(&self) -> Result<ReloadReply, NodeError> {
        let reloaded = self.apply_files(&mut self.core.schedule_files.lock());
        if let Err(error) = &reloaded {
            tracing::error!(error = error.to_string(), "the reload changed nothing");
        }
        reloaded
    }

    /// Like [`Self::reload`], but returns at once. The node logs a refusal, and shows it in its status.
    pub fn request_reload(&self) {
        drop(self.begin_reload());
    }

    /// A read can hang, as on a network mount. So reloads take turns on one thread of the pool, and all
    /// who ask meanwhile share the next turn.
    pub(crate) fn begin_reload(&self) -> oneshot::Receiver<Result<ReloadReply, String>> {
        let (caller, answer) = oneshot::channel();
        let mut callers = self.reloads.callers.lock();
        let has_thread = callers.is_some();
        let waiting = callers.get_or_insert_default();
        waiting.retain(|caller| !caller.is_closed());
        waiting.push(caller);
        drop(callers);
        if !has_thread {
            let node = self.clone();
            keelway_pool::spawn(Queue::Host, move || node.reload_for_callers());
        }
        answer
    }

    fn reload_for_callers(self) {
        let (mut callers, mut node) = (self.reloads.take_callers(), Some(self));
        while let Some(this) = node.take() {
            *this.reloads.began.lock() = Some(Instant::now());
            let reloaded = this.reload().map_err(|error| error.to_string());
            *this.reloads.began.lock() = None;
            let answered = std::mem::replace(&mut callers, this.reloads.take_callers());
            // The handle goes first, since a caller may stop the node and start another on its folder.
            node = (!callers.is_empty()).then_some(this);
            answered.into_iter().for_each(|caller| _ = caller.send(reloaded.clone()));
        }
    }

    fn apply_files(&self, files: &mut ScheduleFiles) -> Result<ReloadReply, NodeError> {
        let reloads = &self.reloads;
        let note_bad_file = |error: &NodeError| reloads.note_refusal(error, true);
        let (new, new_files) = self.read_files(files).inspect_err(note_bad_file)?;
        let filed = new_files.filed();
        let applied = self.apply(&new, new_files, files);
        // Only now, since the new files may have ended the rotation.
        let unfiled = self.core.lacked_at_start(&filed);
        if let Some(slots) = &unfiled {
            tracing::warn!(?slots, "a restart would lose leaders that no schedule file has now");
        }
        *reloads.unfiled.lock() = unfiled;
        // The node can run on with such settings, and must still get its next schedule.
        *reloads.start_fault.lock() = self.check_start(&new).err().map(|why| {
            tracing::warn!("a start would fail: {why}");
            format!("the last reload found that a start would fail: {why}")
        });
        *reloads.last_read.lock() = new;
        reloads.check_needs();
        applied
    }

    fn apply(
        &self,
        new: &Settings,
        new_files: ScheduleFiles,
        files: &mut ScheduleFiles,
    ) -> Result<ReloadReply, NodeError> {
        let (old, reloads) = (&self.core.settings, &self.reloads);
        let note_bad_file = |error: &NodeError| reloads.note_refusal(error, true);
        let schedule = new_files.applied_to(&self.core).map_err(|clash| {
            let cause = format!("{clash}; restart the node to change the first to the second");
            let path = new.schedule.first().cloned().unwrap_or_default();
            ScheduleError::File { path, cause }
        });
        let schedule = schedule.inspect_err(|error| reloads.note_refusal(error, false))?;
        let peers = self.cluster.reload(new).inspect_err(note_bad_file)?;
        self.core.refile(schedule);
        *files = new_files;
        reloads.note_refusal("", false);

        // Only a start joins or leaves a cluster.
        let keeps_peers = old.joins_like(new);
        let mut need_restart = old.differences(new);
        need_restart.retain(|name| name != "slot-ms" && name != "proposers");
        let is_default = |name: &String| [old, new].iter().all(|it| it.has_scaled_default(name));
        let defaults = Vec::from_iter(need_restart.extract_if(.., |name| is_default(name)));
        need_restart.extend(defaults.iter().map(|name| format!("the default of {name}")));
        if reloads.source.is_some() && !self.reload_timing(new) {
            let name = if old.proposers == new.proposers { "slot-ms" } else { "proposers" };
            need_restart.push(name.into());
        }
        need_restart.retain(|name| !RELOADED.contains(&&**name));
        need_restart.retain(|name| !(RELOADED_IN_CLUSTER.contains(&&**name) && keeps_peers));
        if old.api_listen.is_some() {
            let mut replaced = reloads.credentials.wait().differences(&CredentialFiles::read(new));
            replaced.retain(|name| !need_restart.iter().any(|named| named == name));
            need_restart.extend(replaced.into_iter().map(String::from));
        }
        let renews = old.delegation.is_some() && new.delegation.is_some() && keeps_peers;
        need_restart.retain(|name| !(name == "delegation" && renews));
        let schedule = status::schedule(&self.core);
        tracing::info!(schedule.last_slot, ?need_restart, "reloaded");
        let settings_unread = reloads.source.is_none();
        Ok(ReloadReply { schedule: Some(schedule), peers, need_restart, settings_unread })
    }

    /// Tries what only a start applies, as far as that can be done beside the running node.
    fn check_start(&self, new: &Settings) -> Result<(), Box<dyn Error>> {
        let old = &self.core.settings;
        new.validate().and_then(|()| new.check_machine())?;
        self.reloads.start_check.iter().try_for_each(|check| check(new))?;
        if new.chain_version != old.chain_version && new.data_dir == old.data_dir {
            return Err("`chain-version` is not that of the log".into());
        }
        if new.data_dir != old.data_dir {
            new.check_data_dir()?;
        }
        new.check_vacancy(Some(old))?;
        if !self.reloads.reads_key || new.identity.as_deref().is_some_and(is_read_once) {
            return Ok(());
        }
        let key = new.identity.as_ref().map(Keypair::read).transpose()?;
        if new.needs_identity() && key.is_none() {
            return Err(NodeError::NoIdentity.into());
        }
        let Some(key) = key.map(|it| it.public()) else { return Ok(()) };
        let delegation = new.read_delegation(key)?.filter(|it| it.delegate == key);
        let Some(path) = &new.peers else { return Ok(()) };
        let (key, list) = (delegation.map_or(key, |it| it.identity), PeerList::from_file(path)?);
        let mut names = [Some(key), new.primary, self.cluster.taken_key()].into_iter().flatten();
        let is_listed = names.any(|name| list.find(&name).is_some());
        Ok(is_listed.then_some(()).ok_or(format!("`peers` has no line for {key} or a primary"))?)
    }

    /// Fails where a start would.
    fn read_files(&self, known: &ScheduleFiles) -> Result<(Settings, ScheduleFiles), NodeError> {
        let source = self.reloads.source.as_ref();
        let mut settings = source.map_or_else(|| Ok(self.core.settings.clone()), |read| read())?;
        if settings.takes_timing_from_upstream() {
            settings.slot_ms.clone_from(&self.core.settings.slot_ms);
            settings.slot_ms_from_upstream = true;
        }
        let mut settings = settings.scaled_to_slots();
        if settings.leaves_version_open() {
            settings.chain_version = self.core.settings.chain_version;
        }
        // A member's list is read when it is applied.
        if let Some(path) = settings.peers.as_ref().filter(|_| self.core.settings.peers.is_none()) {
            PeerList::from_file(path)?;
        }
        let files = known.read_again(&settings.schedule)?;
        Ok((settings, files))
    }
}

/// A key may be handed to a start through a pipe. Opening that again would wait for good.
pub(crate) fn is_read_once(key_file: &Path) -> bool {
    key_file.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir())
}
