//! Which connections the server keeps. Each needs a seat, which is a permit from its client's share.
//!
//! A connection that gets no seat stays open for a moment, so that its calls can be told why they
//! are refused. Only a few such connections are kept, and the oldest makes way for a new one.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hyper::header::HeaderMap;
use keelway_proto::Refusal;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use crate::limits::client::Client;
use crate::limits::quota::{Permit, Quota};

pub(crate) const MOST_REFUSED_CONNECTIONS: usize = 16;
const REFUSAL_TIME: Duration = Duration::from_millis(500);

pub(crate) struct Seats {
    quota: Arc<Quota>,
    /// Oldest first.
    refused: Mutex<VecDeque<Weak<Seat>>>,
}

/// One connection's seat, or the reason why it has none.
pub(crate) struct Seat {
    state: Mutex<(Client, Result<Permit, Refusal>)>,
    was_refused: Notify,
    must_make_way: Notify,
    must_close: Notify,
    /// Each [`OpenCall`] holds a reference.
    calls: Arc<()>,
}

/// A call on a connection, until its answer has ended.
pub(crate) struct OpenCall {
    seat: Weak<Seat>,
    calls: Arc<()>,
}

impl OpenCall {
    /// Only that frees what the connection has buffered for a caller that does not read.
    pub fn close_connection_if_alone(self) {
        if let Some(seat) = self.seat.upgrade().filter(|_| Arc::strong_count(&self.calls) == 2) {
            seat.must_close.notify_one();
        }
    }
}

impl Seats {
    pub fn new(quota: Arc<Quota>) -> Arc<Self> {
        Arc::new(Self { quota, refused: Mutex::default() })
    }

    /// Seats a new connection, or refuses it.
    pub fn ask(&self, client: Client) -> Arc<Seat> {
        let permit = self.quota.take(&client, 1);
        let seat = Arc::new(Seat {
            state: Mutex::new((client, permit)),
            was_refused: Notify::new(),
            must_make_way: Notify::new(),
            must_close: Notify::new(),
            calls: Arc::default(),
        });
        self.note_if_refused(&seat);
        seat
    }

    /// The client that a call on this connection is charged to. If the call is the first to name
    /// that client, the connection moves to the named client's share.
    pub fn client_of_call(&self, seat: &Arc<Seat>, headers: &HeaderMap) -> Result<Client, Refusal> {
        let named = seat.state.lock().0.named_by(headers);
        if let Some(client) = named {
            // The old permit goes back first, since it may be the last one.
            seat.state.lock().1 = Err(Refusal::Stopping);
            let permit = self.quota.take(&client, 1);
            *seat.state.lock() = (client, permit);
            self.note_if_refused(seat);
        }
        let (client, permit) = &*seat.state.lock();
        permit.as_ref().map(|_| client.clone()).map_err(Clone::clone)
    }

    fn note_if_refused(&self, seat: &Arc<Seat>) {
        if seat.is_refused() {
            seat.was_refused.notify_one();
            let (mut refused, this) = (self.refused.lock(), Arc::downgrade(seat));
            refused.retain(|other| !other.ptr_eq(&this) && other.strong_count() > 0);
            refused.push_back(this);
            if refused.len() > MOST_REFUSED_CONNECTIONS
                && let Some(oldest) = refused.pop_front().and_then(|oldest| oldest.upgrade())
            {
                oldest.must_make_way.notify_one();
            }
        }
    }
}

impl Seat {
    pub fn is_refused(&self) -> bool {
        self.state.lock().1.is_err()
    }

    pub fn open_call(self: &Arc<Self>) -> OpenCall {
        OpenCall { seat: Arc::downgrade(self), calls: self.calls.clone() }
    }

    /// Resolves when the connection must be closed: it has no seat, or its only call has made way.
    pub async fn closing_time(&self) {
        loop {
            tokio::select! {
                () = self.was_refused.notified() => {}
                () = self.must_close.notified() => return,
            }
            _ = timeout(REFUSAL_TIME, self.must_make_way.notified()).await;
            if self.is_refused() {
                return;
            }
        }
    }
}
