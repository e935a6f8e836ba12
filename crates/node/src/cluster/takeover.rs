//! Keeps the node's last takeover in its data folder, so that it is still the member after a restart,
//! and still outranks earlier takeovers.
//!
//! The file is made at the start and later overwritten, so that a takeover needs no new room.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_fragment::{Keypair, PublicKey, Signer};
use keelway_log::{BLOCK_BYTES, Blocks, Disk, Room};
use keelway_peers::Delegation;
use keelway_peers::net::Takeover;
use keelway_pool::Task;
use parking_lot::Mutex;

use crate::NodeError;
use crate::core::Core;

const FILE_NAME: &str = "takeover";
const NEXT_FILE_NAME: &str = "takeover.next";
/// The file's text until the node has had a role.
const NEW_FOLDER: &str = "new";
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// How long a caller waits for the disk, and how often it looks.
const PATIENCE: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// What is wrong with a data folder's record of its last takeover, if anything.
pub fn takeover_fault(data_folder: &dyn Disk) -> Option<String> {
    Record::try_read(data_folder).err()
}

/// What the file says.
#[derive(Clone, Copy)]
pub enum Record {
    /// No node has been a member or a spare on this folder.
    NewFolder,
    NoTakeover,
    Takeover(Takeover),
    /// Releases up to 0.5.0 kept a takeover's number after giving way. Their file is left alone until
    /// the node has a role.
    Doubtful(Takeover),
    /// The file is damaged or can't be read, so it is left alone until there is a takeover to store.
    Unreadable,
}

impl Record {
    /// A node without its takeover can still serve, and says truthfully what it then is.
    pub fn read(folder: &dyn Disk) -> Self {
        let warn = |fault: &String| tracing::error!("{fault}");
        Self::try_read(folder).inspect_err(warn).unwrap_or(Self::Unreadable)
    }

    fn try_read(folder: &dyn Disk) -> Result<Self, String> {
        let fault = |what: &str| {
            let path = folder.folder().join(FILE_NAME);
            format!(
                "{} {what}, so the node starts without its last takeover; \
                 run `keelway set-identity` if it should be the member, or else delete that file",
                path.display()
            )
        };
        let file = match folder.open(FILE_NAME).and_then(|file| file.read(0, BLOCK_BYTES)) {
            Ok(file) => file,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::NewFolder),
            Err(error) => return Err(fault(&format!("can't be read ({error})"))),
        };
        match Takeover::line_in(&file) {
            Some("") => Ok(Self::NoTakeover),
            Some(NEW_FOLDER) => Ok(Self::NewFolder),
            line => {
                let it = line.and_then(Takeover::parse).ok_or_else(|| fault("is damaged"))?;
                let is_bare = Takeover::bare_line_in(&file).is_some();
                let is_doubtful = is_bare && it.number > 0 && !it.has_key();
                Ok(if is_doubtful { Self::Doubtful(it) } else { Self::Takeover(it) })
            }
        }
    }

    pub fn takeover(self) -> Option<Takeover> {
        if let Self::Takeover(takeover) = self { Some(takeover) } else { None }
    }

    /// The key that was taken over, for a start with these settings. If they contradict the takeover, only the
    /// operator knows which is right. To guess could leave the validator without a member, or shut out its delegate.
    pub fn key_under(
        self,
        configured: &dyn Signer,
        delegation: Option<&Delegation>,
        folder: &dyn Disk,
    ) -> Result<Option<Keypair>, NodeError> {
        let own = configured.public();
        let Some(it) = self.takeover().filter(|it| it.has_key() && it.identity != own) else {
            return Ok(None);
        };
        let refusal = |setting: String, remedy| NodeError::TakeoverContradicted {
            path: folder.folder().join(FILE_NAME),
            identity: it.identity,
            setting,
            remedy,
        };
        if let Some(later) = delegation.filter(|by| self.is_outdated_by(by, configured)) {
            return Err(refusal(
                format!(
                    "the config's `delegation` has since given its place to {}",
                    later.delegate
                ),
                "take `delegation` out of the config, which ends that delegation for every node",
            ));
        }
        it.keypair(configured).map(Some).ok_or_else(|| {
            refusal(
                format!("the config's `identity`, {own}, can't unseal it"),
                "set `identity` to that key, or to the one that this node had when it took over",
            )
        })
    }

    /// Whether the stored key has signed `delegation` since. A later takeover has ended the delegation instead.
    fn is_outdated_by(self, delegation: &Delegation, configured: &dyn Signer) -> bool {
        self.takeover().is_some_and(|it| {
            it.has_key()
                && it.identity == delegation.identity
                && it.identity != configured.public()
                && it.number <= delegation.issued_unix_ms
        })
    }

    fn line(self) -> Option<String> {
        match self {
            Self::NewFolder => Some(NEW_FOLDER.into()),
            Self::NoTakeover => Some(String::new()),
            Self::Takeover(takeover) => Some(takeover.line()),
            Self::Doubtful(_) | Self::Unreadable => None,
        }
    }
}

/// It works in the background, because a slow disk must not hold up a failover. A failed write is
/// tried again until the node stops.
pub struct TakeoverFile {
    writer: Task<Writer>,
    contents: Arc<Mutex<Contents>>,
}

struct Contents {
    record: Record,
    /// The key that the config names, which the next start will have.
    configured: Arc<dyn Signer>,
    /// The secret of a new takeover, until the config has been read again. It may name another key by now.
    fresh_seed: Option<[u8; 32]>,
    /// The takeover as it was sealed before the config named its key. That edit may be undone.
    former_seal: Option<Takeover>,
    /// How many takeovers this run has had, and how many came before the last read of the config.
    takeovers: u64,
    takeovers_read: Option<u64>,
    /// How many times the record has changed, and how many of those changes are durable.
    changes: u64,
    stored: u64,
    last_error: Option<String>,
}

/// A change of the file that may not be durable yet.
pub struct Receipt {
    contents: Arc<Mutex<Contents>>,
    deadline: Instant,
    /// The host's signer failed, so the file lacks the key.
    is_unsealed: bool,
}

struct Writer {
    folder: Arc<dyn Disk>,
    room: Room,
    contents: Arc<Mutex<Contents>>,
    has_renewed: bool,
}

impl TakeoverFile {
    pub fn new(core: &Core, record: Record, configured: Arc<dyn Signer>) -> Self {
        let contents = Contents {
            record,
            configured: configured.clone(),
            fresh_seed: None,
            former_seal: None,
            takeovers: 0,
            takeovers_read: None,
            changes: 1,
            stored: 0,
            last_error: None,
        };
        let contents = Arc::new(Mutex::new(contents));
        let writer = Writer {
            folder: core.folder.disk.clone(),
            room: core.reader.room().clone(),
            contents: contents.clone(),
            has_renewed: false,
        };
        let file = Self { writer: Task::new(writer, Writer::step), contents };
        file.note_configured(&mut file.contents.lock(), configured);
        file.writer.wake_after(Duration::ZERO);
        file
    }

    /// Stores the takeover whose number `take_over` gives. No other change comes between the two.
    pub fn store(
        &self,
        (identity, seed): (PublicKey, Option<[u8; 32]>),
        take_over: impl FnOnce() -> Result<u64, NodeError>,
    ) -> Result<Receipt, NodeError> {
        let mut contents = self.contents.lock();
        let takeover = Takeover::new(identity, take_over()?, seed, &*contents.configured);
        (contents.fresh_seed, contents.former_seal) = (seed, None);
        contents.takeovers += 1;
        self.set(&mut contents, Record::Takeover(takeover));
        let deadline = Instant::now() + PATIENCE;
        let needs_seal = seed.is_some() && identity != contents.configured.public();
        let is_unsealed = needs_seal && !takeover.has_key();
        Ok(Receipt { contents: self.contents.clone(), deadline, is_unsealed })
    }

    /// `look` gives the node's key, whether it is a spare, and its takeover once it has had a role.
    ///
    /// A node that has given way to another restarts under its configured key, with no takeover. With
    /// the member's key it would take the place whenever the member happened to be down, and with the
    /// takeover whenever the member had lost its own.
    pub fn note_role(&self, look: impl FnOnce() -> (PublicKey, bool, Option<u64>)) {
        let mut contents = self.contents.lock();
        let record = match (contents.record, look()) {
            (Record::NewFolder, (_, true, Some(_)) | (_, _, Some(0))) => Record::NoTakeover,
            (Record::NewFolder, (identity, _, Some(number))) => {
                Record::Takeover(Takeover::new(identity, number, None, &*contents.configured))
            }
            (Record::Takeover(it) | Record::Doubtful(it), (identity, true, _))
                if it.identity == identity && (it.has_key() || it.number > 0) =>
            {
                (contents.fresh_seed, contents.former_seal) = (None, None);
                Record::Takeover(it.given_up())
            }
            (Record::Doubtful(it), (_, false, Some(number))) if number == it.number => {
                Record::Takeover(it)
            }
            _ => return,
        };
        self.set(&mut contents, record);
    }

    /// Runs `work` with the configured key, unless this run has had a takeover. None comes meanwhile.
    pub fn unless_switched(&self, work: impl FnOnce(Arc<dyn Signer>)) {
        let contents = self.contents.lock();
        if contents.takeovers == 0 {
            work(contents.configured.clone());
        }
    }

    /// Whether another key in the config could change the file.
    pub fn depends_on_config(&self) -> bool {
        let contents = self.contents.lock();
        contents.record.takeover().is_some_and(|it| it.has_key())
            || contents.fresh_seed.is_some()
            || contents.former_seal.is_some()
    }

    /// Whether a start with `delegation` would be refused. See [`Record::key_under`].
    pub fn is_contradicted_by(&self, delegation: &Delegation) -> bool {
        let contents = self.contents.lock();
        contents.record.is_outdated_by(delegation, &*contents.configured)
    }

    /// Whether this run has had a takeover, and the file is behind.
    pub fn is_storing(&self) -> bool {
        let contents = self.contents.lock();
        contents.takeovers > 0 && contents.stored < contents.changes
    }

    /// Promises that [`Self::note_config_read`] is called after each takeover that has a seed.
    pub fn await_config(&self) {
        self.contents.lock().takeovers_read = Some(0);
    }

    /// How many takeovers this run has had.
    pub fn count(&self) -> u64 {
        self.contents.lock().takeovers
    }

    /// A read that began after so many `takeovers` found this key in the config, or none.
    pub fn note_config_read(&self, key: Option<Arc<dyn Signer>>, takeovers: u64) {
        let mut contents = self.contents.lock();
        if takeovers == contents.takeovers {
            contents.takeovers_read = Some(takeovers);
            key.into_iter().for_each(|key| self.note_configured(&mut contents, key));
        }
    }

    /// The config now names this key. The one before may have been retired because it leaked, so
    /// nothing stays sealed under it.
    fn note_configured(&self, contents: &mut Contents, key: Arc<dyn Signer>) {
        let before = std::mem::replace(&mut contents.configured, key.clone());
        let fresh_seed = contents.fresh_seed.take();
        let Some(takeover) = contents.record.takeover() else { return };
        let resealed = if takeover.identity == key.public() && takeover.has_key() {
            contents.former_seal = Some(takeover);
            takeover.without_key()
        } else if before.public() != key.public()
            && let Some(seed) = fresh_seed
                .or_else(|| Some(takeover.keypair(&*before)?.seed()))
                .or_else(|| Some(contents.former_seal?.keypair(&*key)?.seed()))
        {
            Takeover::new(takeover.identity, takeover.number, Some(seed), &*key)
        } else {
            return;
        };
        self.set(contents, Record::Takeover(resealed));
    }

    fn set(&self, contents: &mut Contents, record: Record) {
        (contents.record, contents.changes) = (record, contents.changes + 1);
        self.writer.wake_after(Duration::ZERO);
    }
}

impl Receipt {
    /// Blocks until the change is durable, or the disk has had a few seconds.
    pub fn wait(&self) -> Result<(), NodeError> {
        loop {
            match self.outcome() {
                Some(outcome) => return outcome,
                None => std::thread::sleep(LOOK_EVERY),
            }
        }
    }

    /// Like [`Self::wait`]. It takes no thread of the pool, whose only one may be needed for the write.
    pub async fn arrival(&self) -> Result<(), NodeError> {
        loop {
            match self.outcome() {
                Some(outcome) => return outcome,
                None => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }

    fn outcome(&self) -> Option<Result<(), NodeError>> {
        if self.is_unsealed {
            let cause = "the host's signer failed to seal the key; set the identity again";
            return Some(Err(NodeError::TakeoverNotStored(cause.into())));
        }
        let contents = self.contents.lock();
        // The next start opens the key with the one that the config names by now.
        let awaits_config = contents.fresh_seed.is_some()
            && contents.takeovers_read.is_some_and(|read| read < contents.takeovers);
        if contents.stored >= contents.changes && !awaits_config {
            return Some(Ok(()));
        }
        let silent = if awaits_config { "the config's disk" } else { "the disk" };
        let cause = || contents.last_error.clone().unwrap_or(format!("{silent} does not answer"));
        (Instant::now() >= self.deadline).then(|| Err(NodeError::TakeoverNotStored(cause())))
    }
}

impl Writer {
    fn step(&mut self) -> Option<Duration> {
        let (record, change) = {
            let contents = self.contents.lock();
            (contents.stored < contents.changes).then_some((contents.record, contents.changes))?
        };
        let line = record.line()?;
        let is_renewed =
            !std::mem::replace(&mut self.has_renewed, true) && self.renew(&line).is_ok();
        let write = || self.write(FILE_NAME, &line).and_then(|()| self.folder.sync_folder());
        let outcome = if is_renewed {
            Ok(())
        } else {
            self.room.write_beside((&*self.folder, FILE_NAME), Duration::ZERO, write)
        };
        let mut contents = self.contents.lock();
        let Err(error) = outcome else {
            (contents.stored, contents.last_error) = (change, None);
            return None;
        };
        if contents.last_error.replace(error.to_string()).is_none() && record.takeover().is_some() {
            tracing::warn!(%error, "can't store the takeover yet; until then, a restart may forget it");
        }
        Some(RETRY_AFTER)
    }

    /// On btrfs, overwriting needs room if a snapshot shares the file, or if 0.4.0 made it.
    fn renew(&self, line: &str) -> io::Result<()> {
        let renamed = self.write(NEXT_FILE_NAME, line);
        let renamed = renamed.and_then(|()| self.folder.rename(NEXT_FILE_NAME, FILE_NAME));
        renamed.inspect_err(|_| _ = self.folder.remove(NEXT_FILE_NAME))?;
        self.folder.sync_folder()
    }

    fn write(&self, name: &str, line: &str) -> io::Result<()> {
        let block = Takeover::file_with(line);
        let file = self.folder.open_for_overwriting(name)?;
        // A full disk lets a file be made, but not written, and an empty one reads as damaged.
        let remove_if_empty = |_: &_| {
            if file.size().is_ok_and(|bytes| bytes == 0) {
                _ = self.folder.remove(name);
            }
        };
        file.write_durably(0, &Blocks::holding(block.as_bytes())).inspect_err(remove_if_empty)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.step();
    }
}
