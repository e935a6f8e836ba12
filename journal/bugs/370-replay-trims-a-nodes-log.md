# 370: `replay` on a node's folder deletes all of its log beyond 16 GiB

Status: fixed

**Found by** a model testing the operator's tools, on real processes of b532365.

**How it showed.** The manual offers a replay on a node's folder. A replay of one block there exited 0 without a warning, and the node had lost 35 of its 89 blocks: 26 GiB were cut to 16.

**Cause.** `--log-limit` had the same default for any folder, and a log does not store its limit.

**Fix.** Without the flag, a log that is already over the default is refused. A replay's own folder never is, so a series of replays goes on as before.

**Not chosen.** A default of the log's present size would still trim as much as the replay adds. One of its size and 16 GiB more would let a series of replays grow without bound.

**What is left.** A node's log of just under 16 GiB is trimmed as the replay adds to it. The manual says to give the node's limit.

**Test.** `a_log_over_the_default_limit_is_refused_and_not_cut_down` fails without the fix. The finder's script passes on real processes.

**Cost.** A script that replayed onto such a log must give the flag.
