# 3804: a batch of over 4 MiB ends its slot's entries, and the client is not told

Status: open

Found by a model that compared the manual with the contract.

**How it shows.** `entries_huge_batch_ends_slot.py`. A block had a batch of 4.5 MB and a small one. A client of `SubscribeEntries` got neither, and no error. With 3 MB it got both. `Subscribe` gave the block.

**Cause.** A stock gRPC client takes no message over 4 MiB. The message has only a slot and the entries, so it can't say that some are left out.

None of these was built, since each harms the clients that must work unchanged:

| Option | Harm |
| --- | --- |
| Send it, or end the stream with an error | One leader then ends every client's stream at will. There is no resuming, so they lose other leaders' batches. |
| Split it | A batch begins with its number of entries, so the node would have to parse transactions. A liar's batch need not parse, and one entry can be too large. |
| Leave out only that batch | The later entries would come with a hole before them that nothing marks. Now a client has a true beginning of the slot. |

**A fix to try.** Let a client name a larger limit in a header. That helps only clients that are changed.
