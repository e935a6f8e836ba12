# 10300: the proofs of hostile seats use up a peer's rate

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md). No release had it.

**How it showed.** Beside a seat that signs two versions in every round, peers answered 2 to 8 s late, and restarted members fetched only 340 blocks a second.

**Cause.** A proof cost its sender 22 ms of its rate, and there were 30 to 40 a second. Transfers get only what is left.

**Fix.** The fixed part of that price is divided by the seats. With six members on one machine, catching up went from 27 to 8.5 s, in one run each.

**Test.** `the_proofs_of_hostile_seats_hold_up_no_transfer`.
