//! Who is in the cluster, and how members talk.
//!
//! | Part | Has |
//! | --- | --- |
//! | [`PeerList`], [`Stakes`], [`Delegation`] | the members, their weights, and the keys that may act for them |
//! | [`Tree`], [`duty`] | which member relays each fragment |
//! | [`Request`], [`Reply`], [`checked`] | the messages of repair, and their checks |
//! | [`UploadBudget`] | the one budget for all that a node sends |
//! | [`net`] | TLS connections, and the records and greetings by which members find each other |
//!
//! # Order of calls
//!
//! A node makes one [`net::Directory`], and keeps a [`net::Greeter`] [running](net::Greeter::run) to bring that up to
//! date. Once the directory has [joined](net::Directory::joined), it knows who the members are. Calls go out by
//! [`net::Directory::connect`] and come in by [`net::Directory::answer`].
//!
//! # Invariants
//!
//! - Both ends of a connection have proved their keys, but any peer may lie. Only [`Reply::check`] can build the
//!   types in [`checked`], so no other code sees data that it did not ask for.
//! - A member moves only to an address that it has named itself, and at which it has proved its key. What other peers
//!   report only says where to ask.
//! - The tree uses integer arithmetic alone, so all nodes with the same stakes agree on each fragment's relay.

mod budget;
pub mod checked;
mod counters;
mod delegation;
pub mod duty;
mod list;
mod message;
pub mod net;
mod packed_poll;
mod stakes;
mod tree;
mod upload;
mod zone;

pub use budget::{Priority, Uplink, UploadBudget};
pub use counters::{Counter, Counters};
pub use delegation::{Delegation, DelegationError, Grant, Lapse};
pub use list::{Peer, PeerIndex, PeerList, PeerListError, StakeChange};
pub use message::*;
pub use packed_poll::PackedPoll;
pub use stakes::Stakes;
pub use tree::{FragmentId, Tree};
pub use upload::Upload;
pub use zone::Zone;
