# 109: `peers import --update --port` replaces a port that was set by hand

Status: fixed

**Found by** a model following up leads from reading.

**How it showed.** The manual advises repeating `--port` for new members, and promises that listed ports stay. They did not.

## Cause

The flag came before the listed port.

## Fix

It applies only to members whose address the list lacks.

## Tests

`an_update_keeps_a_listed_port_and_gives_only_new_members_another` failed before the fix. It replaces a test that asserted the old order.

Scripts that pass on real processes: `import_port_overrides`.

## Cost

To move every member to another port, edit the list.
