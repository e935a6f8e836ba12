# 9615: a block that is too large goes out before it is refused

Status: fixed

Found by a model that gave the TypeScript client bad input.

**How it showed.** `produce` with 64 MB was still running after 8 s.

**Cause.** The Python and TypeScript clients left the check to the node, which refuses only at the last set.

**Fix.** They refuse a whole block that is too large at once, as the Rust client does.

**Test.** `sends_nothing_of_a_block_that_is_too_large` in `clients/check`.
