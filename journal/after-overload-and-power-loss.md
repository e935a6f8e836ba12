# After overloaded links and a power loss

## The question

Does a cluster with a machine for each member get every block back, and how soon, after its links were overloaded and a site has then lost power?

[The last runs](a-machine-for-each-member.md) had power cuts and partitions, but their links always had room. They also came before readiness rested on evidence, and before transfers kept a share of a peer's rate.
One machine can't say: a kill there keeps the page cache, and all members share one disk and one kernel's queues.

Nine machines in three sites are the fewest that show it. The lost site is then a third of the members, and each of its members has partners near and far, of which the near ones are starting too.
