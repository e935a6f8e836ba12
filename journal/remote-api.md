# The API over TCP

**Problem.** Only programs on the node's machine could read from it. Opening the existing server on TCP would not have been safe: no call was authorised, quotas went by process id, and several things that the node does follow its consumers.

## How a reader could have steered the node

Each of these was found by reading who uses the `Feed`. Only the first was expected.

| Path | What a reader could do | Now |
| --- | --- | --- |
| Catching up goes by the consumers' lag | change its pace | readers are left out |
| Catching up spares each consumer's place, and the places are stored | hold the log, or push a local consumer's place out of the 64 that are kept | a reader has no place |
| A cursor that is refused while catching up is noted | make the node let consumers in early | not noted |
| A follower's missing ancestor is fetched and logged | list a made-up child, and so pick which version of a slot the log gets | fetched and given, but not logged |
| An early follower moves commits to the pool | add 0.3 ms to every local consumer's delay | a reader is not counted |

The last costs readers something: their ranges are early only while someone else's are. A consumer that needs them early can have the host's token.

## Choices

These were decided by argument. Only the chosen one was built.

- **One server for both, or two.** One would share `kw-api` with handshakes and encryption. Remote clients get a thread, a queue of the pool, and one `Admission` for each role. The HTTP/2 set-up and the services are the same code.
- **All readers as one client, or by address.** As one, a single leak would shut out every reader. By address in one shared quota, two addresses could shut out the host. Hence a quota for each role, shared by address.
- **Before the token.** A cap that refuses newcomers lets 32 silent connections close the port. The lobby drops a connection of the most crowded address instead, and spares addresses that have shown a token. A stranger who shares the client's address and opens 32 connections within its handshake still wins.
- **Self-signed certificates.** `openssl req -x509` marks them as authorities, and `webpki` refuses an authority as a server. `grpcio` takes them. The Rust client takes one that is in its CA file, and still checks its dates and name.

## Figures

`cargo bench -p keelway --bench remote`: one node takes 80 MB/s, and the time runs from a range's being recoverable until the consumer has it.

Three alternating rounds on 16 cores that compilers were also using, with the log in memory and no LTO. The load fell from round to round, so compare within a column of rounds, and trust the p99 little.

| Timed consumer | Remote clients beside it | p50, µs | p99, ms |
| --- | --- | --- | --- |
| Unix socket | none | 374, 335, 293 | 4.6, 3.3, 0.9 |
| Unix socket | 20 that are stalled | 418, 319, 315 | 5.6, 2.3, 0.8 |
| Unix socket | 1 that reads | 386, 345, 344 | 4.2, 4.1, 1.3 |
| Unix socket | 8 that read | 389, 311, 416 | 4.8, 2.1, 2.0 |
| Unix socket | 1 client of entries | 468, 374, 463 | 4.1, 1.0, 2.7 |
| TLS over loopback | none | 395, 341, 374 | 3.9, 0.7, 1.3 |
| TLS over loopback | 7 that read | 549, 417, 470 | 5.4, 0.8, 2.1 |

Stalled clients cost nothing that this noise would show. TLS adds 6 to 81 µs at the median. A client of entries adds 40 to 170 µs for a local consumer, because it is an early follower.
A backlog came at 990 to 1,540 MB/s over TLS, and at 1,100 to 2,460 MB/s over the Unix socket.

**Not done.** Certificates and tokens are not read again on reload.
