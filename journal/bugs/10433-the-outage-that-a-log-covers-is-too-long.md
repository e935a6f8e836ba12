# 10433: `doctor` and `init` overstate the outage that a log covers

Status: fixed

**Cause.** The estimate counted only the blocks' own bytes, but the log takes 4 to 9% more.

**Fix.** It allows 1.1 bytes for each byte of a block, as the manual's table does. For 16 GiB it now says 77 s, not 85 s.

**Test.** `init_sizes_the_log_to_the_disk_and_doctor_says_what_outage_it_covers`.
