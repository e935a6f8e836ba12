//! Nodes that speak different versions of the protocol agree on the newest that they share.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use keelway_peers::net::{Endpoint, PROTOCOL_VERSIONS, Protocol};
use keelway_signature::Keypair;
use tokio::net::TcpListener;

const OF_0_7_0: RangeInclusive<u16> = 3..=3;

async fn agreed(
    caller: RangeInclusive<u16>,
    callee: RangeInclusive<u16>,
    protocol: Protocol,
) -> io::Result<(Protocol, u16)> {
    let [caller, callee] = [(caller, 1), (callee, 2)].map(|(versions, seed)| {
        Endpoint::speaking(versions, Arc::new(Keypair::from_seed([seed; 32])), 7)
    });
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let stream = caller.dial(listener.local_addr()?).await?;
    let answer = callee.answer(listener.accept().await?.0);
    let (opened, _answered) =
        tokio::join!(caller.open(stream, callee.identity(), protocol), answer);
    opened.map(|it| (it.protocol, it.version))
}

#[tokio::test]
async fn this_release_and_one_with_a_further_version_share_every_protocol_with_0_7_0() {
    let further = *PROTOCOL_VERSIONS.start()..=PROTOCOL_VERSIONS.end() + 1;
    for own in [PROTOCOL_VERSIONS, further] {
        // Both ends greet in this release's versions. mixed_handshakes.py checks the greeting with a real 0.7.0.
        for expected in [(Protocol::Repair, 3), (Protocol::Transfer, 3), (Protocol::Greeting, 3)] {
            assert_eq!(agreed(own.clone(), OF_0_7_0, expected.0).await.unwrap(), expected);
            assert_eq!(agreed(OF_0_7_0, own.clone(), expected.0).await.unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn the_newest_shared_version_wins_and_none_is_an_error_that_says_why() {
    for protocol in [Protocol::Repair, Protocol::Transfer] {
        assert_eq!(agreed(3..=5, 3..=4, protocol).await.unwrap(), (protocol, 4));
    }
    let why = async |callee| agreed(3..=3, callee, Protocol::Repair).await.unwrap_err().to_string();
    assert!(why(2..=2).await.contains("much older"));
    assert!(why(4..=5).await.contains("newer release"));
}
