# Who is the member

Superseded in part by [The rank of a node](the-rank-of-a-node.md): when a node becomes a spare.

This changes how [moves and spares](moves-and-spares.md) settle a role and an address.

## The problem

In 0.3.0 a node decided its own role from what it could reach. A displaced primary that lost only its link to the new member took that for
death, and said `member` again while every peer still used the other. A host that led on that signal equivocated in 12 slots.

An address counted once the key was proved there. A proxy passes that test. A liar reported that a victim had moved, passed TCP through
to it, and was sent the victim's fragments.

## The role: peers decide

A node says `member` while its peers look for the member at that node. Its own view of the rival no longer counts, since only the peers'
view says where fragments go. A spare never leaves its role by itself.

Peers can lie, and becoming a spare is now final, so the rules are uneven. Eight voters are drawn by stake, since keys are cheap.

| Step | Needs | Chance for liars with a third of the stake, by arithmetic |
| --- | --- | --- |
| joining to member | more votes for than against | a failure costs one more round |
| member to joining | no vote for | 1 in 6,500 |
| joining to spare | no vote for, and most voters name a later takeover; or no majority for, and a rival that proves the key | 1 in 6,500 without a rival |
| member to spare | both steps above in a row, a rival with no vote for, or meeting a later takeover directly | 1 in 43 million without a rival |

| Option, reasoned and not built | Why not |
| --- | --- |
| Only delete the spare's promotion | A restarted primary that can't reach the member still says `member`, and takes the identity at the member's next restart |
| Sign each takeover, so that any peer can prove it | A liar can replay the takeover of a node that is long dead, and so demote its healthy successor for good |
| After a restart, learn the takeover's number from peers | A liar can give an old primary a higher number than the real one |
| After a restart, claim the stored number at once | A node that was dead for a week would displace the one that replaced it |

So the number is stored in the data folder, and a restarted node claims it only after its peers have voted for it.

## The address: the member names it

Checking the port in the answer would have stopped the known attack, but not one from another IP address. The greeting had no field for the speaker's IP
address, so it got a postscript, under a handshake name that 0.3.0 does not pick. The handshake covers the name, so a proxy can't force the old form.

The attack has a mirror image. If the victim calls a reported address, the liar can pass that call on to a third node, which sees the liar's IP address
as the source. So a call to a reported address is marked as a probe, and names the caller's own address in place of the source.

A node behind a NAT does not know its outside address, and a peer's word for it is what the attack forges. It answers a probe by greeting back.
That fails only if both ends are behind NATs, neither has `advertise`, and neither knows where the other is. 0.3.0 managed that case, by trusting the proxy.

The earlier entry refused to let a greeting name an IP address, for fear of calls to a third party. `advertise` now does. The liar pays a whole handshake for each
connection attempt, which a false report always allowed.

## What went wrong on the way

- A joining node first claimed to be the member in its first greeting, which saves 0.6 s of a move. Against peers of 0.3.0, failing back then took 3.0 and 5.2 s
  in place of 0.06 s, because they ignore a key for 5 s after a claim that failed. Such peers now get a claim only once the old address has failed this node.
- That same pause was why peers followed up to 8.7 s late when the primary had called from a second address. It now holds for one claim, not for the key.
- The first test of a false move passed with its defence removed, because the victim greeted back before the lie took hold. Its victims now can't be called at their listed addresses.
- A second spare did find the new member, which refused it, since only the primary's config named it. A member now tells its spares of each other.

## Measured

Three members and a spare on loopback, with nftables for cuts, polled every 50 ms, one run each.

| Step | Time |
| --- | --- |
| peers follow a takeover, or a fail back | 0.06 s |
| peers follow a move from a silent address | 0.6 s |
| the same, when peers run 0.3.0 | 1.2 to 1.35 s |
| a member that lost all peers says that it is cut off | 4.2 s |
