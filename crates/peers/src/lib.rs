//! Who is in the cluster, and how members talk: the peer list and its relay tree, the messages and
//! their checks, and in [`net`] the TLS connections, and the records and greetings by which
//! members find each other.

mod budget;
pub mod checked;
mod counters;
mod delegation;
pub mod duty;
mod list;
mod message;
pub mod net;
mod stakes;
mod tree;
mod upload;
mod zone;

pub use budget::{Priority, Uplink, UploadBudget};
pub use counters::{Counter, Counters};
pub use delegation::{Delegation, DelegationError, Grant, Lapse};
pub use list::{Peer, PeerIndex, PeerList, PeerListError, StakeChange};
pub use message::*;
pub use stakes::Stakes;
pub use tree::{FragmentId, Tree};
pub use upload::Upload;
pub use zone::Zone;
