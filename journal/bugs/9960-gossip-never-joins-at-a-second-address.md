# 9960: a node never joins gossip at its machine's second address

Status: fixed

Found by a model that tested `--solana-gossip` against Agave 4.4.0 on loopback.

**How it showed.** `solana-gossip` names an address that is not the one from which the machine sends, and `listen` is the default. A user gets there by giving the node an address of its own beside a validator's. Validators never list the node, and blocks come only by repair. With `listen` on that address, the node joins.

**Cause.** The socket was bound to all addresses, so the kernel chose the pong's source by its route. A validator takes a pong as proof only of the address that it came from.

**Fix.** A pong leaves from the address at which its ping arrived.

**Not chosen.** To bind the address of `solana-gossip`, which a machine behind a NAT does not have.

**Test.** `a_pong_leaves_from_the_address_that_was_pinged`.
