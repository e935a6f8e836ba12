// submit_busy_takes_some DATA_DIR KEYPAIR SLOT FOLLOWERS HOW: a validator with that many followers
// submits 8 MB, by `submit_sets` or with one call for each 12 sets, and prints the answer.
use keelway_client::{Client, Inventory, stream};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Shape};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let (node, key) = (Client::for_data_dir(&words[0]), Keypair::read(&words[1])?);
    let slot = words[2].parse()?;
    for _ in 0..words[3].parse()? {
        let mut follower = node.follow(Inventory::from_slot(slot));
        follower.next_batch().await?;
        tokio::spawn(async move { while follower.next_batch().await.is_ok() {} });
    }
    let plan = BlockPlan { chain_version: 4242, slot, parent_offset: 1, parent_id: [0; 32] };
    let block = vec![7; 8_000_000];
    let sets: Vec<Vec<bytes::Bytes>> = BlockEncoder::new(plan)
        .finish(&key, Shape::STANDARD, &block)
        .map(|set| set.fragments.into_iter().map(Into::into).collect())
        .collect();
    let submit = async {
        if words[4] == "sets" {
            return node.submit_sets(stream::iter(sets)).await;
        }
        for some in sets.chunks(12) {
            node.submit_fragments(&some.concat()).await?;
        }
        Ok(())
    };
    println!("{:?}", submit.await);
    Ok(())
}
