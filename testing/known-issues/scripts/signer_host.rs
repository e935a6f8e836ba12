// signer_host CONFIG KEYPAIR SWITCH: embeds a node whose key is in a `Signer` of the host's.
// That signer fails while the file SWITCH says "fail", and waits while it says "hang".
// The host prints a line for each signature, and for each answer of `status`.
use std::sync::Arc;
use std::time::Duration;

use keelway_node::{Host, Keypair, Node, PublicKey, Settings, Signer};

struct Remote(Keypair, String);

impl Signer for Remote {
    fn public(&self) -> PublicKey {
        self.0.public()
    }

    fn sign(&self, message: &[u8]) -> [u8; 64] {
        let switch = || std::fs::read_to_string(&self.1).unwrap_or_default();
        println!("sign {}", switch());
        while switch() == "hang" {
            std::thread::sleep(Duration::from_millis(10));
        }
        if switch() == "fail" { [0; 64] } else { self.0.sign(message) }
    }
}

fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let signer = Arc::new(Remote(Keypair::read(&words[1])?, words[2].clone()));
    let host = Host { signer: Some(signer), ..Host::default() };
    let node = Node::start_with(Settings::from_file(words[0].as_ref())?, host)?;
    loop {
        println!("status {}", node.status().ready);
        std::thread::sleep(Duration::from_millis(100));
    }
}
