# 12107: one key under two file names has two notes, and equivocates

Status: fixed

Found by a model that tried faults from public reports.

**How it showed.** `identity.json` was a link to `staked.json`. A slot was led by one name, the node was wiped, and the other name signed that slot again. A key from `/dev/stdin` kept its note in `/dev`.

**Cause.** `.signed` was added to the path as it was typed. Rust also kept a relative path, so a change of directory began an empty note.

**Fix.** When a key is opened, all three clients find its names: the given one, each link on the way, and whatever in those folders is the same file. A slot must be allowed by the note beside the given name, beside the file itself and beside each hard link, and by any note that another name already has.
They refuse a pipe, and a file whose hard links can't all be found, unless the caller names a folder.

| Other option | Why not |
| --- | --- |
| Keep only the note beside the file itself | Older notes would not count. And a link on a disk often points at a key in memory, whose note a reboot would lose |
| Name the note by the public key, in a fixed place | It would not move with the key, and no place suits every user and container |
| Keep the note's path in an extended attribute | Node has no call for those |

**Cost.** A key behind a link syncs two notes for each slot, and the folder of the file itself must be writable.

**Not covered.** A copy of the file, or a bind mount of it alone, is another key file. An older note beside a link in another folder counts only when that link is the given name or on its way.

**Test.** `heeds_the_notes_of_every_name_of_its_key`, for each client.
