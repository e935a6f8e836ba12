# 10441: the Python client gives its token to a proxy

Status: fixed

Found by a model that compared the options of grpcio and grpc-js.

**Trigger.** An `http://` URL, which must name loopback, while `grpc_proxy`, `https_proxy` or `http_proxy` is set.

**How it showed.** A mock proxy on loopback got the call with its token in the clear. With a proxy that refused, the node could not be reached.

**Cause.** grpcio heeds those variables for loopback too. The TypeScript client had turned that off.

**Fix.** `grpc.enable_http_proxy` is off without TLS.

**Test.** `takes_no_proxy_to_loopback`, for each client.
