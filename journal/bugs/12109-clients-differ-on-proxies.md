# 12109: the clients differ on proxies

Status: fixed

Found by two models, which tested the clients and tried faults from public reports.

**How it showed.** Python sent the host's token through `http_proxy`, which is [bug 10441](10441-python-token-goes-to-proxy.md). After that fix, Python and TypeScript still took a proxy for TLS, even to loopback, and Rust never did.

**Cause.** Each client had its gRPC library's default.

**Fix.** No client takes a proxy from the environment.

**Cost.** A Python or TypeScript program can no longer reach a node through `https_proxy`. No document had offered that.

**Tests.** `takes_no_proxy_to_loopback` and `works_over_tls_and_only_with_the_right_token`, for each client.
