# 8102: an observer that catches up delays its member's duty

Status: fixed

**Trigger.** A member's duty and observers take most of its upload, and one observer catches up. A model that tested a cluster under load found it.

**How it showed.** The member sent more than its link carried, so its blocks reached the others 46 to 94 ms late.

**Cause.** The observers' feed and the repair server each spent what duty left of the upload.

**Fix.** All sends share [one budget](../one-upload-budget.md).

**Test.** `observers_delay_duty.py`, and `observers_and_transfers_share_what_duty_leaves_and_hold_it_up_for_under_5_ms`.
