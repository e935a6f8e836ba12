# 7002: a list of IPv6 addresses leaves a member on repair alone

Status: fixed

Found by a model testing the core.

**How it showed.** With the default `listen`, a member that was listed at an IPv6 address got its blocks only by repair, and refused its peers' calls. `status` blamed the firewall.

**Cause.** The fix of [bug 4705](4705-ipv6-source-with-default-listen.md) went by entrypoints and upstreams, and left out the peer list.

**Fix.** The default also becomes `[::]:8002` if the list has an IPv6 address, and the machine has IPv6. A list that comes through a pipe can't be read twice, so it still needs `listen`.

**Cost.** Such a node now takes IPv6 too. If a reload brings the list's first IPv6 address or removes its last, it says that `listen` needs a restart.

**Test.** `ipv6_source_with_default_listen.py what=list`.
