// add_schedule_forgets_epochs CONFIG ADDS: a host after docs/embedding.md. Its config names
// schedule files. With ADDS=1 it adds one coming slot's leader.
use keelway_node::{Keypair, Node, Schedule, Settings};

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let node = Node::start(Settings::from_file(words[0].as_ref()).unwrap()).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    if words[1] == "1" {
        node.add_schedule(&Schedule::from_leaders([(
            200_000,
            Keypair::from_seed([1; 32]).public(),
        )]))
        .unwrap();
    }
    println!("done");
    node.wait().unwrap();
}
