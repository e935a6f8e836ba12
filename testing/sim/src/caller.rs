//! Single requests to peers, for code that awaits their answers. It stands in for the node's
//! connections and runtime: each request has a link of its own, and tasks are polled once a step.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use keelway_fragment::PublicKey;
use keelway_peers::{Answer, Call, PeerList, Request};
use keelway_transfer::{FIRST_PATIENCE, Outcome};
use parking_lot::Mutex;

use crate::network::{Delivery, Link};
use crate::world::Moment;

/// A future that the simulator polls in each step.
pub(crate) struct Task<T>(Pin<Box<dyn Future<Output = T>>>);

impl<T> Task<T> {
    pub fn new(future: impl Future<Output = T> + 'static) -> Self {
        Self(Box::pin(future))
    }

    /// Don't call it again once it has returned a value.
    pub fn poll(&mut self) -> Option<T> {
        match self.0.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(value) => Some(value),
            Poll::Pending => None,
        }
    }
}

/// Clones share their requests.
#[derive(Clone, Default)]
pub(crate) struct Caller(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    now: Duration,
    last_number: u64,
    unsent: Vec<(u64, PublicKey, Request)>,
    /// The number of the request on each link.
    links: BTreeMap<Link, u64>,
    /// `None` if the connection was refused.
    answers: BTreeMap<u64, Option<Answer>>,
    /// Futures that run side by side are polled only if they are woken.
    waiting: Vec<Waker>,
}

impl Caller {
    pub fn now(&self) -> Duration {
        self.0.lock().now
    }

    /// Call it in each step, before the tasks are polled.
    pub fn begin_step(&self, now: Duration) {
        let mut state = self.0.lock();
        state.now = now;
        state.waiting.drain(..).for_each(Waker::wake);
    }

    /// Sends the requests that the tasks have made.
    pub fn send(&self, asker: usize, list: &PeerList, at: &mut Moment<'_>) {
        let State { unsent, links, .. } = &mut *self.0.lock();
        for (number, peer, request) in unsent.drain(..) {
            if let Some(server) = list.find(&peer).and_then(|it| at.network.node_at(it.address)) {
                crate::trace(asker, at.now, format_args!("asks node {server}: {request:?}"));
                let link = at.network.connect(asker, server);
                links.insert(link, number);
                at.network.carry(link, Delivery::Call(link, Call { id: 0, request }), at.now);
            }
        }
    }

    /// Takes a delivery if it answers one of its requests, and else gives it back.
    pub fn take(&self, delivery: Delivery) -> Option<Delivery> {
        let (Delivery::Reply(link, _) | Delivery::Refused(link)) = delivery else {
            return Some(delivery);
        };
        let mut state = self.0.lock();
        let Some(number) = state.links.remove(&link) else { return Some(delivery) };
        let answer =
            if let Delivery::Reply(_, reply) = delivery { Some(reply.answer) } else { None };
        state.answers.insert(number, answer);
        None
    }

    pub async fn call(&self, peer: PublicKey, request: Request) -> Result<Answer, Outcome> {
        self.call_patiently(peer, request, FIRST_PATIENCE).await
    }

    /// An answer comes all at once here, so it stands still until then.
    pub async fn call_patiently(
        &self,
        peer: PublicKey,
        request: Request,
        patience: Duration,
    ) -> Result<Answer, Outcome> {
        let (number, deadline) = {
            let State { last_number, unsent, now, .. } = &mut *self.0.lock();
            *last_number += 1;
            unsent.push((*last_number, peer, request));
            (*last_number, *now + patience)
        };
        self.wait(|state| match state.answers.remove(&number) {
            Some(answer) => Some(answer.ok_or(Outcome::Refused)),
            None => (state.now >= deadline).then_some(Err(Outcome::Stalled)),
        })
        .await
    }

    pub async fn sleep_until(&self, time: Duration) {
        self.wait(|state| (state.now >= time).then_some(())).await;
    }

    async fn wait<T>(&self, outcome: impl Fn(&mut State) -> Option<T>) -> T {
        poll_fn(|context| {
            let mut state = self.0.lock();
            outcome(&mut state).map(Poll::Ready).unwrap_or_else(|| {
                state.waiting.push(context.waker().clone());
                Poll::Pending
            })
        })
        .await
    }
}
