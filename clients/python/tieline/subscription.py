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
    degraded_reason: str | None = None
    feed_age_ms: int | None = None


@dataclass
class Proof:
    """The proof of one group of copies. A renewal changes it in place."""

    time_ms: float | None = None
    reason: str = "owner_unreachable"
    estimated_unix_ms: int | None = None
    has_feeds: bool = False
    feed_time_ms: float | None = None


@dataclass(frozen=True)
class Row:
    version: int
    degraded: bool
    value: Mapping[str, int | None]
    topology_changing: bool = False
    feed_status: str = "fresh"


def get_change_key(view: View) -> tuple[object, ...]:
    return view.version, view.status, view.reason, view.degraded_reason


class Subscription:
    """A link to one view. Use it on the client's event loop."""

    def __init__(self, link_id: int, view: str, clock: Clock) -> None:
        self.link_id = link_id
        self.view = view
        self.row: Row | None = None
        self.history_id: str | None = None
        self.proof = Proof()
        self.refusal: str | None = None
        self.stale_after_ms = 1000
        self._clock = clock
        self._changed = asyncio.Event()

    def read(self) -> View:
        """Returns the copy with its status and age at this moment."""
        row, proof = self.row, self.proof if self.row else Proof()
        age_ms = self._compute_age_ms(proof.time_ms)
        feed_age_ms = self._compute_age_ms(proof.feed_time_ms)
        estimate_ms = proof.estimated_unix_ms
        estimated_age_ms = max(0, int(time.time() * 1000) - estimate_ms) if estimate_ms else None
        reason = degraded_reason = None
        if row and row.topology_changing:
            reason = "topology_changing"
        elif row and row.feed_status == "stale":
            reason = "feed_behind"
        elif not row or self._is_expired(age_ms):
            reason = self.refusal or proof.reason
        elif row.feed_status == "degraded" or (proof.has_feeds and self._is_expired(feed_age_ms)):
            degraded_reason = "feed_behind"
        elif row.degraded:
            degraded_reason = "sources_silent"
        return View(
            view=self.view,
            version=row.version if row else None,
            status="stale" if reason else "degraded" if degraded_reason else "fresh",
            reason=reason,
            age_ms=feed_age_ms if reason == "feed_behind" and proof.has_feeds else age_ms,
            estimated_age_ms=estimated_age_ms,
            value=row.value if row else None,
            degraded_reason=degraded_reason,
            feed_age_ms=estimated_age_ms if proof.has_feeds and feed_age_ms is None else feed_age_ms,
        )

    def _compute_age_ms(self, time_ms: float | None) -> int | None:
        return None if time_ms is None else math.ceil((self._clock.read_ms() - time_ms) * DRIFT_FACTOR)

    def _is_expired(self, age_ms: int | None) -> bool:
        return age_ms is None or age_ms > self.stale_after_ms

    async def wait_for_change(self, previous: View | None = None) -> View:
        """Returns the first read whose version, status or reason differs from previous."""
        previous = previous or self.read()
        while True:
            self._changed.clear()
            view = self.read()
            if get_change_key(view) != get_change_key(previous):
                return view
            try:
                async with asyncio.timeout(0.05):
                    await self._changed.wait()
            except TimeoutError:
                pass

    def set_row(self, row: Row | None, refusal: str | None = None) -> None:
        self.row, self.refusal = row, refusal
        self._changed.set()
