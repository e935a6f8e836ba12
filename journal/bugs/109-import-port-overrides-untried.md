# 109: `peers import --port` replaces a port set by hand

Status: open

Found by a model that followed up leads from reading the code.

**Trigger.** `peers import --update --port` on a list with a port set by hand.

**How it showed.** That port is replaced with no word.

**Cause, by reading.** `--port` is applied to every member (keelway/src/commands/peers/mod.rs).

**Proposed fix.** Apply it only to members that are new or have moved. Nobody has tried it yet.

**Test.** `import_port_overrides.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
