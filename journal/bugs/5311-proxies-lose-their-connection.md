# 5311: the API hangs up on HAProxy and nginx

Status: fixed

It came with a fix of [bug 3001](3001-header-table-pins-memory.md) (ab6464d0). A model that tested that fix found it, and no release had it.

**How it showed.** Behind HAProxy 2.6 or nginx 1.22, one `Status` in 400 to 500 failed, and so did every second `SubmitFragments` of 150 kB.

**Cause.** The node hung up on a client that marked headers to be indexed without having emptied its table. We think that both proxies do so, but made no capture.

**Fix.** That fix was taken out.

**Test.** `proxy_loses_api_connection.py` sends such headers itself, so it needs no proxy.
