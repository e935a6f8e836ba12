//! Tickets tell a peer's datagrams from a stranger's, before any hash or signature check.
//!
//! Two nodes that know each other's [`TicketKey`] share a [`PairSecret`] without a handshake. From it
//! each works out the [`Ticket`] that ends its datagrams to the other. A ticket buys priority and nothing
//! else: what comes before it is checked like any other packet.
//!
//! A node keeps all its pairs in one [`Keyring`]. Nothing here does I/O or reads a clock.
//!
//! [Set](Keyring::set) its parties when the members change, and [renew](Keyring::renew) it every few seconds. Senders
//! and readers take the present tickets from [`Keyring::book`], which never waits.

mod book;
mod conduct;
mod keyring;
mod pair;
mod secret;
mod steady;
mod ticket;

pub use self::book::Book;
pub use self::conduct::{Conduct, PACKETS_PER_SAMPLE, Sampler};
pub use self::keyring::{Circle, Keyring, Party};
pub use self::pair::Pair;
pub use self::secret::{Direction, PairSecret, Purpose, TicketKey, TicketSecret};
pub use self::steady::SteadySigner;
pub use self::ticket::{TICKET_BYTES, Ticket};
