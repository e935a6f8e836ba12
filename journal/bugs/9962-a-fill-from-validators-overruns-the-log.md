# 9962: a fill from validators takes more than half of the log

Status: fixed

Found by a model that tested `--solana-gossip` against Agave 4.4.0 on loopback.

**How it showed.** A node with a log of 4 MiB was down for 75 s on a quiet chain. The log held about 130 blocks, and the fill fetched about 300. That trimmed the blocks from before the outage, and then most of the fill's own.

**Cause.** The fill counted each set as its bytes and 600 more. But validators give sets one by one, so nearly each gets its own commit, which is padded to 4 KiB. The chain's sets had about 340 bytes.

**Fix.** While old sets come, the fill counts all that the log grows by. That includes the live blocks of those moments, so it stops somewhat short of half.

**Not chosen.** To count all growth since the fill began. Live blocks would then spend the budget while no validator answers.

**Test.** `a_fill_pays_for_the_padding_of_its_commits`.
