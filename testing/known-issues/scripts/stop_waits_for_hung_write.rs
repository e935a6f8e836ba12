// stop_waits_for_hung_write DIR: on a line of input, a host submits a block, waits 3 s, and stops
// its node.
use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_node::{Host, Keypair, Node, Schedule, Settings};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (leader, data_dir) = (Keypair::from_seed([1; 32]), std::env::args().nth(1).unwrap().into());
    let settings = Settings {
        listen: "127.0.0.1:0".parse().unwrap(),
        chain_version: 7,
        data_dir,
        ..Settings::default()
    };
    let schedule = Some(Schedule::from_leaders([(100, leader.public())]));
    let node = Node::start_with(settings, Host { schedule, ..Host::default() }).unwrap();
    node.set_tip(Some(100));
    println!("started");
    std::io::stdin().lines().next();
    let plan = BlockPlan { chain_version: 7, slot: 100, parent_offset: 1, parent_id: [0; 32] };
    let sets = BlockEncoder::new(plan).finish(&leader, Shape::STANDARD, b"block");
    node.submit_fragments(sets.flat_map(|set| set.fragments).map(Into::into).collect())
        .await
        .unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    println!("health: {:?}", node.health());
    println!("stop: {:?}", node.stop().map_err(|error| error.to_string()));
}
