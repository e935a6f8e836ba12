# 8209: rebuilt fragments have no relay signature

Status: open

Found by a model testing the node beside real Agave validators.

**How it shows.** A block's last set carries the signature of the node that relayed it. A fragment that this node rebuilds has none, so an Agave validator that checks it stalls on `forward-to`. Mainnet does not check it.

No fix has been tried.
