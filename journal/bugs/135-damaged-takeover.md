# 135: a damaged `takeover` file silently undoes a failover

Status: fixed

Found by a model testing the operator's tools.

## How it showed

After one flipped bit in the sealed key, or with the file cut short, the member restarted as the spare of a dead primary. Neither its log nor `log verify` named the file.

## Cause

The file had no checksum, and every error in reading it counted as "no takeover".

## Fix

The file's one block holds the line twice, in different sectors, each with a checksum. A start takes a sound copy and writes both anew. If there is none, or the file can't be read,
the start logs an error with the path and the command to run, and leaves the file alone. `log verify` then fails.

The node still starts. A refusal would not bring the takeover back, and would cost its consumers their node too.

Files of earlier releases have no checksum, and get one at the first start. Until then a changed digit goes unseen. So does a file that was cut to nothing, since a full disk leaves the same.

## Tests

`a_file_outlasts_any_flipped_bit_and_a_cut_one_never_reads_as_another`, and new steps in `a_spare_that_took_over_restarts_as_the_member_until_it_has_given_way`. Both were seen to fail with the second copy ignored.
The tester's script passed once with a flipped bit and once with a cut file.

## Cost

None. By reading, 0.5.0 can still use the file, since it takes only the first three words.
