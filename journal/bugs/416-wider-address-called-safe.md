# 416: `status` calls a restart safe, and the start can't bind a wider address

Status: fixed

**Found by** a model testing the newest fixes. It is what is left of [361](361-safe-where-a-start-fails.md).

**Trigger.** `metrics` goes from one IP address to `0.0.0.0` on the same port, which another program holds on another address.

**How it shows.** `keelway status` says `safe to restart`, and the next start fails to bind.

**Cause.** `check_vacancy` tried port 0 whenever the node's own old address clashed with the new one, so it never saw the other program.

**Fix.** When an address gets wider, the check looks for the port in the kernel's tables of sockets. That covers `listen`, `peer-listen` and `metrics`, and a change to `[::]`.
The proposed fix was to try the port on each of the machine's other addresses. But no interface lists 127.0.0.2, on which a program can listen, and the packaged service may not open the netlink socket that lists the rest.

**Test.** `a_wider_address_is_not_vacant_while_another_program_has_its_port_on_any_address` failed without the fix.

**Script.** `wider_address_called_safe.py` passes.
