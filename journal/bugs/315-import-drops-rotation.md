# 315: import drops rotation

Status: open

**Found by** a model testing upgrades and the operator's tools, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** `peers import --update` has the `--from-slot` of a planned key rotation.

**How it shows.** The rotation is deleted without a word.

## The tester's record

moving.md says to plan a rotation at "an epoch's first" slot; joining.md says to import at that same slot each epoch. While validators.json still has the old identity, the import removes the
NEW line and OLD's `none@`, exits 0 and says nothing (later changes get "kept a change"). The rotating node's `set-identity` is then refused, or peers that imported refuse its new key.
- Cause: commands/peers/mod.rs `with_stakes` keeps only changes with `from_slot > from_slot`; the "Imported at slots" comment could tell a planned change at that slot.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""import_drops_rotation.py KEELWAY [control=1]: a rotation is planned for an epoch's first slot, and that epoch's routine import runs. Exit 1 if the new key's line goes without a word. The control plans it one slot later."""
import json, subprocess, sys, tempfile
A, OLD, NEW = "8qbHbw2BbbTHBW1sbeqakYXVKRQM8Ne7pLK7m6CVfeR", "4vJ9JU1bJJE96FWSJKvHsmmFADCg4gpZQff4P3bkLKi", "CktRuQ2mttgRGkXJtyksdKHjUdc2C4TgDzyB98oEzy8"; at = 864000 + ("control=1" in sys.argv)
with tempfile.TemporaryDirectory() as d:
    open(d + "/p", "w").write(f"{A} 127.0.0.2:8002 700\n{OLD} 127.0.0.1:8002 500 none@{at}\n{NEW} 127.0.0.1:8002 500@{at}\n")
    json.dump({"validators": [{"identityPubkey": k, "activatedStake": s} for k, s in [(OLD, 500), (A, 700)]]}, open(d + "/v", "w"))
    r = subprocess.run([sys.argv[1], "peers", "import", d + "/v", "--update", d + "/p", "--from-slot", "864000"], capture_output=True, text=True); print(r.stdout, r.stderr)
sys.exit(int(r.returncode == 0 and NEW not in r.stdout + r.stderr))
```
