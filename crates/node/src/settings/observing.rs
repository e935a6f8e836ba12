//! What the settings for upstreams and observers mean, and which of them go together.

use keelway_signature::PublicKey;
use serde::Deserializer;

use super::{Settings, SettingsError, TipSource, sources};

const MOST_UPSTREAMS: usize = keelway_observers::Chooser::MOST_LINKS;
/// Each keeps a connection for its place, and usually one for repair.
const MOST_OBSERVERS: usize = 128;

/// An empty list is still a list, and allows nobody.
pub(super) fn listed_keys<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Option<Vec<PublicKey>>, D::Error> {
    sources::one_or_many(from).map(Some)
}

impl Settings {
    /// Whether the node follows upstreams. With an entrypoint and a key of its own, it means to be a member.
    pub fn is_observer(&self, has_key: bool) -> bool {
        let would_be_member = has_key
            || self.delegation.is_some()
            || self.primary.is_some()
            || !self.spares.is_empty();
        !self.upstream.is_empty() || !self.entrypoint.is_empty() && !would_be_member
    }

    pub(crate) fn needs_identity(&self) -> bool {
        self.serves_peers() && !self.is_observer(false)
    }

    /// Whether an RPC or an upstream with a key gives what the settings leave out of the chain.
    pub fn is_told_of_chain(&self) -> bool {
        !self.rpc.is_empty() || self.trusts_an_upstream()
    }

    /// Whether the clock moves the tip until a host sets it.
    pub fn has_clock(&self) -> bool {
        self.rpc.is_empty() && !(self.trusts_an_upstream() && self.genesis_unix_ms == 0)
    }

    /// Whether it takes TCP connections from peers or observers.
    pub fn serves_peers(&self) -> bool {
        self.has_peers() || self.observers > 0
    }

    fn trusts_an_upstream(&self) -> bool {
        self.upstream.iter().any(|it| it.key.is_some())
    }

    pub(crate) fn takes_tip_from_upstream(&self) -> bool {
        self.tip != TipSource::Host && self.rpc.is_empty() && !self.has_clock()
    }

    /// An RPC's leaders outrank an upstream's also while it is slow to give them, since a block that has
    /// been delivered can't be taken back.
    pub(crate) fn takes_leaders_from_upstream(&self) -> bool {
        self.rpc.is_empty()
    }

    pub(crate) fn takes_rules_from_upstream(&self) -> bool {
        self.rules.is_none() && self.rpc.is_empty() && self.trusts_an_upstream()
    }

    pub(crate) fn takes_timing_from_upstream(&self) -> bool {
        self.leaves_slot_ms_open() && self.may_take_timing_from_upstream()
    }

    pub(crate) fn leaves_slot_ms_open(&self) -> bool {
        !self.is_slot_ms_pinned
            && (self.slot_ms_from_upstream || self.slot_ms == Self::default().slot_ms)
            && self.proposers == Self::default().proposers
    }

    /// A genesis means nothing without the slot lengths that go with it.
    pub(crate) fn may_take_timing_from_upstream(&self) -> bool {
        self.trusts_an_upstream() && !self.has_clock()
    }

    pub(super) fn validate_observing(&self) -> Result<(), SettingsError> {
        let invalid = |name, cause: &str| Err(SettingsError::Invalid { name, cause: cause.into() });
        let is_named_twice =
            |address: &_| self.upstream.iter().filter(|it| it.address == *address).count() > 1;
        let is_member = self.peers.is_some() || self.primary.is_some() || !self.spares.is_empty();
        if self.upstream.len() > MOST_UPSTREAMS {
            invalid("upstream", &format!("may name at most {MOST_UPSTREAMS} nodes"))
        } else if let Some(address) = self.upstream.iter().map(|it| it.address).find(is_named_twice)
        {
            invalid("upstream", &format!("names {address} twice"))
        } else if !self.upstream.is_empty() && is_member {
            invalid(
                "upstream",
                "makes the node an observer, which has no `peers`, `primary` or `spares`",
            )
        } else if self.observers > MOST_OBSERVERS {
            invalid(
                "observers",
                &format!("may be at most {MOST_OBSERVERS}; let some observers feed the rest"),
            )
        } else if self.observers == 0
            && self.observer_keys.as_ref().is_some_and(|it| !it.is_empty())
        {
            invalid("observer-keys", "has no effect while `observers` is 0")
        } else {
            Ok(())
        }
    }
}
