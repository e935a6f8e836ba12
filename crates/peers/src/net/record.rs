//! A record is a member's signed statement of where it is. Anyone may pass it on, and nobody can change it.
//!
//! Its bytes are the signature and then the fields. A later release may add fields at the end: this one
//! does not read them, but checks the signature over them and passes them on. The first such field is a
//! delegate's delegation, or else the signature of the member's [`Presence`].

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::{PublicKey, Signature, Signer, sign_checked, verify_strict};
use keelway_tickets::{TicketKey, TicketSecret};

use super::{PROTOCOL_VERSIONS, Rank};
use crate::delegation::{Delegation, Signatory};
use crate::{Upload, Zone};

const RECORD_PREFIX: &[u8] = b"keelway record of a member 1";
/// After the fields, says that a delegation follows.
const DELEGATED: u8 = 1;
/// In its place, says that the signature of a [`Presence`] follows.
const PRESENT: u8 = 2;
const PRESENCE_PREFIX: &[u8] = b"keelway member without a delegate 1";

/// A member's statement that a node has its own key, which ends its earlier delegations. Its record says the same,
/// but has an address, which not everyone may learn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Presence {
    /// That of its record.
    pub(super) issued: u64,
    signature: Signature,
}

impl Presence {
    pub(super) fn is_of(&self, member: PublicKey, chain_version: u16) -> bool {
        verify_strict(&member, &Self::text(member, self.issued, chain_version), &self.signature)
    }

    fn text(member: PublicKey, issued: u64, chain_version: u16) -> Vec<u8> {
        [PRESENCE_PREFIX, &chain_version.to_le_bytes(), &member.0, &issued.to_le_bytes()].concat()
    }
}

/// What a record says of its member, apart from the node's rank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    /// Takes fragments over UDP, and the peer protocol over TCP.
    pub address: SocketAddr,
    /// What the member can send.
    pub upload: Upload,
    /// Where in the world it is.
    pub zone: Zone,
    /// The newest version of the peer protocol that it speaks.
    pub version: u16,
    /// The X25519 public key of its [`TicketSecret`].
    pub ticket_key: TicketKey,
}

impl Contact {
    /// The contact of a node of this release that has `signer`'s key.
    pub fn new(address: SocketAddr, upload: Upload, zone: Zone, signer: &dyn Signer) -> Self {
        let ticket_key = TicketSecret::of(signer).key();
        Self { address, upload, zone, version: *PROTOCOL_VERSIONS.end(), ticket_key }
    }
}

/// Why a record was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// It has more than [`Record::MAX_BYTES`].
    #[error("the record is over {} bytes", Record::MAX_BYTES)]
    TooLarge,
    /// Holds what is wrong.
    #[error("the record is malformed: {0}")]
    Malformed(&'static str),
    /// Its signature does not hold.
    #[error("the record was not signed by its key, or is of another chain")]
    Forged,
    /// The node has the same record or a later one.
    #[error("the record is no newer than the one that is known")]
    Stale,
    /// Its key is no member's.
    #[error("the record's key has no stake, and is in no list")]
    Stranger,
}

/// A record whose signature has been checked. Clones share it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record(Arc<UncheckedRecord>);

/// A record that is well formed. Its signature takes 50 µs to check, so cheaper refusals come first.
#[derive(Debug, PartialEq, Eq)]
pub struct UncheckedRecord {
    /// The member's key.
    pub identity: PublicKey,
    /// Unix time in milliseconds, but later than any record of this key that the signer knew.
    pub issued: u64,
    /// That of the node which signed it.
    pub rank: Rank,
    /// Where that node is.
    pub contact: Contact,
    delegation: Option<Box<Delegation>>,
    /// Where the signature of its [`Presence`] is among the bytes.
    presence_at: Option<usize>,
    bytes: Box<[u8]>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Fields {
    identity: [u8; 32],
    issued: u64,
    rank: Rank,
    address: SocketAddr,
    upload_mbit: u32,
    zone: String,
    version: u16,
    ticket_key: [u8; 32],
}

impl UncheckedRecord {
    /// Reads a record's bytes.
    pub fn parse(bytes: &[u8]) -> Result<Self, RecordError> {
        use RecordError::Malformed;
        if bytes.len() > Record::MAX_BYTES {
            return Err(RecordError::TooLarge);
        }
        let mut rest = bytes;
        let (_, fields) = <(Signature, Fields)>::deserialize(&mut rest)
            .or(Err(Malformed("its fields can't be read")))?;
        let delegation =
            rest.strip_prefix(&[DELEGATED]).map(|mut it| Delegation::deserialize(&mut it));
        let delegation =
            delegation.transpose().or(Err(Malformed("its delegation is cut short")))?.map(Box::new);
        let Fields { identity, issued, rank, address, upload_mbit, zone, version, ticket_key } =
            fields;
        let (ip, upload) = (address.ip(), Upload::from_mbit(upload_mbit));
        let is_no_host = ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST;
        if address.port() == 0 || is_no_host || ip != ip.to_canonical() {
            return Err(Malformed("no node can be at its address"));
        } else if upload.mbit() != upload_mbit {
            return Err(Malformed("its upload is out of range"));
        }
        let zone = zone.try_into().or(Err(Malformed("its zone is no name")))?;
        let contact = Contact { address, upload, zone, version, ticket_key };
        Ok(Self {
            identity: PublicKey(identity),
            issued,
            rank,
            contact,
            delegation,
            presence_at: rest.strip_prefix(&[PRESENT]).map(|it| bytes.len() - it.len()),
            bytes: bytes.into(),
        })
    }

    /// Checks the signature.
    pub fn check(self, chain_version: u16) -> Result<Record, RecordError> {
        self.check_under(chain_version, |it| it.check(chain_version).is_ok())
    }

    pub(super) fn check_under(
        self,
        chain_version: u16,
        is_sound: impl FnOnce(&Delegation) -> bool,
    ) -> Result<Record, RecordError> {
        let (signature, fields) = self.bytes.split_first_chunk().ok_or(RecordError::Forged)?;
        let text = signed_text(chain_version, fields);
        match self.signatory().has_signed_under(&text, signature, is_sound) {
            true => Ok(Record(Arc::new(self))),
            false => Err(RecordError::Forged),
        }
    }

    /// That of the delegate which signed it, if one did.
    pub fn delegation(&self) -> Option<&Delegation> {
        self.delegation.as_deref()
    }

    /// Unchecked. A delegate's record has none, and nor has an older release's.
    pub(super) fn presence(&self) -> Option<Presence> {
        let signature = *self.bytes[self.presence_at?..].first_chunk()?;
        Some(Presence { issued: self.issued, signature })
    }

    pub(super) fn signatory(&self) -> Signatory {
        Signatory { identity: self.identity, delegation: self.delegation().copied() }
    }

    /// When the member's own key signed for it.
    pub(super) fn authorized_at(&self) -> u64 {
        self.delegation().map_or(self.issued, |it| it.issued_unix_ms)
    }

    /// As it is sent and stored.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The bytes break ties, so that all nodes keep the same of two records with one time.
    pub(super) fn is_newer_than(&self, other: &Self) -> bool {
        (self.issued, &self.bytes) > (other.issued, &other.bytes)
    }
}

impl Record {
    /// It leaves room for a later release's fields.
    pub const MAX_BYTES: usize = 448;

    /// Fails if no node can be at the contact's address, or if the signer does.
    pub fn sign(
        contact: Contact,
        issue: (u64, Rank),
        signer: &dyn Signer,
        chain_version: u16,
    ) -> Result<Self, RecordError> {
        Self::sign_under(None, contact, issue, signer, chain_version)
    }

    pub(super) fn sign_under(
        delegation: Option<Delegation>,
        contact: Contact,
        (issued, rank): (u64, Rank),
        signer: &dyn Signer,
        chain_version: u16,
    ) -> Result<Self, RecordError> {
        let Contact { address, upload, zone, version, ticket_key } = contact;
        let (identity, upload_mbit, zone) = (signer.identity().0, upload.mbit(), zone.to_string());
        let fields =
            Fields { identity, issued, rank, address, upload_mbit, zone, version, ticket_key };
        // A remote signer can't report a failure, and a record is kept for long.
        let sign = |text: &[u8]| sign_checked(signer, text).ok_or(RecordError::Forged);
        let fields = match delegation {
            Some(delegation) => borsh::to_vec(&(fields, DELEGATED, delegation)),
            None => {
                let text = Presence::text(signer.identity(), issued, chain_version);
                borsh::to_vec(&(fields, PRESENT, sign(&text)?))
            }
        };
        let fields = fields.expect("a vector takes any write");
        let signature = sign(&signed_text(chain_version, &fields))?;
        Ok(Self(Arc::new(UncheckedRecord::parse(&[&signature[..], &fields].concat())?)))
    }
}

impl std::ops::Deref for Record {
    type Target = UncheckedRecord;

    fn deref(&self) -> &UncheckedRecord {
        &self.0
    }
}

fn signed_text(chain_version: u16, fields: &[u8]) -> Vec<u8> {
    [RECORD_PREFIX, &chain_version.to_le_bytes(), fields].concat()
}

#[cfg(test)]
mod tests {
    use keelway_signature::Keypair;

    use super::*;

    const RANK: Rank = Rank { takeover: 1, since: 2, instance: 3, stands_in_for: 4 };

    fn contact(key: &Keypair) -> Contact {
        let (address, zone) = ("192.0.2.1:8002".parse().unwrap(), "eu-1".parse().unwrap());
        Contact::new(address, Upload::from_mbit(2500), zone, key)
    }

    fn read(bytes: &[u8], chain_version: u16) -> Result<Record, RecordError> {
        UncheckedRecord::parse(bytes)?.check(chain_version)
    }

    /// A record whose fields were changed before it was signed.
    fn signed_after(change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let key = Keypair::from_seed([1; 32]);
        let record = Record::sign(contact(&key), (5, RANK), &key, 7).unwrap();
        let mut fields = record.bytes()[size_of::<Signature>()..].to_vec();
        change(&mut fields);
        [&key.sign(&signed_text(7, &fields))[..], &fields].concat()
    }

    #[test]
    fn a_record_holds_only_whole_and_on_its_chain() {
        let (key, bytes) = (Keypair::from_seed([1; 32]), signed_after(|_| {}));
        let record = read(&bytes, 7).unwrap();
        assert_eq!((record.identity, record.issued, record.rank), (key.public(), 5, RANK));
        assert_eq!(record.contact, contact(&key));
        assert_eq!(read(&bytes, 8), Err(RecordError::Forged));
        for bit in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(read(&changed, 7).is_err(), "bit {bit}");
        }
        let fields_end = bytes.len() - 1 - size_of::<Signature>();
        for cut in fields_end..bytes.len() {
            assert_eq!(read(&bytes[..cut], 7), Err(RecordError::Forged));
        }
        for cut in 0..fields_end {
            assert!(matches!(read(&bytes[..cut], 7), Err(RecordError::Malformed(_))));
        }
        assert_eq!(read(&[&bytes[..], &[0]].concat(), 7), Err(RecordError::Forged));
    }

    #[test]
    fn a_presence_holds_only_for_its_member_chain_and_time() {
        let [member, other] = [1, 2].map(|it| Keypair::from_seed([it; 32]).public());
        let presence = read(&signed_after(|_| {}), 7).unwrap().presence().unwrap();
        assert!(presence.is_of(member, 7));
        assert!(!presence.is_of(other, 7) && !presence.is_of(member, 8));
        assert!(!Presence { issued: 6, ..presence }.is_of(member, 7));
        for lacking in [1, 1 + size_of::<Signature>()] {
            let shorter = signed_after(|fields| fields.truncate(fields.len() - lacking));
            assert_eq!(read(&shorter, 7).unwrap().presence(), None);
        }
    }

    #[test]
    fn a_later_releases_fields_are_kept_up_to_the_limit() {
        let room = Record::MAX_BYTES - size_of::<Signature>();
        let longest = signed_after(|fields| fields.resize(room, 9));
        assert_eq!(read(&longest, 7).unwrap().bytes(), longest);
        let too_long = signed_after(|fields| fields.resize(room + 1, 9));
        assert_eq!(read(&too_long, 7), Err(RecordError::TooLarge));
    }

    #[test]
    fn signed_nonsense_is_refused_by_name() {
        let refusal = |change: &dyn Fn(&mut Fields)| {
            let bytes = signed_after(|bytes| {
                let mut fields = Fields::deserialize(&mut &bytes[..]).unwrap();
                change(&mut fields);
                *bytes = borsh::to_vec(&fields).unwrap();
            });
            read(&bytes, 7).unwrap_err().to_string()
        };
        for address in
            ["0.0.0.0:1", "192.0.2.1:0", "224.0.0.1:1", "255.255.255.255:1", "[::ffff:224.0.0.1]:1"]
        {
            assert!(refusal(&|it| it.address = address.parse().unwrap()).contains("address"));
        }
        assert!(refusal(&|it| it.upload_mbit = 0).contains("upload"));
        assert!(refusal(&|it| it.zone = "a\nb".into()).contains("zone"));
    }
}
