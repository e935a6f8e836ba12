// submit_invalid_takes_some DATA_DIR KEYPAIR SLOT BYTES: submits a block whose last fragment is
// damaged, and prints the answer.
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Shape};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let (leader, block) = (Keypair::read(&words[1]).unwrap(), vec![7; words[3].parse().unwrap()]);
    let plan = BlockPlan {
        chain_version: 4242,
        slot: words[2].parse().unwrap(),
        parent_offset: 1,
        parent_id: [0; 32],
    };
    let mut fragments: Vec<Vec<u8>> = BlockEncoder::new(plan)
        .finish(&leader, Shape::STANDARD, &block)
        .flat_map(|set| set.fragments)
        .collect();
    fragments.last_mut().unwrap()[0] ^= 1;
    let fragments: Vec<_> = fragments.into_iter().map(Into::into).collect();
    println!(
        "{} fragments: {:?}",
        fragments.len(),
        keelway_client::Client::for_data_dir(&words[0]).submit_fragments(&fragments).await
    );
}
