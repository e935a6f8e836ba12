# 13204: the manual's upgrade command can't upgrade 0.7.0

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** The step runs `keelway wait-restart` before it installs the package. Release 0.7.0 has no such command, so nothing was installed.

**Fix.** The page tells users of 0.7.0 to read the row `turn` of `status`. No test covers it, since it is a sentence of the manual.
