# 8207: catching up shows as a leader's trouble, and large sizes are printed in KiB

Status: fixed

Found by a model that ran a chain from the manual.

- A node that started late counted the blocks of its own catching up as their leaders' repairs. The rows `leader` now cover only the slots since the start. A cut or a pause still shows there, for all leaders alike.
- `init --log-limit 260TB` wrote `253906250000KiB`, since sizes are printed exactly and only in binary units. Decimal ones are now used where they fit.
- `status --json` takes a second. That stays: its findings compare two answers. A program that wants only the figures can call `Status`, or read the metrics.
