//! Carries one greeting each way, on a short connection of its own.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, select_ok};
use tokio::time::{Instant, sleep, timeout};

use super::followers::Holder;
use super::tls::Ends;
use super::{Directory, Greeting, Protocol};

/// An address that accepts no connection in this time does not answer. The kernel resends a lost
/// SYN only after a second, so a second try starts meanwhile.
pub(super) const CONNECT_TIME: Duration = Duration::from_millis(600);
const SECOND_TRY_AFTER: Duration = Duration::from_millis(200);
const GREETING_TIME: Duration = Duration::from_secs(3);
/// A greeting takes two round trips after the connection's own. This allows for twice as many.
const ROUND_TRIPS: u32 = 4;

/// How long a caller waits once the connection stands.
#[derive(Clone, Copy)]
pub(super) enum Patience {
    Full,
    /// For a node that may have been replaced. The kernel of one that hangs still takes connections.
    Brief,
}

impl Patience {
    pub fn time(self, round_trip: Duration) -> Duration {
        match self {
            Self::Full => GREETING_TIME,
            Self::Brief => CONNECT_TIME + ROUND_TRIPS * round_trip,
        }
    }
}

/// Makes the caller's greeting once the callee has proved its key.
pub(super) type Speaker<'a> = &'a (dyn Fn(Ends) -> Greeting + Sync);

/// The network. Seeded tests put their own in its place.
pub(super) trait Wire: Send + Sync {
    fn exchange<'a>(
        &'a self,
        callee: Holder,
        patience: Patience,
        speak: Speaker<'a>,
    ) -> BoxFuture<'a, io::Result<Greeting>>;
}

pub(super) struct Tcp(pub Arc<Directory>);

impl Wire for Tcp {
    fn exchange<'a>(
        &'a self,
        callee: Holder,
        patience: Patience,
        speak: Speaker<'a>,
    ) -> BoxFuture<'a, io::Result<Greeting>> {
        Box::pin(async move {
            let (endpoint, began) = (&self.0.endpoint(), Instant::now());
            let dial = |delay| {
                Box::pin(async move {
                    sleep(delay).await;
                    endpoint.dial(callee.address).await
                })
            };
            let mut tries = [dial(Duration::ZERO), dial(SECOND_TRY_AFTER)];
            let stream = timeout(CONNECT_TIME, select_ok(&mut tries)).await??.0;
            drop(tries);
            let exchange = async {
                let connection = endpoint.open(stream, callee.key, Protocol::Greeting).await?;
                let call = speak(connection.ends);
                let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
                sender.send(&call).await?;
                receiver.receive().await
            };
            Ok(timeout(patience.time(began.elapsed()), exchange).await??.0)
        })
    }
}
