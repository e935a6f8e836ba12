# 8206: a spare whose primary died blames its own network

Status: open

Found by a model that ran a chain from the manual.

**How it shows.** The primary freezes while the other members are healthy. The spare's `status` says to check this machine's network. After the takeover, it lists its own address as a failing peer.

The cause has not been traced.
