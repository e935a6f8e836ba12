# 5604: with `owners = 1`, a signer that hangs stops the local API

Status: fixed

Found by a model testing the clients.

**How it showed.** While an embedded host's `Signer` waited, a gRPC consumer got no block in 20 s, though all came by UDP, and `SetTip` got no answer.

**Cause.** The peers' thread calls the signer in line, and a small node also served the API on that thread.

**Fix.** A node that is started with a host's signer does not share that thread.

**What remains.** See [the open leads](../open-leads.md#from-the-clients) for a signer that is given after the start.

**Cost.** One more thread on such a node.

**Tests.** `signer_outage.py how=hang`.
