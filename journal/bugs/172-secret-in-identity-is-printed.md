# 172: a keypair that is pasted into `identity` is printed whole

Status: open

**Found by** a model testing the fix of [the commands' slips](099-command-slips.md).

**How it showed.** The config had the keypair itself, in base58, hex or base64, where its file's path belongs. `run` and `doctor` printed it in "keypair file ...: No such file or directory".

**Cause, by reading.** That error names the path, and does not pass through `without_secrets`.

**Proposed fix.** Pass it through. Nobody has tried it yet.

**Test.** None yet.
