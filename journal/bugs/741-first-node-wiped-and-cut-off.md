# 741: a first node that is wiped and cut off takes itself for the only member

Status: open

Found by a model testing [joining](../records.md) as a user.

**Trigger.** A node names only itself as its entrypoint. It loses its data folder, and no member reaches it in the 3 s that it waits after its start.

**How it shows.** It becomes ready with no peer. History and fetch by id say `not_found` of blocks that the members hold, until one of them calls it.

**Cause.** Its settings, folder and stakes are those of a cluster's true first start, at which it must become ready alone.

**What would fix it.** A sign from outside that the cluster is new, such as a command that is run once. A node that also names another entrypoint is safe: it waits until that answers.
