# 4801: `forward-to` loses a member's backlog on a slow link

Status: fixed

Found by a model testing the clients.

**How it showed.** A member with a link of 1 Gbit/s, as its `upload` said, was down for 20 s on a chain of 0.16 Gbit/s. Once it had caught up, the lone node behind it lacked 19 to 45 of 50 blocks.

**Cause.** The forwarder sent 400,000 fragments a second, which is 4 Gbit/s, whatever the upload. The relay never waits for `forward-to` alone, so it dropped what the link refused.
The newest slots come as repaired fragments, all at once, and the workers passed up to 4,096 of those on without any pace.

**Fix.** The backlog gets what duty, observers and new fragments leave of nine tenths of the upload, in steps of 5 ms. Repaired fragments join it while forwarding has filled the upload 25 ms ahead.

The node can't tell whether a receiver is behind that upload, or on a faster link of its own. So the backlog always gets a tenth of the upload. In the older half of the window it also goes a quarter faster than new fragments, since waiting would lose it too. Loopback addresses take no upload.

**Cost.** A spare on a faster link than the upload gets a backlog later than before. A repaired fragment that joins the backlog reaches members later too. The relay counts its `forward-to` addresses for each batch that it queues.
A link that new fragments fill by over 44% can't carry an old backlog within the window, and still loses a part. So does one that is slower than `upload` says.

**What failed.** With only the forwarder paced, the first case passed, but at 20 Mbit/s the lone node still lacked 1 to 4 of 8 blocks. That was the repaired fragments.
Commit acc65ab4 also counted each answer of repair before it was worked on. It was written for losses that came from the script, whose lone node had a loopback address. It gained nothing in 29 runs, and was taken out.
Keeping a set owed until the kernel takes it was not built. A switch drops without telling the sender, and a link that is kept full delays duty.

**Tests.** `a_backlog_takes_what_duty_and_new_fragments_leave_of_the_upload` and the two beside it, `repaired_fragments_wait_while_forward_to_fills_the_upload`, and `backlog_lost_on_forwarding.py`.
