//! A Keelway node as a library: hostile UDP in, exact and durable blocks out.
//!
//! [`Node::start`] runs a node on threads of its own. It installs no signal handler, never exits the
//! process, and returns its failures as [`NodeError`]s. Its [`NodeHandle`] subscribes to events,
//! takes the host's own fragments, moves the window and reloads schedules.
//!
//! ```text
//! sockets ──► owner threads ──► ledger thread ──► log ──► subscribers, gRPC
//! ```

mod core;
mod error;
mod handle;
mod inbox;
mod ledger_queue;
mod ledger_thread;
mod monitor;
mod node;
mod owner_thread;
mod schedules;
pub mod settings;
mod udp;

pub use error::NodeError;
pub use handle::NodeHandle;
pub use keelway_api::{FetchedBlock, NodeStatus, Refusal, Start, Subscriber, proto};
pub use keelway_fragment::{Keypair, PublicKey, Schedule, Signer};
pub use node::{Host, Node};
pub use schedules::load_schedule;
pub use settings::{Settings, SettingsArgs, SettingsError};
pub use udp::SOCKET_BUFFER_BYTES;
