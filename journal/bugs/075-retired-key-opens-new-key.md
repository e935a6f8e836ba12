# 75: after a key rotation, the retired key and a copy of the folder give the new key

Status: fixed

Found by a model testing the operator's tools.

## How it showed

After all steps of a rotation and a restart, a node was started on a copy of the folder with the old key alone. It ran as the new identity.

## Cause

The new key was sealed under the key that the node had started with, and only a demotion removed it.

## Fix

The seal follows the config. Once that names the key that was taken over, the sealed copy goes, and if it names a third key, the copy is sealed under that.
A start checks this. The manual's steps have no restart and no reload, so a node that holds a sealed key also reads its config every second.

Between the command and the edit, the folder must give the new key to a start under the old one, or a crash would undo a confirmed change. The manual says so.

## Test

`after_a_rotation_the_retired_key_and_the_folder_do_not_give_the_new_key`, with and without a restart. It was seen to fail without the fix.

On real processes, `retired_key_opens_new_key` passed three times in a row.

## Cost

Two small reads a second, on a node that has taken over and whose config has not been edited.
