"""Fails a script that hangs, or whose node or background work has crashed, and says where."""

import asyncio
import faulthandler
import os
import signal
import sys
import threading
import traceback
from pathlib import Path

SHOWN_LOG_LINES = 12
# A node also exits with an error when it refuses a start, which many scripts expect.
CRASH_CODES = {-signal.SIGABRT, -signal.SIGBUS, -signal.SIGILL, -signal.SIGSEGV, 101}

failed_tasks, failed_threads = [], []


def watch(give_up):
    """Calls `give_up` with the reason once the script has used the time that run.py gave it."""

    def on_alarm(*_):
        faulthandler.dump_traceback()
        give_up("the script has not ended in time")

    def on_thread_error(error):
        threading.__excepthook__(error)
        failed_threads.append(error.exc_value)

    signal.signal(signal.SIGALRM, on_alarm)
    signal.alarm(int(os.environ.get("KW_SECONDS", 0)))
    threading.excepthook = on_thread_error


def watched_task(loop, coroutine, **options):
    def note(task):
        # `exception` would count as having looked at the error.
        if task._log_traceback:
            failed_tasks.append(task)

    task = asyncio.Task(coroutine, loop=loop, **options)
    task.add_done_callback(note)
    return task


def unseen_failures(exit_codes):
    """The crashes among these exit codes of nodes, and the errors that no code has looked at."""
    errors = failed_threads + [it.exception() for it in failed_tasks if it._log_traceback]
    for error in errors:
        traceback.print_exception(error)
    crashes = [f"a node has crashed ({code})" for code in exit_codes if code in CRASH_CODES]
    return crashes + [f"background work has failed: {error!r}" for error in errors]


def show_logs(paths):
    for path in map(Path, paths):
        if path.is_file():
            lines = path.read_text(errors="replace").splitlines()[-SHOWN_LOG_LINES:]
            print(f"--- {path.parent.name}/{path.name}", *(it[:240] for it in lines), sep="\n")
    sys.stdout.flush()
