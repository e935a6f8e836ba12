//! A delegation lets a node's own key speak for a member, whose key then stays off that machine.
//!
//! The delegate signs handshakes, records, notes and ranks. Blocks are checked against the schedule's key
//! alone, and a delegation against the member's, so a delegate can neither lead a slot nor delegate on.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::{PublicKey, Signature, Signer, verify_strict, without_secrets};
use serde::{Deserialize, Serialize};

/// Nothing else that a key signs begins with it, and the text is longer than a block's root.
const PREFIX: &[u8] = b"keelway delegation to a node 1";

/// What a member grants.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// The member's key.
    #[borsh(serialize_with = "write_key", deserialize_with = "read_key")]
    pub identity: PublicKey,
    /// The node's own key.
    #[borsh(serialize_with = "write_key", deserialize_with = "read_key")]
    pub delegate: PublicKey,
    /// It holds on no other chain.
    pub chain_version: u16,
    /// The first tip at which it holds.
    pub first_slot: u64,
    /// The last tip at which it holds.
    pub last_slot: u64,
    /// It replaces the member's earlier delegations to other keys.
    pub issued_unix_ms: u64,
}

/// A [`Grant`] with a signature, which [`Self::check`] tests. It is no secret.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    grant: Grant,
    #[serde(with = "hex")]
    signature: Signature,
}

/// Why a delegation was refused. Each text goes on from "the delegation".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DelegationError {
    /// Holds what the system said.
    #[error("can't be read: {0}")]
    Unreadable(String),
    /// The file has more than [`Delegation::MAX_FILE_BYTES`].
    #[error("is over {} bytes", Delegation::MAX_FILE_BYTES)]
    TooLarge,
    /// Holds what is wrong.
    #[error("is malformed: {0}")]
    Malformed(String),
    /// Its signature does not hold.
    #[error("was changed, or was not signed by the identity that it names")]
    Forged,
    /// Holds its chain version, and the node's.
    #[error("is for chain version {0}, not {1}")]
    OtherChain(u16, u16),
    /// Holds its delegate, and the node's key.
    #[error("is for the key {0}, but this node's is {1}")]
    OtherKey(PublicKey, PublicKey),
    /// Holds its identity, and that of the delegation which the node has.
    #[error("is from {0}, but this node was started with one from {1}")]
    OtherIdentity(PublicKey, PublicKey),
    /// A running node takes no older delegation than it has.
    #[error("was issued before the one that this node has")]
    Older,
    /// It is sound, but does not hold now.
    #[error(transparent)]
    Lapsed(#[from] Lapse),
}

/// Why a sound delegation does not hold now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Lapse {
    /// Holds its first slot.
    #[error("does not begin until slot {0}")]
    Early(u64),
    /// Holds its last slot.
    #[error("ended with slot {0}")]
    Expired(u64),
    /// Holds when the delegation or record that replaces it was issued.
    #[error(
        "was replaced at Unix time {0} ms, by one to another key or by a node with the identity's own"
    )]
    Replaced(u64),
}

impl Grant {
    /// Fails if the grant makes no sense, or if `identity` is not the key that it names.
    pub fn sign(self, identity: &dyn Signer) -> Result<Delegation, DelegationError> {
        let delegation = Delegation { grant: self, signature: identity.sign(&self.signed_text()) };
        delegation.check(self.chain_version).map(|()| delegation)
    }

    /// Whether `tip` is among its slots.
    pub fn covers(&self, tip: u64) -> Result<(), Lapse> {
        match tip {
            _ if tip < self.first_slot => Err(Lapse::Early(self.first_slot)),
            _ if tip > self.last_slot => Err(Lapse::Expired(self.last_slot)),
            _ => Ok(()),
        }
    }

    fn signed_text(&self) -> Vec<u8> {
        [PREFIX, &borsh::to_vec(self).expect("a vector takes any write")].concat()
    }
}

impl Delegation {
    /// Ten times what [`Self::to_json`] writes.
    pub const MAX_FILE_BYTES: usize = 4096;

    /// Reads a file, as [`Self::from_json`] does.
    pub fn read(path: &Path) -> Result<Self, DelegationError> {
        let mut text = Vec::new();
        let read = |file: File| file.take(Self::MAX_FILE_BYTES as u64 + 1).read_to_end(&mut text);
        let unreadable = |cause: std::io::Error| DelegationError::Unreadable(cause.to_string());
        File::open(path).and_then(read).map_err(unreadable)?;
        Self::from_json(&text)
    }

    /// Reads a file's bytes, and checks the signature.
    pub fn from_json(text: &[u8]) -> Result<Self, DelegationError> {
        use DelegationError::Malformed;
        let json = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
        if text.len() > Self::MAX_FILE_BYTES {
            return Err(DelegationError::TooLarge);
        } else if !json.trim_ascii_start().starts_with(b"{") {
            // It may be a keypair file, of which the parser's error would quote a part.
            return Err(Malformed("expected what `keelway delegate` writes, in UTF-8".into()));
        }
        let it: Self = serde_json::from_slice(json)
            .map_err(|it| Malformed(without_secrets(it).replace(char::is_control, "?")))?;
        it.check(it.chain_version).map(|()| it)
    }

    /// The text of its file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it has only names and numbers") + "\n"
    }

    /// Whether its identity signed it, for this chain. That says nothing of whether it holds now.
    pub fn check(&self, chain_version: u16) -> Result<(), DelegationError> {
        if self.first_slot > self.last_slot {
            Err(DelegationError::Malformed("its first slot is after its last".into()))
        } else if self.identity == self.delegate {
            Err(DelegationError::Malformed("it is from a key to the same key".into()))
        } else if self.chain_version != chain_version {
            Err(DelegationError::OtherChain(self.chain_version, chain_version))
        } else if !verify_strict(&self.identity, &self.signed_text(), &self.signature) {
            Err(DelegationError::Forged)
        } else {
            Ok(())
        }
    }
}

impl std::ops::Deref for Delegation {
    type Target = Grant;

    fn deref(&self) -> &Grant {
        &self.grant
    }
}

/// Who signs for a member: its own key, or its delegate. Every signature of a node is checked here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Signatory {
    pub identity: PublicKey,
    pub delegation: Option<Delegation>,
}

impl Signatory {
    pub fn key(&self) -> PublicKey {
        self.delegation.map_or(self.identity, |it| it.delegate)
    }

    pub fn has_signed(&self, message: &[u8], signature: &Signature, chain_version: u16) -> bool {
        self.has_signed_under(message, signature, |it| it.check(chain_version).is_ok())
    }

    /// The same, for a caller that may know the outcome of [`Delegation::check`].
    pub fn has_signed_under(
        &self,
        message: &[u8],
        signature: &Signature,
        is_sound: impl FnOnce(&Delegation) -> bool,
    ) -> bool {
        verify_strict(&self.key(), message, signature)
            && self.delegation.is_none_or(|it| it.identity == self.identity && is_sound(&it))
    }
}

/// A node's own key, as it acts for a member.
pub(crate) struct Delegate {
    pub key: Arc<dyn Signer>,
    pub identity: PublicKey,
}

impl Signer for Delegate {
    fn public(&self) -> PublicKey {
        self.key.public()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.key.sign(message)
    }

    fn identity(&self) -> PublicKey {
        self.identity
    }
}

fn write_key(key: &PublicKey, out: &mut impl std::io::Write) -> std::io::Result<()> {
    out.write_all(&key.0)
}

fn read_key(from: &mut impl Read) -> std::io::Result<PublicKey> {
    BorshDeserialize::deserialize_reader(from).map(PublicKey)
}
