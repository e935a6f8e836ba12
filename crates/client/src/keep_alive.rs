//! Finds out that a connection to a remote node has died silently.
//!
//! TCP's own keep-alive ends at a proxy, and does not run while bytes are unacknowledged.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use h2::{Ping, PingPong};
use tokio::time::{Instant, Sleep, sleep};

/// A connection that has been quiet for this long is pinged.
pub(crate) const PING_AFTER: Duration = Duration::from_secs(5);
pub(crate) const ANSWER_TIME: Duration = Duration::from_secs(20);

/// Any byte counts as an answer, since on a slow link the pong waits behind a batch.
pub(crate) struct KeepAlive {
    pings: PingPong,
    timer: Pin<Box<Sleep>>,
    has_pinged: bool,
}

pub(crate) enum Quiet {
    Waiting,
    /// The connection has a ping to send.
    Pinged,
    Dead,
}

impl KeepAlive {
    pub fn new(pings: PingPong) -> Self {
        Self { pings, timer: Box::pin(sleep(PING_AFTER)), has_pinged: false }
    }

    /// Notes that bytes came, and returns whether they were a pong.
    pub fn on_read(&mut self, cx: &mut Context<'_>) -> bool {
        self.timer.as_mut().reset(Instant::now() + PING_AFTER);
        self.has_pinged = false;
        self.pings.poll_pong(cx).is_ready()
    }

    /// Call it when the socket has nothing to read.
    pub fn on_quiet(&mut self, cx: &mut Context<'_>) -> Quiet {
        if self.timer.as_mut().poll(cx).is_pending() {
            return Quiet::Waiting;
        }
        if std::mem::replace(&mut self.has_pinged, true) {
            return Quiet::Dead;
        }
        self.timer.as_mut().reset(Instant::now() + ANSWER_TIME);
        // It fails if an earlier ping is still open, whose pong does as well.
        let _ = self.pings.send_ping(Ping::opaque());
        Quiet::Pinged
    }
}
