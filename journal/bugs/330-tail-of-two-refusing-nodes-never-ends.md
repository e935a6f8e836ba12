# 330: a client of two nodes never ends if both refuse it after their first batch

Status: fixed

**Found by** a model reading the client. Another showed it on real nodes.

**How it showed.** Two logs were damaged at the same slots. `tail` of one node exited with the error. `tail` of both went from one to the other for ever, and printed 1,300 lines of complaints in 15 s.

**Cause.** The client gives up once every node in a row has refused it. Any batch ended the row, and a node sends an empty one before it reads as far as the damage.

**Fix.** Only a batch with events ends the row.

**Test.** `the_client_gives_up_when_each_node_refuses_only_after_its_first_batch`, which failed before the fix. On real nodes `tail` now exits with the error.

**Cost.** None.
