//! The flags that name a data folder, for the commands that read one without asking its node.

use std::cell::OnceCell;
use std::path::PathBuf;
use std::sync::Arc;

use keelway_epochs::{EPOCH_FOLDER, Epochs};
use keelway_fragment::Schedule;
use keelway_ledger::LOG_FOLDER;
use keelway_log::{LogError, LogReader, RealDisk};
use keelway_node::settings::Rotation;
use keelway_node::{ChainNotes, Settings, load_schedule};
use keelway_stream::archive::Archive;
use keelway_types::{Seats, SlotTiming};

#[derive(clap::Args)]
pub struct FolderArgs {
    /// The node's config file, which names its data folder and its leaders. Flags override it
    #[arg(long, value_name = "FILE", required_unless_present = "data_dir")]
    config: Option<PathBuf>,
    /// The node's data folder
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// A leader schedule, or a folder of them. May be repeated
    #[arg(long, value_name = "FILE")]
    schedule: Vec<PathBuf>,
}

pub struct Folder {
    pub data_dir: PathBuf,
    /// Known only from a config file.
    genesis_unix_ms: Option<u64>,
    timing: SlotTiming,
    schedule_files: Vec<PathBuf>,
    rotation: Option<Rotation>,
    epochs: OnceCell<Epochs>,
}

impl FolderArgs {
    pub fn load(self) -> anyhow::Result<Folder> {
        let settings =
            self.config.as_deref().map(Settings::from_file).transpose()?.unwrap_or_default();
        let timing = settings.slot_timing();
        let data_dir = self.data_dir.unwrap_or(settings.data_dir);
        anyhow::ensure!(
            data_dir != PathBuf::new(),
            "the config names no data-dir; give --data-dir"
        );
        Ok(Folder {
            data_dir,
            genesis_unix_ms: Some(settings.genesis_unix_ms).filter(|&genesis| genesis > 0),
            timing,
            rotation: Rotation::new(&settings.rotation),
            epochs: OnceCell::new(),
            schedule_files: if self.schedule.is_empty() {
                settings.schedule
            } else {
                self.schedule
            },
        })
    }
}

impl Folder {
    /// When `slot` begins by the config's genesis and slot lengths.
    pub fn start_unix_us(&self, slot: u64) -> Option<u64> {
        let genesis_us = u128::from(self.genesis_unix_ms?) * 1000;
        (genesis_us + self.timing().start_of(slot).as_micros()).try_into().ok()
    }

    /// The seats around `slot`, as far as the config and the folder tell.
    pub fn seats(&self, slot: u64) -> Seats {
        self.timing().seats_until(slot)
    }

    /// The seats that the node has noted win, since it may have them from flags or an upstream.
    fn timing(&self) -> SlotTiming {
        let timing = self.epochs().timing(&self.timing);
        let noted = Some(ChainNotes::in_data_dir(&self.data_dir).seats).filter(|it| !it.is_empty());
        noted.and_then(|it| timing.clone().with_seats(it).ok()).unwrap_or(timing)
    }

    /// Those that the node has stored for its log's chain.
    pub fn epochs(&self) -> &Epochs {
        self.epochs.get_or_init(|| {
            let version = self.read(LOG_FOLDER).map(|log| log.chain_version());
            version.map(|it| Epochs::in_data_dir(&self.home(), it)).unwrap_or_default()
        })
    }

    /// The node's own data folder. `log reset` leaves the epochs there, beside `old-N/`.
    fn home(&self) -> PathBuf {
        let folder = self.data_dir.canonicalize().unwrap_or_else(|_| self.data_dir.clone());
        let number = folder.file_name().and_then(|name| name.to_str()?.strip_prefix("old-"));
        let is_set_aside = number.is_some_and(|it| it.parse::<u64>().is_ok())
            && !folder.join(EPOCH_FOLDER).exists();
        folder.parent().filter(|_| is_set_aside).unwrap_or(&self.data_dir).to_owned()
    }

    /// The leaders of the named files and the stored epochs, and those of `rotation` around `slot`.
    pub fn schedule(&self, slot: u64) -> anyhow::Result<Schedule> {
        self.schedule_over(&self.rotated(slot))
    }

    /// The same around every slot that the log has, however long ago that was.
    pub fn schedule_of_log(&self) -> anyhow::Result<Schedule> {
        let log = self.rotation.as_ref().and_then(|_| self.read(LOG_FOLDER).ok()).map(Archive::new);
        let (mut rotated, mut from) = (Schedule::default(), Some(0));
        while let Some(slots) = from.map(|from| from..u64::MAX)
            && let Some(held) = log.as_ref().and_then(|it| it.held_among(&[slots]).ok())
        {
            from = match held.slots.keys().chain(&held.damaged).min() {
                Some(&slot) => {
                    let more = self.rotated(slot);
                    rotated = rotated.corrected_by(&more);
                    more.last_slot().and_then(|last| last.checked_add(1)).filter(|&it| it > slot)
                }
                None => Some(held.next).filter(|&next| next < u64::MAX),
            };
        }
        self.schedule_over(&rotated)
    }

    fn rotated(&self, slot: u64) -> Schedule {
        let rotated = self.rotation.as_ref().and_then(|it| it.around(slot, &Schedule::default()));
        rotated.unwrap_or_default()
    }

    fn schedule_over(&self, rotated: &Schedule) -> anyhow::Result<Schedule> {
        let given =
            self.epochs().leaders_of_log().corrected_by(&load_schedule(&self.schedule_files)?);
        let noted = ChainNotes::in_data_dir(&self.home()).rotation_end;
        let end = self.rotation.as_ref().and_then(|it| it.end_before(&given, noted));
        Ok(Rotation::overruled(rotated, end, &given))
    }

    pub fn read(&self, subfolder: &str) -> Result<LogReader, LogError> {
        let open = |path: PathBuf| LogReader::open(Arc::new(RealDisk::open_read_only(path)?));
        match open(self.data_dir.join(subfolder)) {
            // `log reset` on a full disk leaves the log's files at the top.
            Err(LogError::NoLog { .. })
                if subfolder == LOG_FOLDER && self.data_dir.join("identity").is_file() =>
            {
                open(self.data_dir.clone())
            }
            opened => opened,
        }
    }
}
