# 416: `status` calls a restart safe, and the start can't bind a wider address

Status: open

**Found by** a model testing the newest fixes. It is what is left of [361](361-safe-where-a-start-fails.md).

**Trigger.** `metrics` goes from one IP address to `0.0.0.0` on the same port, which another program holds on another address.

**How it shows.** `keelway status` says `safe to restart`, and the next start fails to bind.

**Cause, from reading.** `check_vacancy` tries port 0 whenever the node's own old address clashes with the new one, so it never sees the other program.

**Proposed fix.** When the address gets wider, try the port on each of the machine's other addresses. No fix has been tried yet.

**Test.** CI runs `wider_address_called_safe.py` and expects it to fail.
