//! A member's or a spare's place in the cluster, and the files that keep it.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_api::proto::MemberStatus;
use keelway_fragment::{Keypair, PublicKey, Signer};
use keelway_log::state_file::try_read_text;
use keelway_peers::net::{Directory, Membership, Placement, Role};
use keelway_peers::{Delegation, PeerList, PeerListError};
use keelway_pool::Queue;
use tokio::sync::Notify;

use super::delegation::HeldDelegation;
use super::last_seen::{self, LastSeenFile};
use super::peering::{NO_TIP, endpoint};
use super::records::{self, RecordsFile};
use super::stakes::Around;
use super::takeover::{Receipt, Record, TakeoverFile};
use crate::core::Core;
use crate::reload::is_read_once;
use crate::{NodeError, Settings, SettingsSource};

const IDENTITY_READ_EVERY: Duration = Duration::from_secs(1);

pub struct Member {
    pub directory: Arc<Directory>,
    delegation: HeldDelegation,
    takeover: TakeoverFile,
    /// The identity that the node started with, if the key came from the data folder.
    stored_identity: Option<PublicKey>,
    has_taken_over: Notify,
    last_seen: LastSeenFile,
    _records: RecordsFile,
}

impl Member {
    /// Reads the list, and what earlier runs have stored.
    pub fn new(
        core: &Arc<Core>,
        configured: Arc<dyn Signer>,
        delegation: Option<Delegation>,
    ) -> Result<Self, NodeError> {
        let settings = &core.settings;
        let (list, record) = (read_list(settings, &*configured)?, Record::read(&*core.folder.disk));
        let taken = record.key_under(&*configured, delegation.as_ref(), &*core.folder.disk)?;
        let delegation = HeldDelegation::new(delegation, configured.public());
        let is_open = !settings.entrypoint.is_empty();
        // If they can't be read, `stakes::follow` says so and tries again.
        let stakes = is_open.then(|| Around::tip_of(core).read(core).ok()).flatten();
        let stakes = Arc::new(stakes.unwrap_or_default());
        let is_member =
            |key| list.find(&key).is_some() || stakes.names(&key) || is_open && stakes.is_empty();
        let stored = record.takeover();
        let is_members_key = |key| is_member(delegation.identity_of(key));
        // Unless a key in the config has stake, nothing shows that the taken one was retired.
        let may_regain_stake = is_open
            && settings.primary.is_some_and(|it| !stakes.names(&it))
            && !stakes.names(&delegation.identity_of(configured.public()));
        let signer = match taken.filter(|it| is_members_key(it.public()) || may_regain_stake) {
            Some(taken) => {
                tracing::info!(identity = %taken.public(), "keeping the key that it took over");
                Arc::new(taken)
            }
            None => configured.clone(),
        };
        let stored_identity = (signer.public() != configured.public())
            .then(|| delegation.identity_of(signer.public()));
        let seen = last_seen::parse(&read_stored(core, last_seen::FILE_NAME)?);
        let membership = Membership {
            takeover: stored.filter(|it| it.identity == signer.public()).map_or(0, |it| it.number),
            doubtful_takeover: match record {
                Record::Doubtful(it) if it.identity == signer.public() => it.number,
                _ => 0,
            },
            is_new: matches!(record, Record::NewFolder),
            last_seen: seen.addresses,
            later_takeover: seen.later_takeover,
            peers_takeovers: seen.peers_takeovers,
            endpoint: delegation.apply(endpoint(core, signer)),
            list,
            entrypoints: settings.entrypoint.clone(),
            stakes,
            records: records::parse(
                &read_stored(core, records::FILE_NAME)?,
                settings.chain_version,
            ),
            upload: settings.upload,
            zone: settings.zone.clone().unwrap_or_default(),
            primary: settings.primary,
            spares: settings.spares.clone(),
            advertised_ip: settings.advertised_ip(),
            listen: Some(core.port.address),
        };
        let directory = Directory::new(membership, settings.advertise.unwrap_or(core.port.address))
            .map_err(in_list(settings))?;
        _ = core.mailbox.set(directory.mailbox());
        _ = core.directory.set(Arc::downgrade(&directory));

        let takeover = TakeoverFile::new(core, record, configured);
        let last_seen = LastSeenFile::new(core.folder.disk.clone(), directory.clone());
        let member = Self {
            _records: RecordsFile::new(core.folder.disk.clone(), directory.clone()),
            directory,
            delegation,
            takeover,
            stored_identity,
            has_taken_over: Notify::new(),
            last_seen,
        };
        member.note_placement();
        Ok(member)
    }

    /// A bad list or delegation changes nothing.
    pub fn reload(&self, core: &Core, settings: &Settings) -> Result<(), NodeError> {
        let signer = self.directory.placement().borrow().signer.clone();
        let list = read_list(settings, &*signer)?;
        self.delegation.reload((core, &self.directory), settings, || {
            self.directory
                .reload(list, settings.primary, settings.spares.clone())
                .map_err(in_list(settings))
        })
    }

    /// A node that has no tip, or has not caught up, would take the member's duty and do none of it.
    pub fn set_identity(
        &self,
        core: &Core,
        signer: Arc<dyn Signer>,
        seed: Option<[u8; 32]>,
        force: bool,
    ) -> Result<Receipt, NodeError> {
        if !force {
            let knows_tip = core.tip.lock().is_tip_known();
            let caught_up = core.readiness.lock().peers.clone();
            if knows_tip { caught_up } else { Err(NO_TIP.into()) }
                .map_err(NodeError::NotCaughtUp)?;
        }
        let key = (signer.public(), seed);
        self.delegation.check_takeover(key.0, core, &self.directory)?;
        let endpoint = self.delegation.apply(endpoint(core, signer));
        let take_over = || self.directory.take_over(endpoint).map_err(in_list(&core.settings));
        self.takeover.store(key, take_over).inspect(|_| self.has_taken_over.notify_one())
    }

    /// A start judges the key in the data folder by stakes that are as old as that folder. If later ones show
    /// it to be no member's, and the node is not served, this goes back to the configured key, as a restart would.
    /// Only a primary with stake shows that the key was retired. Otherwise its own stake may come back.
    pub async fn watch_stored_key(&self, core: &Core) {
        let directory = &self.directory;
        while self.stored_identity == Some(directory.identity()) && self.takeover.count() == 0 {
            let is_served = !directory.is_refused() && core.readiness.lock().peers.is_ok();
            let follows_stake = !self.place(core.window().tip).lacks_stake;
            self.takeover.unless_switched(|configured| {
                let own = self.delegation.identity_of(configured.public());
                // With a member's key, the switch would be a takeover.
                if !is_served
                    && follows_stake
                    && directory.has_unlisted_key()
                    && !directory.may_be_member(&own)
                    && directory
                        .take_over(self.delegation.apply(endpoint(core, configured)))
                        .is_ok()
                {
                    tracing::info!(
                        "dropped the key that it took over, which is no member's any more"
                    );
                }
            });
            tokio::time::sleep(IDENTITY_READ_EVERY).await;
        }
    }

    /// Stores what the next run needs of the placement. Call it whenever that has changed.
    pub fn note_placement(&self) {
        self.takeover.note_role(|| {
            let Placement { signer, role, .. } = self.directory.placement().borrow().clone();
            (signer.public(), role == Role::Spare, self.directory.takeover())
        });
        self.last_seen.note_change();
    }

    pub fn taken_key(&self) -> Option<PublicKey> {
        self.takeover.depends_on_config().then(|| self.directory.identity())
    }

    /// Why a restart would lose the node's takeover, if it would.
    pub fn takeover_risk(&self) -> Option<&'static str> {
        let key = self.directory.placement().borrow().signer.public();
        if self.takeover.is_storing() {
            Some("its takeover is not stored yet, so a restart may undo it")
        } else if self.takeover.depends_on_config() && self.delegation.is_unfiled(key) {
            Some(
                "a restart would undo its takeover, since the config has no `delegation` to that key",
            )
        } else if self.delegation.filed().is_some_and(|it| self.takeover.is_contradicted_by(&it)) {
            Some(
                "a restart would be refused, since the config's `delegation` is later than its takeover",
            )
        } else {
            None
        }
    }

    /// From now on a takeover is confirmed only once [`Self::watch_identity`] has looked at the config.
    pub fn await_config(&self) {
        self.takeover.await_config();
    }

    /// Follows the key that the config names, under which a takeover is sealed, and its delegation. A spare does so in advance.
    pub async fn watch_identity(&self, source: SettingsSource) {
        loop {
            _ = tokio::time::timeout(IDENTITY_READ_EVERY, self.has_taken_over.notified()).await;
            if self.takeover.depends_on_config() || self.directory.summary().role == Role::Spare {
                let (source, takeovers) = (source.clone(), self.takeover.count());
                let read = move || {
                    let Settings { identity, delegation, .. } = source().ok()?;
                    let key = identity.filter(|it| !is_read_once(it));
                    let key = key.and_then(|it| Keypair::read(it).ok());
                    // A pipe can't be read again, so it is taken to bring the same file.
                    let is_piped = delegation.as_deref().is_some_and(is_read_once);
                    let filed = || delegation.and_then(|it| Delegation::read(&it).ok());
                    Some((key, (!is_piped).then(filed)))
                };
                let (key, filed) = keelway_pool::run(Queue::Upkeep, read).await.unwrap_or_default();
                filed.into_iter().for_each(|it| self.delegation.note_filed(it));
                self.takeover.note_config_read(key.map(|it| Arc::new(it) as _), takeovers);
            }
        }
    }

    pub fn place(&self, tip: u64) -> MemberStatus {
        let it = self.directory.summary();
        let placement = self.directory.placement().borrow().clone();
        MemberStatus {
            role: it.role.to_string(),
            member_identity: it.member.to_string(),
            stands_in: it.stands_in,
            uncalled: it.is_uncalled,
            lacks_member: it.lacks_member,
            member_address: it.member_address.to_string(),
            listed_address: it.listed_address.to_string(),
            announced_address: it.announced_address.to_string(),
            spares: placement.spares.iter().map(ToString::to_string).collect(),
            unreached_spares: it.unreached_spares.iter().map(ToString::to_string).collect(),
            unfed_spares: it.unfed_spares.iter().map(ToString::to_string).collect(),
            lacks_stake: placement.list.find(&it.member).and_then(|it| it.stake_at(tip)).is_none(),
            delegation: self.delegation.status(&self.directory),
            moved_members: it.moved_members as u32,
            stakes_fingerprint: format!("{:016x}", placement.list.fingerprint(tip..=tip)),
            differing_peers: it.differing_peers.iter().map(ToString::to_string).collect(),
        }
    }
}

/// What an earlier run knew of the members. A file that can't be read must not pass for an empty one, since
/// the node would then be ready without asking them.
fn read_stored(core: &Core, name: &str) -> io::Result<String> {
    try_read_text(&*core.folder.disk, name).map_err(|error| {
        let path = core.settings.data_dir.join(name);
        let fix = "start again, and if the file is damaged, delete it";
        io::Error::new(error.kind(), format!("can't read {}: {error}; {fix}", path.display()))
    })
}

/// Without a file, the directory makes the list, and takes no notice of this one.
fn read_list(settings: &Settings, own: &dyn Signer) -> Result<Arc<PeerList>, NodeError> {
    let listed = settings.peers.as_deref().map(PeerList::from_file).transpose()?;
    Ok(Arc::new(listed.unwrap_or_else(|| PeerList::of_one(own.public()))))
}

fn in_list(settings: &Settings) -> impl Fn(PeerListError) -> NodeError {
    |error| error.of_file(settings.peers.as_deref()).into()
}

/// Fails while `SubmitFragments` would refuse a block of the tip's slot, so that such a node is not ready.
pub fn takes_hosts_blocks(core: &Core) -> Result<(), String> {
    let directory = core.directory.get().and_then(Weak::upgrade);
    match directory.is_some_and(|it| it.is_stranded(core.window().tip)) {
        true => Err("this spare refuses its host's blocks while its member does not answer".into()),
        false => Ok(()),
    }
}
