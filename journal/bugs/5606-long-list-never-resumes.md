# 5606: a remote follower with a slow upload can never resume

Status: fixed

Found by a model testing the clients.

**How it showed.** `keelway follow --api` had printed 20,000 blocks, and had an upload of 1 Mbit/s. After its node restarted, each call was refused, since the request took 14 s to send.

**Cause.** Each request had 10 s, whatever its size and progress.

**Fix.** A request is refused once it has fallen 10 s behind 32 kbit/s. It can't save up time, so one that stops still ends after 10 s.

**Cost.** A client that is let in can hold a request's memory for as long as that takes at 32 kbit/s: 18 minutes for 4 MiB. Before, it had to call again every 10 s for that.

**Tests.** `long_list_never_resumes.py`.
