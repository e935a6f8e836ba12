# 210: with over 33 members, History overlooks a second version

Status: open

It was a limit in the manual, and a model showed it on real nodes.

**Trigger.** Only a peer outside the eight that list every slot holds another version of a block, and no block that the call reads names it.

**How it shows.** The call gives one version, and ends well. A child of the other version still brings it, and so does `FetchBlock`.

**Cause.** The other peers are asked only about slots that seem empty. Far links come from the same eight.

**Options.** None was built. The figures are arithmetic, for 2,500 members.

| Option | Verdict |
| --- | --- |
| Every peer lists every slot | Exact. But every call, even for one block of the node's own log, waits 40 s for its first block and makes 2,500 handshakes. Fills would keep up the [storm](../handshakes-in-a-large-cluster.md). |
| Ask all peers about slots for which a source lists a conflict | It misses the version that nobody has compared yet, which is this case. One liar's claims would also bring on the first option. |
| Give further versions at the end of the call | Exact, and a fill hangs up before it pays for that. But it breaks "oldest first", and the call still ends 40 s late. |

**Test.** `history_overlooks_second_version.py`. Its control, with 12 members, passes.
