//! Connections between members, and the greetings by which they find each other.

mod admission;
mod announcement;
mod claims;
mod directory;
mod followers;
mod greeter;
mod greeting;
mod inquiries;
mod pacing;
mod permits;
mod protocol;
mod rank;
mod rotation;
#[cfg(test)]
mod seeded;
mod standing;
mod state;
mod takeover;
mod tls;
mod wire;

pub use self::admission::Admission;
pub use self::directory::{Directory, LaterTakeover, Membership, Placement, Role, Summary};
pub use self::greeter::Greeter;
pub use self::greeting::{Credentials, Greeting, Postscript};
pub use self::permits::Permits;
pub use self::protocol::{PROTOCOL_VERSIONS, Protocol};
pub use self::rank::{Rank, RankProof};
pub use self::takeover::Takeover;
pub use self::tls::{Connection, Endpoint, Receiver, Sender};
