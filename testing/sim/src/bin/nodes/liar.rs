//! A listed member that runs no node. It relays nothing, puts each request to an honest member, and twists the answer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keelway_peers::net::{Endpoint, Receiver, Sender};
use keelway_peers::{Answer, Call, Reply, Request};
use keelway_testnet::CHAIN_VERSION;
use keelway_testnet::traffic::Liar;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::scenario::{LIAR, address};
use crate::world::{scenario, world};

/// It leaves a request unanswered if the honest member takes longer.
const SOURCE_PATIENCE: Duration = Duration::from_secs(1);

type Source = (Sender<Call>, Receiver<Reply>);

pub async fn serve() -> io::Result<()> {
    let (seed, lies) = (scenario().seed, scenario().peer_lies.clone());
    let endpoint = Arc::new(Endpoint::new(Arc::new(seed.identity(LIAR)), CHAIN_VERSION));
    let liar = Arc::new(Mutex::new(Liar::new(seed, CHAIN_VERSION, LIAR as u64, lies)));
    let listener = TcpListener::bind(address(LIAR)).await?;
    loop {
        tokio::spawn(attend(listener.accept().await?.0, endpoint.clone(), liar.clone()));
    }
}

async fn attend(
    stream: TcpStream,
    endpoint: Arc<Endpoint>,
    liar: Arc<Mutex<Liar>>,
) -> io::Result<()> {
    let (_, mut replies, mut calls) = endpoint.accept(stream).await?;
    let mut source = None;
    loop {
        let (Call { id, request }, _) = calls.receive().await?;
        let asked = timeout(SOURCE_PATIENCE, ask(&endpoint, source.take(), request.clone())).await;
        let Ok(Ok((honest, used))) = asked else { continue };
        source = Some(used);
        let slots = scenario().first_slot..scenario().tip() + 1;
        let twisted = liar.lock().answer(&request, honest, slots);
        if let Some((delay, answer)) = twisted {
            sleep(delay).await;
            world().count("answers of a lying peer");
            replies.send(&Reply { id, answer }).await?;
        }
    }
}

async fn ask(
    endpoint: &Endpoint,
    source: Option<Source>,
    request: Request,
) -> io::Result<(Answer, Source)> {
    let (mut calls, mut replies) = match source {
        Some(source) => source,
        None => {
            let member = rand::random_range(0..scenario().members);
            let node = world().places[member];
            endpoint.connect(scenario().seed.identity(member).public(), address(node)).await?
        }
    };
    calls.send(&Call { id: 0, request }).await?;
    Ok((replies.receive().await?.0.answer, (calls, replies)))
}
