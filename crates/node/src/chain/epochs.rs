//! Epochs from the host or an RPC.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use keelway_api::Refusal;
use keelway_api::proto::{ScheduleStatus, SetEpochRequest};
use keelway_epochs::{Addition, EPOCH_FOLDER, Epoch, Epochs, Refused, Room, Source, Votes};
use keelway_fragment::Schedule;
use keelway_log::{LogError, RealDisk, WriteError};
use keelway_pool::Queue;
use keelway_types::{SlotTiming, Steps};
use parking_lot::MutexGuard;

use crate::NodeHandle;
use crate::chain::layers::Layers;
use crate::chain::tip_and_root::STORE_WAIT;
use crate::core::Core;
use crate::monitor::status;

/// How long a write to a full disk waits for the log to make room.
const ROOM_WAIT: Duration = Duration::from_secs(1);

/// What an RPC's reply changes in the store.
pub struct Heard {
    /// The votes beside which it was judged.
    pub before: Option<Votes>,
    pub votes: Votes,
    /// Its leaders take the place of others.
    pub replaces: bool,
    /// Otherwise the stored leaders and stakes stay.
    pub takes_reply: bool,
}

fn refusal(first_slot: u64, why: &Refused) -> Refusal {
    let text = format!("the epoch at slot {first_slot}: {why}");
    match why {
        Refused::Invalid(_) => Refusal::Invalid(text),
        Refused::NoRoom => Refusal::NotStored(text),
    }
}

impl Core {
    pub fn epochs(&self) -> Arc<Epochs> {
        self.layers.lock().epochs.clone()
    }

    pub fn epochs_and_timing(&self) -> (Arc<Epochs>, SlotTiming) {
        let layers = self.layers.lock();
        (layers.epochs.clone(), layers.timing_over_epochs())
    }

    /// Reads an epoch's stakes, and keeps the outcome for `status` and for the RPC that can mend the file.
    /// It waits for the disk.
    pub fn read_epoch(&self, epoch: &Epoch) -> io::Result<SetEpochRequest> {
        let folder = self.settings.data_dir.join(EPOCH_FOLDER);
        let disk = RealDisk::open_read_only(folder.clone()).map_err(io::Error::other);
        let read = disk.and_then(|disk| epoch.read(&disk.buffered()));
        Arc::make_mut(&mut self.layers.lock().epochs).note_read(
            epoch,
            &folder,
            read.as_ref().err(),
        );
        read
    }

    pub fn filed_schedule(&self) -> Schedule {
        self.layers.lock().filed.clone()
    }

    pub fn set_filed_schedule(&self, filed: Schedule) {
        let mut layers = self.layers.lock();
        layers.filed = filed;
        self.apply_leaders(&mut layers);
    }

    /// The lock of the `layers` keeps the changes in order.
    pub fn apply_leaders(&self, layers: &mut Layers) {
        layers.find_rotation_end();
        let [of_log, schedule] = [layers.schedule_of_log(), layers.schedule()].map(Arc::new);
        // First, since the ledger must know a leader before a worker reports its sets.
        *self.schedule_of_log.lock() = of_log;
        *self.schedule.lock() = schedule.clone();
        self.shared.set_schedule(schedule);
    }
}

impl NodeHandle {
    /// Gives the node an epoch's leaders and stakes, and blocks until they are durable and in force.
    ///
    /// An epoch that is bad or contradicts an earlier call changes nothing. The same one again
    /// only mends its file. Schedule files win over it, and it wins over the RPC. On a full disk, or with no room for more epochs, it fails with
    /// [`Refusal::NotStored`], and must be given again.
    pub fn set_epoch(&self, epoch: SetEpochRequest) -> Result<ScheduleStatus, Refusal> {
        self.add_epoch(Source::Host, epoch)
    }

    /// Reads the stored epoch that counts for `slot`, with its stakes. It waits for the disk.
    pub fn epoch_at(&self, slot: u64) -> io::Result<Option<SetEpochRequest>> {
        let epochs = self.core.epochs();
        let Some(epoch) = epochs.at(slot) else { return Ok(None) };
        let mut folder = self.core.epoch_writer.folder.lock();
        self.in_epoch_folder(&mut folder, |disk| epoch.read(disk)).map(Some)
    }

    /// For a thread that serves others meanwhile.
    pub(crate) async fn add_epoch_async(
        &self,
        source: Source,
        epoch: SetEpochRequest,
    ) -> Result<ScheduleStatus, Refusal> {
        self.in_turn(move |node| node.add_epoch(source, epoch)).await
    }

    /// Says no, and stores nothing, if the epoch's votes have changed since the `reply` was judged.
    pub(crate) async fn add_rpcs_epoch(
        &self,
        source: Source,
        reply: SetEpochRequest,
        heard: Heard,
    ) -> Result<bool, Refusal> {
        self.in_turn(move |node| {
            let (mut folder, first_slot) = (node.lock_epoch_folder()?, reply.first_slot);
            let (epochs, set_timing) = node.core.epochs_and_timing();
            let is_it = |it: &&Epoch| it.source != Source::Host && *it.slots.start() == first_slot;
            let stored = epochs.iter().find(is_it);
            if stored.is_some_and(|it| it.leaders.len() != reply.leaders.len()) {
                let why = Refused::Invalid("the stored epoch has other bounds".into());
                return Err(refusal(first_slot, &why));
            }
            if stored.and_then(|it| it.votes.as_ref()) != heard.before.as_ref() {
                return Ok(false);
            }
            let epoch = stored.filter(|_| !heard.takes_reply).map_or(reply, |stored| {
                let read = node.in_epoch_folder(&mut folder, |disk| stored.verify(disk));
                read.unwrap_or_else(|_| stored.with_counts_for_stakes())
            });
            let room = node.room_for(&epoch, &epochs);
            let planned = epochs.plan_anew(source, epoch, Some(heard.votes), room, &set_timing);
            let planned = planned.map_err(|why| refusal(first_slot, &why))?;
            planned.map_or(Ok(()), |it| node.store_epoch(&mut folder, source, first_slot, it))?;
            Ok(true)
        })
        .await
    }

    /// Takes the leaders that upstreams gave for these `slots` out of force, also for the next start.
    pub(crate) async fn revoke_upstreams_leaders(
        &self,
        slots: Vec<RangeInclusive<u64>>,
    ) -> Result<(), Refusal> {
        self.in_turn(move |node| {
            let (mut folder, epochs) = (node.lock_epoch_folder()?, node.core.epochs());
            let revoke = |disk: &RealDisk| Epochs::clone(&epochs).revoke(&slots, disk);
            let after = node.in_epoch_folder(&mut folder, revoke).map_err(|error| {
                Refusal::NotStored(format!(
                    "the leaders that it took back can't be revoked: {error}"
                ))
            })?;
            node.put_in_force(after);
            tracing::warn!(?slots, "an upstream has taken leaders back");
            Ok(())
        })
        .await
    }

    /// Puts changes from peers in force at once, and stores them in the background.
    pub(crate) fn take_learned(&self, changes: [Steps; 2]) {
        let [slot_ms, proposers] = &changes;
        tracing::warn!(?slot_ms, ?proposers, "took earlier changes from most other members");
        let mut layers = self.core.layers.lock();
        Arc::make_mut(&mut layers.epochs).set_learned(changes);
        self.apply_timing(layers);
        self.core.cover_window();
        self.core.tick_soon();
        let store = |node: &Self| {
            let (mut folder, epochs) = (node.lock_epoch_folder()?, node.core.epochs());
            let stored = node.in_epoch_folder(&mut folder, |disk| epochs.store_learned(disk));
            stored.map_err(|error| Refusal::NotStored(error.to_string()))
        };
        let node = self.clone();
        tokio::spawn(async move {
            while let Err(Refusal::NotStored(_)) = node.in_turn(store).await {
                tokio::time::sleep(STORE_WAIT).await;
            }
        });
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        add: impl FnOnce(&Self) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let added = async {
            let turn = self.core.epoch_writer.turn.clone().acquire_owned().await;
            let node = self.clone();
            keelway_pool::run(Queue::Host, move || (add(&node), turn).0).await
        };
        let slow = "the epoch is not stored yet, since the disk is slow; give it again";
        let added = tokio::time::timeout(STORE_WAIT, added).await;
        added.unwrap_or_else(|_| Err(Refusal::NotStored(slow.into())))
    }

    fn add_epoch(&self, source: Source, epoch: SetEpochRequest) -> Result<ScheduleStatus, Refusal> {
        let (core, first_slot) = (&self.core, epoch.first_slot);
        let mut folder = self.lock_epoch_folder()?;
        let (epochs, set_timing) = core.epochs_and_timing();
        let room = self.room_for(&epoch, &epochs);
        let refuse = |why| refusal(first_slot, &why);
        let mut planned = epochs.plan(source, epoch.clone(), room, &set_timing).map_err(refuse)?;
        // Ok means that a restart will find the epoch, so memory can't answer alone.
        if planned.is_none()
            && let Some(stored) = epochs.given_by(source, first_slot)
            && self.in_epoch_folder(&mut folder, |disk| stored.verify(disk)).is_err()
        {
            planned = epochs.plan_anew(source, epoch, None, room, &set_timing).map_err(refuse)?;
        }
        planned.map_or(Ok(()), |it| self.store_epoch(&mut folder, source, first_slot, it))?;
        Ok(status::schedule(core))
    }

    fn lock_epoch_folder(&self) -> Result<MutexGuard<'_, Option<RealDisk>>, Refusal> {
        let folder = self.core.epoch_writer.folder.lock();
        if self.core.is_stopping() { Err(Refusal::Stopping) } else { Ok(folder) }
    }

    fn room_for(&self, new: &SetEpochRequest, epochs: &Epochs) -> Room {
        let is_tip_known = self.core.tip.lock().is_tip_known();
        epochs.room_for(new, is_tip_known.then(|| self.core.window()))
    }

    fn store_epoch(
        &self,
        folder: &mut Option<RealDisk>,
        source: Source,
        first_slot: u64,
        addition: Addition,
    ) -> Result<(), Refusal> {
        let core = &self.core;
        let set_timing = core.layers.lock().set_timing.clone();
        // A node that had no leader there has missed that epoch, so its clock's tip is what is wrong.
        if core.schedule().leader(first_slot).is_some() {
            self.check_timing(&addition.after.timing(&set_timing))?;
        }

        let store = || self.in_epoch_folder(folder, |disk| addition.store(disk));
        core.reader
            .room()
            .write_beside((&*core.folder.disk, EPOCH_FOLDER), ROOM_WAIT, store)
            .map_err(|error| {
                let why =
                    if error.is_full() { "the disk is full".into() } else { error.to_string() };
                Refusal::NotStored(format!("the epoch is neither stored nor in force: {why}"))
            })?;

        self.put_in_force(addition.after);
        tracing::info!(first_slot, from_host = source == Source::Host, "stored an epoch");
        Ok(())
    }

    /// The caller holds the epochs' folder, so only the changes from peers can be newer than in `epochs`.
    fn put_in_force(&self, mut epochs: Epochs) {
        let mut layers = self.core.layers.lock();
        if epochs.learned() != layers.epochs.learned() {
            epochs.set_learned(layers.epochs.learned().clone());
        }
        layers.epochs = Arc::new(epochs);
        self.core.apply_leaders(&mut layers);
        self.apply_timing(layers);
    }

    /// After a failure the folder is opened anew, since it may have been deleted.
    fn in_epoch_folder<T>(
        &self,
        folder: &mut Option<RealDisk>,
        work: impl FnOnce(&RealDisk) -> io::Result<T>,
    ) -> io::Result<T> {
        let disk = folder.take().map_or_else(|| self.core.folder.disk.subfolder(EPOCH_FOLDER), Ok);
        let disk = disk.map_err(|error| match error {
            LogError::Full { .. } => io::ErrorKind::StorageFull.into(),
            other => io::Error::other(other),
        })?;
        work(&disk).inspect(|_| *folder = Some(disk))
    }
}
