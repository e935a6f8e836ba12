# 10210: a bad signature in `Produce` keeps good sets before it from going out

Status: fixed

**Found by** a model that [checked a record of calls](../record-check-at-peak.md) against the guarantees.

**How it showed.** A host sent 100 signatures in one message, and one was wrong or 63 bytes long. The answer was `invalid`, which says that the sets signed before have gone out. In 17 of 20 such calls some had not, up to 18. No second root was ever offered, and the same call again finished the block.

**Cause.** Signed sets are submitted in runs of nine, and a refused run was dropped whole. Three runs are under way at a time, and the first to fail cancelled the other two, also if they were earlier.

**Fix.** Runs end in order, and a run with a bad signature is submitted again up to that one. To check each signature before its run would have put 1,298 checks a block on the one serial stage.

Well signed sets after the bad one may go out too. They belong to the only version that the node offers, so that does no harm, and the manual now says so.

**Test.** `the_sets_before_a_bad_signature_go_out_and_the_same_call_finishes_the_block`.
