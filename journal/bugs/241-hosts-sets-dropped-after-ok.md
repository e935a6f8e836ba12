# 241: the host's sets are dropped after `SubmitFragments` said Ok

Status: fixed

Found by comparing the manual's pages: one said that submitted fragments are not dropped for other traffic, and another that they are once they fill half of the memory. It was not shown on a real node.

**Cause.** Once the host's incomplete sets held half of the pool, they were the first to go whenever anyone's packets made memory short.

**Fix.** In that state the host's new sets are refused, which it hears as `partly_taken`. Its sets are dropped only if they alone pass the limit. Reports and sets that wait for recovery leave them their room.

**Test.** `a_host_that_fills_the_memory_is_refused_new_sets_and_loses_none_that_were_taken`, which fails with its planted fault.

The first form of this fix let the host keep 7/8 of the pool, which was [bug 195](195-hosts-sets-starve-other-blocks.md).
