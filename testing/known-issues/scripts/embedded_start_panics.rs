//! Starts a node within a tokio runtime, or on a plain thread: `CONFIG async|thread`.

use keelway_node::{Node, Settings};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let args = Vec::from_iter(std::env::args());
    let settings = Settings::from_file(args[1].as_ref())?;
    let started = match args[2] == "async" {
        true => Node::start(settings),
        false => std::thread::spawn(|| Node::start(settings)).join().unwrap(),
    };
    if let Err(error) = started {
        println!("refused: {error}");
    }
    Ok(())
}
