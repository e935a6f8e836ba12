//! Reads stakes and addresses from what Solana's command line and RPC print.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use keelway_signature::PublicKey;
use serde::Deserialize;
use serde_json::Value;

/// Ten times what the largest of these files takes on Solana's main network.
const MAX_FILE_BYTES: u64 = 64 << 20;
const STAKE_LISTS: [&str; 5] =
    ["validators", "currentValidators", "delinquentValidators", "current", "delinquent"];

/// What the files say between them.
#[derive(Default)]
pub struct Snapshot {
    /// Summed over each identity's vote accounts. `None` until a file has given stakes.
    pub stakes: Option<BTreeMap<PublicKey, u64>>,
    pub contacts: BTreeMap<PublicKey, Contact>,
}

pub struct Contact {
    pub ip: IpAddr,
    /// Where Solana's own node takes fragments. Only the RPC tells.
    pub tvu: Option<SocketAddr>,
}

/// An entry of `solana validators`, or of `getVoteAccounts`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct VoteAccount {
    #[serde(alias = "nodePubkey")]
    identity_pubkey: String,
    activated_stake: u64,
}

/// An entry of `solana gossip`, or of `getClusterNodes`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct GossipNode {
    #[serde(alias = "pubkey")]
    identity_pubkey: String,
    ip_address: Option<IpAddr>,
    gossip: Option<SocketAddr>,
    tvu: Option<SocketAddr>,
}

impl Snapshot {
    /// Adds a file of either kind.
    pub fn read(&mut self, path: &Path) -> anyhow::Result<()> {
        let mut document = read_json(path)?;
        if let Some(error) = document.get("error") {
            bail!("the RPC call failed: {error}");
        }
        if let Some(result) = document.get_mut("result") {
            document = result.take();
        }
        if let Value::Array(nodes) = &document {
            return each(nodes, |node| self.add_contact(node));
        }
        let lists: Vec<_> =
            STAKE_LISTS.iter().filter_map(|name| document.get(name)?.as_array()).collect();
        ensure!(
            !lists.is_empty(),
            "it is not from `solana validators`, `solana gossip`, getVoteAccounts or getClusterNodes"
        );
        ensure!(self.stakes.is_none(), "an earlier file has given the stakes already");
        let stakes = self.stakes.insert(BTreeMap::new());
        lists.into_iter().try_for_each(|list| {
            each(list, |account: VoteAccount| {
                let identity = account.identity_pubkey;
                // Solana prints a labelled key as `label (ABCD..WXYZ)`, which has lost the key.
                ensure!(
                    !(identity.ends_with(')') && identity.contains("..")),
                    "{identity:?} is an address label, not a key; run `solana validators` with `--no-address-labels`"
                );
                let stake = stakes.entry(identity.parse()?).or_default();
                *stake = stake.checked_add(account.activated_stake).context("too much stake")?;
                Ok(())
            })
        })
    }

    fn add_contact(&mut self, node: GossipNode) -> anyhow::Result<()> {
        let identity = node.identity_pubkey.parse()?;
        // Gossip carries whatever a node says of itself.
        let is_usable = |ip: IpAddr| !ip.is_unspecified() && !ip.is_multicast();
        let tvu = node.tvu.filter(|tvu| is_usable(tvu.ip()) && tvu.port() != 0);
        let ips = [node.ip_address, node.gossip.map(|at| at.ip()), tvu.map(|at| at.ip())];
        if let Some(ip) = ips.into_iter().flatten().find(|ip| is_usable(*ip)) {
            self.contacts.insert(identity, Contact { ip, tvu });
        }
        Ok(())
    }
}

fn each<'a, T: Deserialize<'a>>(
    entries: &'a [Value],
    mut take: impl FnMut(T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    (1..).zip(entries).try_for_each(|(number, entry)| {
        let taken = T::deserialize(entry).map_err(Into::into).and_then(&mut take);
        taken.with_context(|| format!("entry {number}"))
    })
}

fn read_json(path: &Path) -> anyhow::Result<Value> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "it is over {} MiB", MAX_FILE_BYTES >> 20);
    let text = str::from_utf8(&bytes).ok().filter(|text| !text.contains('\0'));
    let text = text.context("it is not UTF-8 text; save it as UTF-8, uncompressed")?;
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .context("it is not JSON; Solana's commands need `--output json`")
}
