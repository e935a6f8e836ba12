# 512: `log reset` and `doctor` take `log/` for a plain folder
Status: fixed

**Found by** a model testing 0.6.0.

**How it showed.** Where `log/` was a link to another disk, a reset moved the link, and the next start made its log on the small disk. Where it was a mount, the reset moved `slots/` and then failed. `doctor` measured the data folder's disk.

**Fix.** A `log/` or `slots/` that is a link, or that the kernel will not rename, stays in place. Its files go into `old-N/` within it, and `old-N/` of the data folder links there. That covers an overlay's lower layer too. On a full disk the files get a prefix instead.
`identity` goes first, so a node refuses a log that an interrupted reset has left in part. A second reset sets the rest aside under the next number.

`doctor` and `init` measure the disk of `log/`. They count only the log's own files as taken, and so not `log/old-N/`. The check of what the service can see follows the link too.

Making a new folder beside the link's target was the other way. The node's user often may not write there, and a mount has no such place.

**Tests.** `a_log_on_a_disk_of_its_own_stays_there_after_a_reset_even_if_that_is_full` and `doctor_measures_the_disk_that_the_log_is_on` run the real commands on real mounts. Both failed without the fix.
