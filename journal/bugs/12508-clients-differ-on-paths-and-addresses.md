# 12508: TLS to an address on Node 26, a relative folder, and a missing default

Status: fixed

Found by two models, which tried faults from public reports and followed the manual.

| How it showed | Cause | Fix |
| --- | --- | --- |
| On Node 26, TypeScript could not call `https://IP:PORT` | grpc-js sends the address as TLS's server name, which newer Nodes refuse | It sends `node.invalid`, and checks the certificate against the address |
| After a change of directory, a client never found its node again | The socket's path stayed relative | All three resolve it at once. Python and TypeScript go through a descriptor of the directory if the result is too long for a socket |
| `Blocks(client)` was a `TypeError` | `from_slot` had no default | It defaults to the present |

**Tests.** `keeps_its_paths_when_it_changes_its_folder` for each client. `works_over_tls_and_only_with_the_right_token` shows the first only with a newer Node on the path, which CI does not have.
