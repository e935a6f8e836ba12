# 390: blocks that only a spare holds are passed over, and never spread

Status: fixed

**Found by** a model testing the operator's tools.

**How it showed.** A member led four slots while it was cut off, and `SubmitFragments` said Ok. Over a window later it was replaced by a node on an empty folder, and came back as that node's spare.
No other member got the blocks. Fetch said `not_found`, and History passed over the slots. After a plain failover to a young spare, History and a fill likewise lost each old block that only the old primary kept.

**Cause.** Only a member can call its spares. It did so only in its sweep, for slots back to where its own log begins. History and fetch asked listed peers alone, and peers were answered from the member's log alone.

| Option | Verdict |
| --- | --- |
| The member logs what its spares hold below its log | Not built. A failover would copy a whole log, which may not fit, and old blocks would push out new ones. |
| Peers learn the spares' addresses, and call them | Not built. It changes the protocol, does nothing for peers of 0.5.0, and tells every member where the spares are. |
| The member answers for its spares | Chosen. The protocol and the log stay as they are. |

**Fix.** History and fetch ask the member's other nodes too, but their answers don't count as contact with the cluster. When a peer asks, the member asks its spares for what its own answer leaves open: empty slots of a list, far links, and sets or proofs that it lacks.
A survey is passed on only for slots that the member's own sweep does not look for, since live repair shares that connection. A spare passes nothing on, so no request goes in a circle.

**What went wrong.** The first build told peers "catching up" while a spare was silent. A peer of 0.5.0 takes that to mean that the member holds nothing (bug 321), so a slow spare would have hidden the member's own blocks. The member now holds its answer back, which both versions wait for.

**Tests.** The four in `crates/node/tests/cluster/spares.rs` fail with their planted faults. On real nodes the finder's scripts pass, and a peer's History is whole though the spare is paused for 1.5 or 2.5 s, also if the peer and the spare run 0.5.0.

**Cost.** Only members with spares pay. Each page of a peer's History that has an empty slot takes a round trip to the spare, which serves 50 pages a second for all peers together. A spare that falls silent holds up a survey for 1 s and a transfer for 8 s, once.
A spare that always takes over 1 s for a page counts as unreachable. The member's own History waits up to 20 s for a spare that is catching up, as for any peer.
