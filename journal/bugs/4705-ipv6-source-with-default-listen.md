# 4705: an IPv6 entrypoint or upstream leaves a node on repair alone

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** With the default `listen`, a member signed a record with an IPv6 address on which it did not listen. It stayed `joining`, and `doctor` exited with 0. An observer got no fragments either.

**Cause.** A node that listens on every interface takes the source of its calls for its address, whatever the family. The default took only IPv4.

**Fix.** The default becomes `[::]:8002` if fragments will come over IPv6. A node that listens on IPv4 takes no IPv6 source for its address, so mixed entrypoints work. If `listen` says `0.0.0.0` and there is no other source, `run` and `doctor` refuse it.

**Not chosen.** Listening on both families always would change the sockets of every node.

**Cost.** That last config used to start, and got its blocks by repair.

**Tests.** `the_default_listen_takes_ipv6_if_fragments_will_come_that_way`, `a_node_that_listens_on_ipv4_takes_no_ipv6_address_for_its_own`, and `ipv6_source_with_default_listen.py`.
