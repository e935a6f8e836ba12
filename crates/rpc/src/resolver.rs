//! Looks up one RPC's name, on at most one thread at a time.
//!
//! A look-up can't be cancelled, and may outlast its call. If each retry began another, a name that
//! hangs would take the threads of all the other RPCs.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use hyper_util::client::legacy::connect::dns::Name;
use tokio::sync::Semaphore;

type Addresses = std::vec::IntoIter<SocketAddr>;

#[derive(Clone)]
pub struct Resolver {
    look_up: fn(&str) -> io::Result<Addresses>,
    turn: Arc<Semaphore>,
}

impl Resolver {
    pub fn of_system() -> Self {
        Self::by(|name| (name, 0).to_socket_addrs())
    }

    fn by(look_up: fn(&str) -> io::Result<Addresses>) -> Self {
        Self { look_up, turn: Arc::new(Semaphore::new(1)) }
    }
}

impl tower::Service<Name> for Resolver {
    type Response = Addresses;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Addresses>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let Self { look_up, turn } = self.clone();
        Box::pin(async move {
            let turn = turn.acquire_owned().await;
            tokio::task::spawn_blocking(move || (look_up(name.as_str()), turn).0).await?
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;
    use tower::Service;

    use super::*;

    #[test]
    fn retries_of_a_name_that_hangs_leave_a_thread_for_another() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().max_blocking_threads(2).build().unwrap();
        let name = || "rpc.example".parse().unwrap();
        let mut hung = Resolver::by(|_| {
            loop {
                std::thread::park();
            }
        });
        let mut sound = Resolver::by(|_| Ok(Vec::new().into_iter()));
        let is_answered = runtime.block_on(async {
            for _ in 0..3 {
                assert!(timeout(Duration::from_millis(1), hung.call(name())).await.is_err());
            }
            timeout(Duration::from_secs(60), sound.call(name())).await.is_ok()
        });
        runtime.shutdown_background();
        assert!(is_answered);
    }
}
