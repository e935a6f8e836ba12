# 8203: a proxy's 403 or 502 is reported as a huge message

Status: fixed

Found by a model that put a proxy in front of the API.

**How it showed.** `follow` said "a message has 1752460652 bytes", and kept trying. Those four bytes are `html`.

**Cause.** The client read every answer's body as gRPC, whatever its HTTP status and content type.

**Fix.** Every call of the Rust client checks the answer's head first, and names the HTTP status. 401, 403 and 404 end the call. Any other is waited out.

**Test.** `a_proxys_page_is_reported_by_its_status`.
