# The peer transport: TLS over TCP

Repair needs both ends proven by identity key, congestion control, and no way to amplify traffic. A node has
24 MiB in the largest test, and must take 3 GB in well under 30 s. The choice between QUIC and TLS was argued,
not measured: only TLS was built.

| | QUIC (quinn) | TLS 1.3 over TCP |
| --- | --- | --- |
| Port | A second UDP port, or sorting QUIC out of the fragment socket's hot path | The fragment port's number, so a peer has one address |
| Bulk bytes | Packets, acknowledgements and timers in the process | The kernel's, with its offloads |
| Idle | Timers for each connection | Nothing |
| Head-of-line blocking | None between streams | A poll waits behind bulk answers |

The blocking is bounded by the partner's allowance, which shrinks when answers take over 800 ms. With 2% loss
on a long link, loss-based congestion control would limit either transport, so the listener asks for BBR where
the system allows it.

Raw public keys (RFC 7250) spare a node from making and parsing X.509 certificates. rustls calls the host's
`Signer` for the one signature of each handshake, so the key can stay outside the process. The `ring` provider
builds without cmake. rustls marks it deprecated because it has no post-quantum key exchange; blocks are public,
so only the proof of keys matters here.

Every bound on connections turns out the oldest holder and never refuses a newcomer. Otherwise anyone could
fill the handshake seats, sit still, and shut out the listed peers.

That rule had two holes, each shown by a test in `crates/peers/tests/server.rs` before it was closed:

- With 128 seats and 1,000 accepts a second, a stranger turned out every handshake after 128 ms, which shut out
  distant peers. Listed IP addresses now have seats and a rate of their own. Others are refused above their rate,
  since pausing for them would fill the kernel's accept queue.
- A peer's fourth connection cancelled its first in the middle of a request, which was then never charged, while its
  work went on. A request now runs to its charge in a task of its own, and a peer has three of those at most.

## A flood from a listed address

Listed addresses shared their seats and their rate, so one of them could still turn out every other's handshake
(`a_listed_address_turns_out_only_its_own_handshakes`). A fixed quota for each address does not fit: 2,500 peers may
share one address, and one peer may fetch many blocks in a row. So an address may use all that is free, and loses it first.

- **Seats.** Room is made at the cost of the address with the most seats, and among equals the one that has begun the
  most handshakes. Seats are not weighed by the peers at an address: one with 1,000 peers and 127 seats would then
  rank below an honest peer with one.
- **Rate.** A lane saves up 100 handshakes and regains one each millisecond. An address must leave the square root of
  its recent handshakes for each of its peers, a count that halves every 10 s. A flood therefore stops where a lighter
  user does not. A budget for each period was argued and dropped: a dozen addresses can empty it in turn as each period begins.
- **Waiting** holds up the kernel's accept queue for everyone, so an address waits only until it has had one handshake
  for each of its peers, and is refused after that. That lets 2,500 peers of one address in with none refused.

Peers that share an address with a flooder still share its fate: before the handshake, nothing tells them apart.

## What listed peers can make a node hold

Each bound was a count, and the counts multiplied. Peers that sent the longest calls and read no answer took 45 MiB, outside the memory plan
(`peers_that_send_the_longest_calls_and_read_nothing_stay_within_the_plan`). A list of empty items also took far more memory than its frame had
bytes, so lengths are now checked before a list is read.

| Option | Growth of the node | Verdict |
| --- | --- | --- |
| Long calls queue for permits, first come first served | | Dropped. A peer that sits on a permit stalls everyone behind it. |
| Seats by size: 10 MB for long calls and unread answers, 512 connections | 28–34 MiB | Over the 28 MB planned. TLS buffers up to 50 kB a connection. |
| The same with 6 MB and 256 connections | 20–25 MiB | b17c78f, and cut again below. A node has four partners, so on average it serves four. |

The oldest seat went first, so three peers with unread answers could turn out an honest peer on a slow link. Since 986699a it is the oldest of the
peer with the most.

## Calls that come at once

A test whose 510 connections each called as soon as they were made stayed within
the plan, because the handshakes paced it. When all of them connected first, two holes showed, on two cores:

| Growth of the node's peak, against a limit of 26.7 MiB | Before | After |
| --- | --- | --- |
| Polls of a window with 32,000 holes | 67–70 MiB | 11 MiB |
| The longest calls | 24–26 MiB, and one failure in two | 19–22 MiB |

- An answer gets its seat only once it is made, and every waiting poll was answered before any took one. Now two are answered at a time.
- A call that lost its seat keeps its memory until its task runs. Now the call that took the seat lets that happen before it is read.

The longest calls, sent as each connects, still took 24–27 MiB and failed one run in six beside other tests. About 5 MiB of that is free memory in other
threads' heaps: with one heap it was 19. Counting a call at twice its size changed nothing. So the bounds were cut:

| Connections | Proofs that wait for the owners | Seats | Growth, either way of calling |
| --- | --- | --- | --- |
| 192 | 4 | 6 MiB | 21–25 MiB in 32 runs |
| **192** | **4** | **5 MiB** | 19–22 MiB in 24 runs |

The price is that only seven full answers can wait for slow links at once. An eighth closes a connection, and that peer draws another partner.
