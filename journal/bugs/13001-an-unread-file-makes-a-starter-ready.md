# 13001: one failed read of `records` or `addresses` makes a starter ready

Status: fixed

A model injecting disk errors found it.

**How it showed.** One read failed at a start, while the holder of the newest blocks was cut off. The node was ready without them, as a cluster of one or on a replaced primary's word, and named no file.

**Cause.** A file that could not be read passed for an empty one.

**Fix.** The start fails, and names the file. Only a file that does not exist is empty. So a file that is damaged for good must be deleted by hand.

**Test.** `unread_file_makes_ready.py`.
