//! The delegation in a node's settings: the checks of its file, and its renewal.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_api::proto::DelegationStatus;
use keelway_fragment::PublicKey;
use keelway_peers::net::{Directory, Endpoint};
use keelway_peers::{Delegation, DelegationError, Lapse};
use parking_lot::Mutex;

use crate::core::Core;
use crate::{NodeError, Settings};

const TIP_GAP: Duration = Duration::from_millis(500);

impl Settings {
    /// Reads the `delegation` file of a node that has the key `own`, and refuses what a start would. A spare
    /// may hold its primary's, for the key that a takeover brings.
    pub fn read_delegation(&self, own: PublicKey) -> Result<Option<Delegation>, NodeError> {
        let read = |path| {
            let it = Delegation::read(path)?;
            if !self.leaves_version_open() {
                it.check(self.chain_version)?;
            }
            let is_for_node = it.delegate == own || self.primary == Some(it.identity);
            is_for_node.then_some(it).ok_or(DelegationError::OtherKey(it.delegate, own))
        };
        self.delegation.as_deref().map(|path| read(path).map_err(in_file(path))).transpose()
    }
}

fn in_file(path: &Path) -> impl Fn(DelegationError) -> NodeError {
    |cause| NodeError::Delegation { path: keelway_signature::path_without_secret(path), cause }
}

/// What the file had at the start, or at the last reload that was taken.
pub struct HeldDelegation {
    delegation: Mutex<Option<Delegation>>,
    configured_key: PublicKey,
    /// What the config named when it was last read, which the next start will have.
    filed: Mutex<Option<Delegation>>,
}

impl HeldDelegation {
    pub fn new(delegation: Option<Delegation>, configured_key: PublicKey) -> Self {
        Self { delegation: delegation.into(), configured_key, filed: delegation.into() }
    }

    pub fn note_filed(&self, delegation: Option<Delegation>) {
        *self.filed.lock() = delegation;
    }

    pub fn filed(&self) -> Option<Delegation> {
        *self.filed.lock()
    }

    /// Whether `key` acts for a member now, but would not after a restart.
    pub fn is_unfiled(&self, key: PublicKey) -> bool {
        let parties = |it: Delegation| (it.identity, it.delegate);
        self.to(key).is_some_and(|it| self.filed().map(parties) != Some(parties(it)))
    }

    /// The delegation, if it is to `key`.
    pub fn to(&self, key: PublicKey) -> Option<Delegation> {
        self.delegation.lock().filter(|it| it.delegate == key)
    }

    /// The identity that a node with `key` has.
    pub fn identity_of(&self, key: PublicKey) -> PublicKey {
        self.to(key).map_or(key, |it| it.identity)
    }

    /// Makes `endpoint` act for the member, if it has the delegate's key.
    pub fn apply(&self, endpoint: Endpoint) -> Endpoint {
        self.to(endpoint.identity()).into_iter().fold(endpoint, Endpoint::with_delegation)
    }

    /// Fails if `key` is the delegate's, and peers would refuse it.
    pub fn check_takeover(
        &self,
        key: PublicKey,
        core: &Core,
        directory: &Directory,
    ) -> Result<(), NodeError> {
        let Some((it, path)) = self.to(key).zip(core.settings.delegation.as_ref()) else {
            return Ok(());
        };
        check_now(&it, core, directory).map_err(in_file(path))
    }

    /// Reads the file again, and takes it if `rest`, the rest of the reload, works too. An unchanged file
    /// passes even if it has lapsed, since the node must still get its next schedule.
    pub fn reload(
        &self,
        (core, directory): (&Core, &Directory),
        settings: &Settings,
        rest: impl FnOnce() -> Result<(), NodeError>,
    ) -> Result<(), NodeError> {
        let held = *self.delegation.lock();
        let Some((old, path)) = held.zip(settings.delegation.as_ref()) else { return rest() };
        let key = directory.placement().borrow().signer.public();
        // A spare that has taken over no longer runs with the key that it started with.
        let own = if old.delegate == key { key } else { self.configured_key };
        let Some(new) = settings.read_delegation(own)?.filter(|it| *it != old) else {
            return rest();
        };
        let verdict = if new.identity != old.identity {
            Err(DelegationError::OtherIdentity(new.identity, old.identity))
        } else if old.delegate == key && new.delegate != key {
            Err(DelegationError::OtherKey(new.delegate, key))
        } else if new.issued_unix_ms < old.issued_unix_ms {
            Err(DelegationError::Older)
        } else {
            check_now(&new, core, directory)
        };
        verdict.map_err(in_file(path)).and_then(|()| rest())?;
        *self.delegation.lock() = Some(new);
        directory.renew(new);
        tracing::info!(last_slot = new.last_slot, "took a new delegation");
        Ok(())
    }

    pub fn status(&self, directory: &Directory) -> Option<DelegationStatus> {
        let it = (*self.delegation.lock())?;
        let lapse = directory.endpoint().check_delegation(&it).err();
        Some(delegation_status(&it, directory.placement().borrow().signer.public(), lapse))
    }
}

/// How a node that has the key `own` reports a delegation.
pub fn delegation_status(
    it: &Delegation,
    own: PublicKey,
    lapse: Option<Lapse>,
) -> DelegationStatus {
    DelegationStatus {
        identity: it.identity.to_string(),
        delegate: it.delegate.to_string(),
        first_slot: it.first_slot,
        last_slot: it.last_slot,
        in_use: it.delegate == own,
        lapse: lapse.map(|it| it.to_string()).unwrap_or_default(),
        issued_unix_ms: it.issued_unix_ms,
    }
}

fn check_now(it: &Delegation, core: &Core, directory: &Directory) -> Result<(), DelegationError> {
    it.check(core.settings.chain_version)?;
    give_tip(core, directory);
    Ok(directory.endpoint().check_delegation(it)?)
}

pub fn give_tip(core: &Core, directory: &Directory) {
    let is_known = core.tip.lock().is_tip_known();
    let window = is_known.then(|| core.window());
    directory.set_tip(window.map(|it| it.tip));
    if window.is_some_and(|it| it.seats != keelway_types::Seats::ONE) {
        directory.endpoint().require_seats();
    }
}

/// Any node may meet a delegate, so each gives its directory the tip.
pub async fn follow_tip(core: Weak<Core>, directory: Arc<Directory>) {
    let mut logged = None;
    while core.upgrade().map(|core| give_tip(&core, &directory)).is_some() {
        let lapse = directory.endpoint().lapse();
        if let Some(lapse) = lapse.filter(|it| logged != Some(*it)) {
            tracing::error!("this node's delegation {lapse}, so peers refuse it");
        }
        logged = lapse;
        tokio::time::sleep(TIP_GAP).await;
    }
}
