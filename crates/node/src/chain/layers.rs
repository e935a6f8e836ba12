//! The sources of the node's leaders and slot lengths, and how they rank.

use std::sync::Arc;

use keelway_epochs::{Epochs, Source};
use keelway_fragment::Schedule;
use keelway_log::RealDisk;
use keelway_produce::Rotation;
use keelway_types::SlotTiming;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Settings;
use crate::chain::notes::ChainNotes;
use crate::observing::start::stored_timing;

/// What the node's schedule and slot lengths are made of.
#[derive(Clone)]
pub struct Layers {
    /// From schedule files and `add_schedule`. They win over the epochs' leaders.
    pub filed: Schedule,
    /// From files that a reload no longer found. Any other source wins, since they may be gone for being wrong.
    pub unfiled: Schedule,
    /// From the setting `rotation`. Any other source wins.
    pub rotated: Schedule,
    /// The same around the last block before each halt, once the tip has left those epochs behind.
    pub rotated_at_halt: Schedule,
    rotation: Option<Arc<Rotation>>,
    /// Where the other sources end that rotation, as of [`Self::find_rotation_end`].
    rotation_end: Option<u64>,
    /// The same without the note of an earlier end.
    others_begin: Option<u64>,
    /// The host has set a tip in this run.
    pub has_new_tip: bool,
    pub notes: ChainNotes,
    /// As the start has read them.
    pub notes_at_start: ChainNotes,
    /// As `timing_giver` gave them.
    pub set_timing: SlotTiming,
    pub timing_giver: TimingGiver,
    /// What upstreams gave last, even if it is overruled. Until then, the default.
    pub upstreams_timing: SlotTiming,
    pub epochs: Arc<Epochs>,
}

/// Who gives the slot lengths to which the epochs add their changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TimingGiver {
    Upstream,
    Settings,
    Host,
}

impl Layers {
    /// With no file read yet.
    pub fn stored(settings: &Settings) -> Self {
        let stored = Epochs::in_data_dir(&settings.data_dir, settings.chain_version);
        let is_outranked =
            |source| source == Source::Upstream && !settings.takes_leaders_from_upstream();
        let outranked = stored.iter().filter(|it| is_outranked(it.source));
        let epochs = Arc::new(
            outranked.fold(stored.clone(), |rest, it| rest.without(it.source, *it.slots.start())),
        );
        epochs.faults().for_each(|fault| tracing::error!(fault, "a stored epoch is left out"));
        let (filed, unfiled, rotated, rotated_at_halt) = Default::default();
        let notes = ChainNotes::in_data_dir(&settings.data_dir);
        let set_timing = settings.slot_timing();
        let (timing_giver, upstreams_timing) = match settings.takes_timing_from_upstream() {
            true => (TimingGiver::Upstream, set_timing.clone()),
            false => (TimingGiver::Settings, stored_timing(settings).unwrap_or_default()),
        };
        Self {
            filed,
            unfiled,
            rotated,
            rotated_at_halt,
            rotation: Rotation::new(&settings.rotation).map(Arc::new),
            rotation_end: None,
            others_begin: None,
            has_new_tip: false,
            notes_at_start: notes.clone(),
            notes,
            set_timing,
            timing_giver,
            upstreams_timing,
            epochs,
        }
    }

    /// With the leaders of the files that a start has read.
    pub fn with_filed(self, filed: Schedule) -> Self {
        let mut layers = Self { filed, ..self };
        layers.find_rotation_end();
        layers
    }

    /// Call it after each change of leaders.
    pub fn find_rotation_end(&mut self) {
        let given = self.given();
        self.others_begin = self.rotation.as_ref().and_then(|it| it.end_before(&given, None));
        self.rotation_end = self.others_begin.and_then(|_| self.rotation_end_by(&given));
    }

    /// The rotation and its end, if the other leaders are all still to come. Those that began there may then have
    /// been a mistake that is corrected.
    pub fn doubted_rotation_end(&self, tip: u64) -> Option<(Arc<Rotation>, u64)> {
        let end = self.rotation_end.filter(|&end| end <= tip && self.others_begin > Some(tip));
        self.rotation.clone().zip(end)
    }

    /// Notes the rotation's end once the `tip` has reached it. Returns whether that changes the leaders.
    pub fn note_rotation_end(&mut self, tip: u64, mistaken_end: Option<u64>) -> bool {
        let was_mistaken =
            self.doubted_rotation_end(tip).is_some_and(|it| Some(it.1) == mistaken_end);
        let is_noted = self.notes.rotation_end == self.rotation_end;
        self.notes.rotation_end =
            self.rotation_end.filter(|&end| !was_mistaken && (is_noted || end <= tip));
        was_mistaken
    }

    fn rotation_end_by(&self, given: &Schedule) -> Option<u64> {
        self.rotation.as_ref()?.end_before(given, self.notes.rotation_end)
    }

    fn given(&self) -> Schedule {
        self.unfiled.corrected_by(&self.epochs.leaders()).corrected_by(&self.filed)
    }

    /// The leaders that a start would have with these files.
    pub fn schedule_at_start(&self, filed: &Schedule) -> Schedule {
        let given = self.epochs.leaders().corrected_by(filed);
        Rotation::overruled(&self.rotated, self.rotation_end_by(&given), &given)
    }

    pub fn schedule(&self) -> Schedule {
        let rotated = self.rotated_at_halt.corrected_by(&self.rotated);
        Rotation::overruled(&rotated, self.rotation_end, &self.given())
    }

    /// What logged sets are held against.
    pub fn schedule_of_log(&self) -> Schedule {
        self.epochs.leaders_of_log().corrected_by(&self.schedule())
    }

    pub fn timing(&self) -> SlotTiming {
        self.epochs.timing(&self.timing_over_epochs())
    }

    /// What wins over the epochs' changes.
    pub fn timing_over_epochs(&self) -> SlotTiming {
        match self.timing_giver {
            TimingGiver::Upstream => self.epochs.overrule(&self.set_timing),
            TimingGiver::Settings | TimingGiver::Host => self.set_timing.clone(),
        }
    }
}

pub struct EpochWriter {
    /// Made for the first epoch. It is held from an epoch's check until that epoch is in force.
    pub folder: Mutex<Option<RealDisk>>,
    /// Lets one job into the pool, so that a disk that hangs gathers no queue of epochs.
    pub turn: Arc<Semaphore>,
}

impl Default for EpochWriter {
    fn default() -> Self {
        Self { folder: Mutex::default(), turn: Arc::new(Semaphore::new(1)) }
    }
}
