# 222: a `takeover` file that was cut to 0 bytes passed for one without a takeover

Status: fixed

**Found by** a model reading the fixes of the takeover's file.

**How it showed.** The node started without its takeover and said nothing, and `log verify` passed.

**Cause.** A full disk lets the file be made but not written, so an empty one counted as sound.

**Fix.** The node removes a file that it could make but not write, and an empty one counts as damaged.

**Test.** `a_spare_that_took_over_restarts_as_the_member_until_it_has_given_way` also cuts the file to nothing.

**Cost.** An empty file that 0.5.0 left on a full disk is named too. The node starts, and the message says to delete the file.
