# 10304: a node with a backlog of many seats reads its answers too late

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md). No release had it.

**How it showed.** A restarted member replaced 7 to 10 partners a second, while their answers lay unread in its sockets.

**Cause.** A poll of the window is 84 kB and its answer 300 kB, which take a new connection on a long link over 2 s. Each proof went to all 30 partners, and each acknowledgement took a place in the queue of answers. Above all, a long step was followed by only 5 ms for reading.

**Fix.** Such a poll gets longer, which is [bug 10307](10307-a-silent-partner-keeps-its-place.md). Proofs go to four partners, and their acknowledgements are dropped, except a starter's. A step is followed by twice its time for reading. The journal has each one's gain, and [bug 10306](10306-a-site-catches-up-slowly.md) is what remains.

**Test.** `a_poll_of_a_window_of_many_seats_gets_longer_while_its_answer_moves` for the first part. The others were seen only on the machines.
