# 10305: a starter that becomes ready counts by its first answer

Status: open

Found by a model running [102 machines](../a-machine-for-each-member.md).

**How it showed.** A member that started 15 s after the rest of its site was ready 10 s later. It had fetched next to nothing, and lacked 6,800 blocks of its window.

**Cause.** A starter that offers a block which it has led is matched once the node has that block, and is not marked as a starter. If it then becomes ready and lists its blocks, `seeks_silent` takes it for a ready peer whose holdings the node has. A scripted test shows this. That the real member went the same way is likely, but its log can't prove it.
Any "catching up" from that peer in between marks it. The build of that run dropped all answers to proofs, such ones too, for [bug 10304](10304-a-backlog-leaves-no-time-to-read.md). That may have made this likelier beside hostile seats. A starter's answers now count again, which was not run on the machines.

**Why it is open.** A peer should owe what it holds at its first whole poll after it has shown itself ready. Calling it anew is not enough, since a peer that was always ready looks the same, and could be called for ever.

**What to try.** Let a starter's offer say that it is one, which needs a new peer protocol.

**Test.** `a_starter_that_becomes_ready_does_not_count_by_its_first_answer` is expected to fail.
