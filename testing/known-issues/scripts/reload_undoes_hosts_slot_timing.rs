// reload_undoes_hosts_slot_timing CONFIG CHANGE: a host after docs/embedding.md. It gives its
// settings for reloads, and a change of slot length such as 200@1020.
use std::path::PathBuf;
use std::sync::Arc;

use keelway_node::{Host, Node, Settings, SlotTiming};

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let config = PathBuf::from(&words[0]);
    let read = Arc::new(move || Settings::from_file(&config));
    let host = Host { settings: Some(read.clone()), ..Host::default() };
    let node = Node::start_with(read().unwrap(), host).unwrap();
    let changes = ["400", &words[1]].map(|it| it.parse().unwrap());
    node.set_slot_timing(SlotTiming::new(changes).unwrap()).unwrap();
    println!("done");
    node.wait().unwrap();
}
