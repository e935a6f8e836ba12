# 8202: an RPC's self-signed certificate is refused, and missing roots are not named

Status: fixed

Found by a model testing 0.7.0.

**Cause.** The RPC's client had a verifier of its own.

**Fix.** It shares that of the API's client, in the crate `trust`. The package depends on `ca-certificates`.

**Test.** `https_takes_only_a_certificate_that_the_system_trusts`.
