"""A copy of a view, which ages on this machine's clocks."""

import asyncio
import math
import sys
import time
from dataclasses import dataclass
from typing import Literal, Mapping

DRIFT_FACTOR = 1.002


def read_elapsed_s() -> float:
    """Reads the system's monotonic clock that also runs during sleep, as time.monotonic does on Windows."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()


class Clock:
    """Never goes back, and includes the time that the machine slept."""

    def __init__(self) -> None:
        self._monotonic_s = read_elapsed_s()
        self._wall_s = time.time()
        self._skipped_s = 0.0

    def read_ms(self) -> float:
        monotonic_s, wall_s = read_elapsed_s(), time.time()
        # A suspended virtual machine stops every monotonic clock, so the wall clock counts too.
        excess_s = wall_s - self._wall_s - (monotonic_s - self._monotonic_s)
        # A smaller excess comes from reading the two clocks at different moments.
        if excess_s > 0.002:
            self._skipped_s += excess_s
        self._monotonic_s, self._wall_s = monotonic_s, wall_s
        return (monotonic_s + self._skipped_s) * 1000


@dataclass(frozen=True)
class View:
    """One read. version and value are None until a row arrives, and while the view does not exist."""

    view: str
    version: int | None
    status: Literal["fresh", "degraded", "stale"]
    reason: str | None
    age_ms: int | None
    estimated_age_ms: int | None
    value: Mapping[str, int | None] | None


@dataclass
class Proof:
    """The proof of one group of copies. A renewal changes it in place."""

    time_ms: float | None = None
    reason: str = "owner_unreachable"
    estimated_unix_ms: int | None = None


@dataclass(frozen=True)
class Row:
    version: int
    degraded: bool
    value: Mapping[str, int | None]
    topology_changing: bool = False


class Subscription:
    """A link to one view. Use it on the client's event loop."""

    def __init__(self, link_id: int, view: str, clock: Clock) -> None:
        self.link_id = link_id
        self.view = view
        self.row: Row | None = None
        self.proof = Proof()
        self.refusal: str | None = None
        self.stale_after_ms = 1000
        self._clock = clock
        self._changed = asyncio.Event()

    def read(self) -> View:
        """Returns the copy with its status and age at this moment."""
        row, proof = self.row, self.proof if self.row else Proof()
        age_ms = None if proof.time_ms is None else math.ceil((self._clock.read_ms() - proof.time_ms) * DRIFT_FACTOR)
        expired = age_ms is None or age_ms > self.stale_after_ms
        changing = row is not None and row.topology_changing
        row_reason = "topology_changing" if changing else None
        estimate_ms = proof.estimated_unix_ms
        return View(
            view=self.view,
            version=row.version if row else None,
            status="stale" if expired or changing else "degraded" if row and row.degraded else "fresh",
            reason=(self.refusal or row_reason or proof.reason) if expired else row_reason,
            age_ms=age_ms,
            estimated_age_ms=max(0, int(time.time() * 1000) - estimate_ms) if estimate_ms else None,
            value=row.value if row else None,
        )

    async def wait_for_change(self, previous: View | None = None) -> View:
        """Returns the first read whose version, status or reason differs from previous."""
        previous = previous or self.read()
        while True:
            self._changed.clear()
            view = self.read()
            if (view.version, view.status, view.reason) != (previous.version, previous.status, previous.reason):
                return view
            try:
                async with asyncio.timeout(0.05):
                    await self._changed.wait()
            except TimeoutError:
                pass

    def set_row(self, row: Row | None, refusal: str | None = None) -> None:
        self.row, self.refusal = row, refusal
        self._changed.set()
