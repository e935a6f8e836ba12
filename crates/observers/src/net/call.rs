//! One connection to an upstream.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use keelway_peers::Delegation;
use keelway_peers::net::{Endpoint, Protocol, Receiver, Sender};
use keelway_signature::PublicKey;
use keelway_types::Rules;
use tokio::time::timeout;

use super::server::PIECE_TIME;
use crate::Upstream;
use crate::message::{Ask, Follow, RULES_SINCE, Told, Welcome};

const OPEN_TIME: Duration = Duration::from_secs(3);
const ANSWER_TIME: Duration = Duration::from_secs(2);

pub(super) struct Call {
    /// The key that the upstream has proved.
    pub key: PublicKey,
    /// By which it has done so, if it lacks that key.
    pub delegation: Option<Delegation>,
    pub address: SocketAddr,
    version: u16,
    sender: Sender<Ask>,
    receiver: Receiver<Told>,
}

/// Asks an upstream what chain it is on, and under which rules if it can tell. The `endpoint`'s own chain version plays no part.
pub async fn ask_chain(
    endpoint: &Endpoint,
    upstream: Upstream,
) -> io::Result<(Welcome, Option<Rules>)> {
    let mut call = Call::open(endpoint, upstream.address, upstream.key.as_slice()).await?;
    let welcome = welcome_in(call.ask(&Ask::Follow(Follow::default())).await?)?;
    Ok((welcome, call.ask_rules().await?))
}

pub(super) fn welcome_in(told: Told) -> io::Result<Welcome> {
    match told {
        Told::Welcome(welcome) => Ok(welcome),
        Told::Refused(refusal, _) => Err(io::Error::other(refusal)),
        _ => Err(wrong_answer()),
    }
}

pub(super) fn wrong_answer() -> io::Error {
    io::Error::other("it answered what was not asked")
}

impl Call {
    /// If there are any `keys`, the callee must have one of them.
    pub async fn open(
        endpoint: &Endpoint,
        address: SocketAddr,
        keys: &[PublicKey],
    ) -> io::Result<Self> {
        let open = async {
            let stream = endpoint.dial(address).await?;
            endpoint.open_to_any(stream, Protocol::Upstream).await
        };
        let connection = within(OPEN_TIME, open).await?;
        let (delegation, version) = (connection.delegation(), connection.version);
        let (key, (sender, receiver)) = (connection.key, connection.split());
        match keys.first().filter(|_| !keys.contains(&key)) {
            Some(wanted) => {
                Err(io::Error::other(format!("it has the identity {key}, not {wanted}")))
            }
            None => Ok(Self { key, delegation, address, version, sender, receiver }),
        }
    }

    /// Call it once the upstream has given a place. `None` if it is of 0.7.0.
    pub async fn ask_rules(&mut self) -> io::Result<Option<Rules>> {
        if self.version < RULES_SINCE {
            return Ok(None);
        }
        let Told::Rules(number) = self.ask(&Ask::Rules).await? else { return Err(wrong_answer()) };
        let unknown = || io::Error::other("it judges blocks by rules that this release lacks");
        Rules::from_repr(number).map(Some).ok_or_else(unknown)
    }

    pub async fn ask(&mut self, ask: &Ask) -> io::Result<Told> {
        let is_of_schedule = matches!(ask, Ask::Pieces | Ask::Leaders(_));
        let patience = if is_of_schedule { PIECE_TIME } else { ANSWER_TIME };
        let exchange = async {
            self.sender.send(ask).await?;
            let is_long = self.receiver.next_size().await? > Told::MAX_SHORT_BYTES;
            if is_long && !matches!(ask, Ask::Leaders(_)) {
                return Err(wrong_answer());
            }
            Ok(self.receiver.receive().await?.0)
        };
        within(patience, exchange).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::other("it closed the connection"),
            _ => error,
        })
    }
}

async fn within<T>(time: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(time, work).await.map_err(|_| io::Error::other(format!("no answer within {time:?}")))?
}
