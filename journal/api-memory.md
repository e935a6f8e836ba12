# The API's part of the memory limit

## The problem

The API's limits were counts that ignored `memory-limit`. Clients that held all they could took about 30 MiB, and the smallest plan had 2 MiB of slack.
Reading the code showed worse. A request of two million empty fragments is 4 MB, and took 66 MiB once decoded. An answer that waited in a send buffer held no permit.
And each connection could queue 256 unread refusals.

## Options

| Option | Outcome |
| --- | --- |
| Add the worst case to the least limit | About 120 MiB more, so a member at 256 MiB would no longer start |
| Scale each count with the limit | Every kind then gets a small fixed part, though nobody uses all kinds at once |
| Count real allocations | A host that embeds the node owns the allocator |
| One quota of bytes, charged each thing's worst case (chosen) | The counts stay. The weights are reasoned from the code, and tested only in sum |

The least limit did not rise. The program's part lost the 8 MiB that it had for requests, and the slack its 2. The rows lend a twentieth, as a third of liars need 45% of them, not half.

## Wrong turns

- Streams filled the quota, and the host's next `SetTip` was refused, because the client opens a connection for it. Streams and large requests now leave room for one.
- The API was filled fifth. A lone node at 256 MiB then had room for 8 to 14 subscribers where it had had 32. It is now filled first, up to those 32. That node's rows hold about 130 of the largest slots, down from 167.
- At the default limit, 80 MiB did not let one process reach its other limits together. It is now 104, so a member's incomplete sets have 48 MiB where they had about 100, and it has almost no slack.
- The test's first form opened 96 connections before it sent anything, so every large request was refused, and it passed without the check on fragments.

## Measured

Each node had one worker, its smallest limit and the default window. A liar sent 44 slots of 16,384 sets and four of incomplete sets, beside forgeries and then 40 MB blocks.
Three processes each opened 100 connections, subscribed on each, sent 300 calls on each, and read nothing. The machine was busy, and the sockets dropped a sixth of the packets.

| Node | Limit | Peak |
| --- | --- | --- |
| lone | 175 MiB | 135 MiB |
| with a peer list of itself | 253 MiB | 157 MiB |

Late blocks have 6 MB in the plan by arithmetic: four drafts, and one commit's sets, for which they take turns. No run had late blocks beside all the rest.
