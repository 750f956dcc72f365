"""Gives child processes a wrong wall clock. Needs Debian's package `faketime`. Monotonic clocks stay correct."""
import contextlib
import glob
import os
from unittest import mock


@contextlib.contextmanager
def offset_wall_clock(offset_s):
    """Processes that start inside the block have a wall clock that is `offset_s` ahead."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise RuntimeError("libfaketimeMT.so.1 is missing; install the package faketime")
    with mock.patch.dict(os.environ, LD_PRELOAD=libraries[0], FAKETIME=f"{offset_s:+d}",
                         FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0"):
        yield
