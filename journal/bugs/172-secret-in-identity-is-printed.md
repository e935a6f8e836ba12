# 172: a keypair that is pasted into `identity` is printed whole

Status: fixed

**Found by** a model testing the fix of [the commands' slips](099-command-slips.md).

**How it showed.** The config had the keypair itself, in base58, hex or base64, where its file's path belongs. `run` and `doctor` printed it in "keypair file ...: No such file or directory".

**Cause.** That error names the path, and does not pass through `without_secrets`.

**Not taken.** Passing the whole path through `without_secrets`. That hides a long path of a file that exists, and shows a bare seed, which is as short as a public key.

**Fix.** A keypair file's error shows the part of the path that exists. It hides the rest if that has 43 characters or more and no dot. That covers `set-identity` too.
The same slip was in two more places: the parser of flags quoted a keypair that was given as `--primary`, and `init` made a file with the key as its name.

**Test.** `no_command_prints_a_key_that_is_pasted_in_place_of_its_path`.

**Cost.** A missing file with a long name and no extension is shown as `...`.
