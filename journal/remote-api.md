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

Not timed yet.

**Not done.** Certificates and tokens are not read again on reload.
