# 3804: a batch of over 4 MiB ends its slot's entries, and the client is not told

Status: fixed

Found by a model that compared the manual with the contract.

**How it shows.** `entries_huge_batch_ends_slot.py`. A block had a batch of 4.5 MB and a small one. A client of `SubscribeEntries` got neither, and no error. With 3 MB it got both. `Subscribe` gave the block.

**Cause.** A stock gRPC client takes no message over 4 MiB. The message has only a slot and the entries, so it can't say that some are left out.

**Fix.** The node never sent an empty batch, so a message with empty `entries` now stands for one that is left out. The slot's later batches follow. The same goes for a batch whose start the log has trimmed, which ended its slot in silence too.
An unchanged client fails to decode that message. It has to survive that anyway, since any leader can sign a batch that does not decode.

| Not built | Harm |
| --- | --- |
| Send it, or end the stream with an error | One leader then ends every client's stream at will. There is no resuming, so they lose other leaders' batches. |
| Split it | A batch begins with its number of entries, so the node would have to parse transactions. A liar's batch need not parse, and one entry can be too large. |
| Send a valid batch of no entries | The leader did not sign those bytes, and an unchanged client would notice nothing. |
| Let a client name a larger limit in a header | That helps only clients that are changed. |

**Tests.** `leaders_whose_batches_are_too_large_or_never_end_lose_only_those` replaces a test that asserted the silence. `a_batch_that_is_left_out_is_an_empty_message_in_a_piece_of_its_own` covers the encoding. The script now asks for exactly the empty message and the small batch.

**Cost.** A client that ignores what it can't decode gets a slot with a hole, where it used to get the slot's beginning.
