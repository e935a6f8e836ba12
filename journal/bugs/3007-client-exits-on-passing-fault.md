# 3007: a remote client exits for good on a passing fault of the path

Status: fixed

Found by a model testing the operator's tools and the clients.

**How it showed.** `follow` and `tail` exited with 2 when, for 3 s, a firewall rejected them, the route was a blackhole, or a TLS front sent `internal_error`.

**Cause.** `Error::is_temporary` read the errno of a TCP connect as if it were that of a Unix socket's path, and every TLS error was final.

**Fix.** For a remote node only a refused certificate, or a port that speaks no TLS, is final. A server that shares no TLS version with the client is now waited for, and the cause is shown.

**Tests.** `an_address_that_the_system_calls_invalid_is_waited_for`, `a_tls_front_in_trouble_is_waited_for`, and `client_gives_up_on_passing_fault.py`.
