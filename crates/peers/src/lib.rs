//! Who is in the cluster, and how members talk: the peer list and its relay tree, the messages and
//! their checks, and in [`net`] the TLS connections and the greetings that follow moves.

pub mod checked;
mod counters;
pub mod duty;
mod list;
mod message;
pub mod net;
mod tree;
mod upload;

pub use counters::{Counter, Counters};
pub use list::{Peer, PeerIndex, PeerList, PeerListError, StakeChange};
pub use message::*;
pub use tree::{FragmentId, SUBSTITUTES, Tree};
pub use upload::Upload;
