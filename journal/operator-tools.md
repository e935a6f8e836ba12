# Status, doctor and the package

## Telling a closed firewall from an idle chain

Both are silence at the socket, so counters alone can't do it. `status` uses two other sources.

- Peers. If repair brings fragments while the socket brings none, the way in is closed. If connected peers
  have nothing either, the chain is idle. Three real nodes in a network namespace showed `cut_off`,
  `idle_chain`, `receiving` and, behind a rule that let the short test packet through, `closed_firewall`.
- One datagram to the node's own port. With an nftables drop rule in a network namespace this gave
  `closed_firewall`, and without the rule `no_senders`.

A probe of the advertised address was ruled out, untried: a NAT without hairpinning would look like a closed
firewall. So a node without peers, behind a firewall that lets loopback through, can't know. It says so and
gives a test to run on a sender.

Refused packets are unauthenticated. If they alone decided, anyone could make `status` advise a change of
chain version. They count only while the socket brings nothing authentic.

A clock that is 30 s fast refuses nothing, since the window reaches back 60 s. It shows as blocks that
complete 75 slots late, so that is checked too.

## The unit, under a real systemd

`systemd-analyze security` rates it 1.5. That says nothing about whether the node runs under it, so the
package was installed in a Debian 12 virtual machine: the guide's commands, three Agave blocks over UDP,
reload, SIGKILL and automatic restart, reinstall, `log verify`, `log reset` and purge.

The node ran under the system call filter at the first try. But the API socket had mode 0600, so a validator
under any other user was locked out, which no test as a single user could show. It is now 0660 under the
unit's umask of 007. In the second run a member of the group read all three blocks, and another user was
refused. CI has no systemd: it unpacks the package, and stands in for the readiness socket.

The package is built with `dpkg-deb` from a short script, because cargo-deb would be one more tool to compile.
Its sysctl file is numbered 10, so that it can't lower an `rmem_max` that the operator has raised.

## Text inputs as people save them

Schedules, proofs, configs, peer lists and key files were rewritten in 103 ways (BOM, CRLF, quoted numbers,
trailing commas and so on). None was misread and none crashed. One refusal names the wrong cause: a peer list
that starts with a comment and has bare CR line ends "has 0 peers".
