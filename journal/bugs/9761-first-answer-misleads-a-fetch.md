# 9761: a peer's first answer can fail a fetch under Solana's rules

Status: fixed

Found by a model that read the code. No release had it.

**Trigger.** A leader signs two versions. A peer answers a fetch with the other version's last set, and then with nothing. The fetch asks everybody for that version's earlier sets, and says that nobody has the block. It hit fetches by last root too, since a fetch can't tell which kind of id it has.

**Cause.** A draft gave up a guess only once it had a whole block that disproved it. It then barred that set for good, though an honest holder's set may only have been joined to a liar's.

**Fix.** A fetch that fails on a guess begins again, and then takes the whole block from one peer at a time. Each peer gets one such try. A peer whose sets were of no use counts as unreachable in a denial.

**Cost.** Each liar can waste one download, at the slowest rate that the transfer allows.

**Test.** `a_peer_that_answers_first_with_another_versions_last_set_fails_no_fetch`.
