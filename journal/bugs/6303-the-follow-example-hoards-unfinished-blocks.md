# 6303: follow.py keeps the bytes of blocks that are never finished

Status: fixed

The model that fixed [bug 6302](6302-a-liar-ends-the-follow-example.md) found it, by looking for the same mistake.

**How it showed.** A leader sent 122 MB in 120 blocks, and finished none. follow.py grew by about 140 MB.

**Cause.** It kept a begun version's ranges until its root passed them, which takes over an hour.

**Fix.** It hashes each range as it comes, and keeps only the last one's end and root. It then grew by 12 to 17 MB.

**Cost.** The example no longer has a block's bytes in one piece.

**What failed.** Our first script sent 41 MB. Its control failed too, since the program grew by 23 MB even when every block was finished.

**Test.** `follow_example_hoards_unfinished.py`.
