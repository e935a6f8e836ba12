# Trying the manual as a new operator

The question was whether someone can run a cluster from the docs alone. A model that had not read the code followed them on real processes on
loopback, with the stand-in leader's 100 kB blocks, on a busy machine. It read the code only afterwards. No Solana cluster was at hand: the input files
were written in the shapes of Solana's `CliValidators`, `CliGossipNode`, `CliLeaderSchedule` and `RpcContactInfo`, and of the RPC's other replies.

## What was tried

| Task | Result |
| --- | --- |
| Quick start, with the Python reader | Worked. The Rust reader was not built |
| A peer list from the command line's files and from the RPC's | The same list and fingerprint, with a delinquent member, two vote accounts, a node without an address and stakes above 2^53 |
| An epoch with new stakes, and a `getLeaderSchedule` reply | Worked. A node that reloaded late named the three others within 8 s |
| A move to another IP address, with an empty disk | Followed by the first look, 4 s later |
| Failing over and back, with the primary alive and killed; then a new key | The consumers of the primary and the spare got every block that an undisturbed node's did |
| A node and its consumer off for 601 s, across an epoch, with the default window and a 512 MiB log | The last missed block was logged 2.2 s after the start. The consumer had the same 1,531 blocks as another node's, each once, with equal hashes and no gap. A slot that was open at the stop was abandoned 60 s after the start |
| Leading a slot with the example | Another node's `history` gave the same bytes |
| `reload` with eight bad files | Each message named the file and the cause |
| 190 variants of the import, schedule, config and list files | None was misread in silence, and each refusal named a cause. The copies of the RPC schedule lost the `@` in their name, so they only tested that refusal |

## What tripped

| Trouble | Change |
| --- | --- |
| With a typo in the config, `reload --config` exited 2 and never reached the node. So no status, metric or alert showed the refusal, and `status --config` failed too. That is also the path of `systemctl reload` | Commands take the socket from the lines that can be read |
| The documented `peers import --update` moved every member to port 8002 if the first import had `--port` | A listed port is kept |
| A reload that was refused through the API left no log line, while one by SIGHUP did | The node logs it |
| The leading example, run without its optional parent, signed a `parent_root` conflict against its own leader | It refuses once the node has completed a block |
| After failing back as documented, the spare still had the member's key, and took over by itself when the primary was killed | That is by design. The page now says so, and gives the spare its own key back |
| The import printed another fingerprint than `status`, until the epoch turned | Both the message and the page say from which slot it holds |
| `doctor` and `status` said to send SIGHUP, which reports no failure | They name `keelway reload` |
| "3 of 4 connected" counts only partners, so a healthy large cluster shows 4 of 2,499 | Said in the manual |
| Nothing said what `chain-version` and `genesis-unix-ms` are on Solana, or that port 8002 lies in Agave's default range | Said in docs/solana.md |

For the bad config, one could also have made `systemctl reload` use `--data-dir`. That was only reasoned about: it mends one caller, and breaks when the folder moves.

## How the pages changed

Most pages opened with a mechanism. They now open with the reader's task, and the mechanism follows. The division of memory moved from the settings to the architecture page, since an operator can only pick the total. The single runs that
checked the model moved to [network-model.md](network-model.md).
