//! A host with a heap of its own, as a validator has: it takes CONFIG MIB GROWTH_MIB_PER_S.
//! It fills a cache of MIB with 10 kB accounts, evicts every other one, and then keeps 64 KiB records as time passes.
use keelway_node::{Node, Settings};

fn main() {
    let args = Vec::from_iter(std::env::args());
    let [mib, growth] = [2, 3].map(|at| args[at].parse::<usize>().unwrap());
    let node = Node::start(Settings::from_file(args[1].as_ref()).unwrap()).unwrap();
    let mut cache = Vec::from_iter((0..(mib << 20) / 10_000).map(|_| Some(vec![1u8; 10_000])));
    cache.iter_mut().step_by(2).for_each(|it| *it = None);
    println!("loaded");
    let mut records = Vec::new();
    while !node.is_stopping() {
        records.extend((0..growth).map(|_| vec![1u8; 64 << 10]));
        std::thread::sleep(std::time::Duration::from_micros(62_500));
    }
    std::hint::black_box((cache, records));
}
