//! Connections between members, and the greetings by which they find each other.

mod admission;
mod claims;
mod directory;
mod followers;
mod greeter;
mod greeting;
mod pacing;
mod permits;
mod standing;
mod takeover;
mod tls;

pub use self::admission::Admission;
pub use self::directory::{Directory, Membership, Placement, Role, Summary};
pub use self::greeter::Greeter;
pub use self::greeting::{Greeting, Postscript};
pub use self::permits::Permits;
pub use self::takeover::Takeover;
pub use self::tls::{Connection, Endpoint, Protocol, Receiver, Sender};
