# 8209: rebuilt fragments have no relay signature

Status: open

Found by a model testing the node beside real Agave validators.

**How it shows.** A block's last set carries the signature of the node that relayed it. A fragment that this node rebuilds has none, so an Agave validator that checks it stalls on `forward-to`. Mainnet does not check it.

**Why signing would not help.** Agave 4.4.0 (`verify_retransmitter_signature`) wants the signature of the validator's own parent in that shred's Turbine tree. That is another staked validator, and a different one for each shred, so this node's key would be refused too. Agave skips the check if the receiver has no stake or is the tree's root, and for answers to its own repair requests.

What is left is to serve Solana's repair to that validator, which needs a contact in gossip that names a repair port. That has not been tried.
