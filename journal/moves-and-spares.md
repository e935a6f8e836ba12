# Moves, spares and takeovers

Superseded in part by [Who is the member](who-is-the-member.md): how a role is settled, and when an address counts.

## The problem

A node at a new address lived on repair until 2,499 other operators edited a file: the shared scenario measured
blocks about 400 ms late. Failing over had no support at all. Three features were asked for (moving, spares,
`set-identity`), with one rule between them: an address that still answers is left only for a deliberate takeover.

## What was chosen

One exchange, the greeting, does all three, and also compares stakes. It is a TLS connection under its own ALPN name
with one message each way. The answer tells the caller where the callee looks for it, so a node that listens on
`0.0.0.0` needs no setting to learn that it has moved.

A node that finds another with its own key becomes that node's spare. That one rule gives the second node "that takes
nothing", the live primary after a takeover, and the dead primary that comes back. Failing back is the same command on the
other machine. Without it each of those needed a state of its own, and the displaced node's consumer would have lived on repair.

## Options that lost

These were reasoned about, not built.

| Option | Why not |
| --- | --- |
| Signed address records, spread by gossip | A member can sign any address, so each record still needs a call back. The signature adds nothing to the handshake, and the records need clocks or stored counters |
| The greeting names a whole address | 2,500 calls back to an address of the liar's choice. Naming only the port means that the liar must already connect from there |
| No call back, since the incoming connection proves key and IP | It halves the handshakes, but an open proxy or a shared NAT would then take 2 Gbit/s |
| The moved node calls everyone, and nothing else | This was the first plan. It fails twice: a peer that restarts has forgotten, and two nodes that move at once each call the other's old address for ever |
| Storing moves in the data folder, and calling everyone again every minute | Mends the first fault but not the second, and costs 2,500 handshakes a minute for each moved node |
| A greeting as a request on repair's connections | It would count against the three connections of a peer, so a second node with one key could turn out the first one's |

So answers carry up to 32 moves that the speaker has followed. They are hearsay, and are checked like a claim. The
check stops at the first that fails, so a liar gets one connection attempt for each handshake that it served.

## Details that took thought

- **The old address's time limit.** It must be short for the 2 s promise, but Linux resends a lost SYN only after 1 s, and at 2%
  loss one try would call a live node dead 4% of the time. So a second try starts after 200 ms, and the limit is 600 ms.
- **A second node asks before it claims.** If it claimed at once, 2,500 peers would call the live node together. Its limit of 1,000
  handshakes a second would make some time out, and those would follow the wrong node.
- **Takeovers are ordered by a number**, the larger of the clock and the last one heard plus one. A flag was not enough: a primary that
  was cut off during a takeover would take its identity back when the network healed.
- **Moves don't reach repair's list.** Reloading that list pardons benched peers, so a member that moved to and fro would have pardoned liars.

## What the independent audit found

- A spare called only its primary, so it lost a primary that moved, for good. Now members tell any spare where its primary is. That shows
  members' addresses to unlisted keys, which the list does anyway.
- A node that moved after another was followed by that one only after 3.2 s. It heard of the other's move and called it at once, but while still
  checking its own old address, so the call made no claim. Reports are now followed after that check, in batches that double.

## Limit

A node greets 128 peers at a time, and each greeting and call back takes three round trips. With 2,500 peers 100 ms away, arithmetic gives
about 6 s until the last has followed. Peers are greeted by falling stake, so most of the relay duty follows in the first second.

## Importing a list

`solana gossip` differs from one RPC node to the next, and stakes don't. If validators without an address were left out, two operators
would get different trees from one epoch. So they are listed as `unknown`, and found when they greet.

A `getLeaderSchedule` reply counts slots from an epoch that it does not name. Guessing the current epoch would load a wrong schedule
without a word at each boundary, and epoch numbers don't give slots on chains with warm-up. The file's name must give the first slot.
