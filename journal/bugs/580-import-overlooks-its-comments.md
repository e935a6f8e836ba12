# 580: an import overlooks its own comments

Status: fixed

**Found by** a model running the import on lists as other programs save them, and by reading.

**How it showed.** The list had no-break spaces, or a damaged word in a comment, or came through a pipe. Its lines were read, but its imports were taken for planned changes, so importing again corrected nothing.

## Fix

The list is read once, for its lines and its comments. Any blanks may part a comment's words, and a word that can't be read is an error that names it.
The first version of this refused a list whose lines end in a bare carriage return, since it took the whole file for one comment.

## Tests

`an_imports_comments_are_read_or_refused_and_never_overlooked` failed before the fix.
