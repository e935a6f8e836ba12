# 4110: a cut-off first upstream keeps an observer on the old slot length

Status: fixed

Found by a model testing the clients and observers.

**How it showed.** `cut_off_upstream_keeps_length.py`. The chain went to slots of 200 ms, which only the second upstream had heard of. The observer stayed at 400 ms, so its window was halved.

**Cause.** A later upstream could add a change only while the calls to all earlier ones failed. One that is cut off still answers.

**Fix.** An upstream that says that it is cut off or unready counts as gone for this. Meanwhile it does not undo what a later one has added, or its next answer would.

**Tests.** The script.

**Cost.** A wrong later upstream can add a change while the first is unready, as it could while that one was down. The first takes it back once it is ready.
