# 2003: damage to more than the last twelve commits passes for a torn tail

Status: fixed

Found by a model testing the log.

**How it showed.** After a clean stop, the last 128 KiB of the log read as zeros. The start erased 15 delivered blocks, and `log verify` found nothing.

**Cause.** The first faulty commit's witness had been reused. The twelve later ones each held a head that called it durable, but a start looked at such a head only to put its commit back.

**Fix.** The head in every sound witness counts, unless the file ends before its commit, which is a rollback. A witness that is too long to be a copy now has its commit's head. A start reads the ring twice, since no checksum tells a misread witness from an empty slot.

**Tests.** `no_stretch_of_zeros_passes_for_a_torn_tail`, `a_witness_that_is_misread_once_still_speaks_for_its_commit`, and `zeroed_end_passes_for_torn.py`.

**Cost.** A start reads up to 384 KiB more. If the last commit's head and the seal after it are both gone, the start now refuses the log, where it used to put that commit back. The format stays 4.

**Not chosen.** A later witness alone proves nothing, since commits overlap. Only the durable end in its head does.
