# 12105: followers end at the list's limit though their root moves

Status: fixed

Found by two models, which tested the clients and the node's limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A validator that read at 1.3 times the rate of 16 seats was refused after 115 s | New blocks overtook the backlog, and stayed on the list | Old blocks go first from half a list on |
| With over 27,235 Alpenglow blocks, no follower could reconnect | Such an entry takes up to 181 bytes, and a request could have 4 MiB | A `Follow` request may have 184 bytes for each entry |
| `keelway follow` exited at the limit half of the time | It cut its list only after the refusal | It cuts at seven eighths |
| TypeScript was refused with a short list | The node had run 32,768 blocks ahead, and grpc-js gives a status ahead of unread messages | In every client, that refusal is final only if the client's own list is too long |
| Python and TypeScript read only 100 to 400 blocks a second with a long list | `forget_below` went through the whole list | It takes out only the slots that it passes |

See [the design](../follower-list.md).

**Tests.** `a_faster_follower_gets_old_blocks_first_once_its_list_is_half_full`, `a_follower_of_either_role_can_resume_with_the_longest_list`, and `catches_up_from_further_back_than_its_list_holds` for each client.
