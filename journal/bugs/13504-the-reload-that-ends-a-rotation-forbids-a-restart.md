# 13504: the reload that ends a rotation makes `wait-restart` refuse

Status: fixed

Found by a model testing the fix of bug 13202, which caused it. No release had it.

**How it showed.** After the first schedule with another leader was reloaded, `wait-restart` said that a restart would lose leaders that no file had ever had.

**Cause.** The reload compared the new files with the schedule from before it, which still had the whole rotation.

**Fix.** It compares them with the schedule that it leaves in force. It costs nothing.

**Test.** `first_schedule_forbids_restart.py`.
