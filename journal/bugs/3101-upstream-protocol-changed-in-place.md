# 3101: observers and upstreams of 0.7.0 can't talk to those of 6c29d806

Status: fixed

Found by a model fixing bug 2007, whose script asks for a place in the released bytes.

**How it showed.** The node hung up on the first question. No release had the fault.

**Cause.** Following an upstream added a field to `Follow` and one to `Welcome`, and the choice of upstreams added two to `Quality`, all under the same name `keelway/1/upstream`. Borsh takes no field more and none fewer.

**Fix.** Both have their released bytes again. The trail is a question of its own, which an observer asks only if the handshake agreed on `keelway/2/upstream`. Only then does a welcome end with the two new figures.

**Test.** `a_place_is_asked_for_and_given_in_the_bytes_of_version_2`. On real processes, observers and upstreams of both versions were run against each other. That run found `Quality`: the test's first bytes had been counted from the new struct.

**Cost.** One more round trip each second on each connection.
