# 4503: three moves that a running observer never follows

Status: fixed

Found by a model testing observers and clients.

**How it showed.** In each of these cases the observer got no block in 45 s.

| Case | Cause | Fix |
| --- | --- | --- |
| The primary died, the observer restarted, and then the spare took over | The contacts and further keys were only in memory | They are stored in `upstream-notes` when they change. An upstream names the same members for a minute, so that this is seldom |
| A listed member moved, and the others fed no observers | They may tell such a caller no address | The contact tells the sought node who looks for it. If that node would feed the caller, it sends its address itself, in a datagram |
| The upstream was an observer, and moved | It named no contacts, and contacts knew only members | It names its upstreams, which pass the word on in the same way |

**Not chosen.** The contact could have asked the sought node for leave, or checked a pass that it had signed, and then told the address. But it is promised that a listed member which feeds nobody names no member, and that a node with `observer-keys` names no observer.

**Cost.** A second call to each contact that does not tell the way. A stranger can make a node call its members and its observers, eight of each at once and each at most ten times a second. Nothing waits for those calls. An observer's own observers learn its upstreams' addresses. In a cluster of over eight, an observer writes its notes once a minute for each named upstream.

**What stays.** A lone node has no contacts. An observer also can't find an upstream whose contacts have all gone, or that took a key of which it had not told.

**Tests.** `an_upstream_is_found_through_members_that_feed_nobody_also_after_a_restart`, `an_upstream_that_is_an_observer_is_followed_to_a_new_address`, `a_sought_node_shows_itself_only_on_a_members_word_and_to_a_key_that_it_would_feed`, and `observer_loses_upstream.py` in its three ways.
