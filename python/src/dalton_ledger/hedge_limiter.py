"""Bounds the bytes of hedges: copies of a request of which an earlier copy is still in flight.

The resend policy counts requests, whatever their size. A large request can be late only because the
client's own link is full, and then each hedge delays all others.
"""

import asyncio
import time

MAX_UNLIMITED_REQUEST_BYTES = 16_000
MAX_HEDGE_BYTES = 160_000
STALL_TIMEOUT_S = 1.5


class HedgeLimiter:
    """Admits hedges of `MAX_HEDGE_BYTES` in total, or a single larger one."""

    def __init__(self) -> None:
        self._in_flight_bytes = 0
        # The hedges in flight that a stall timeout has admitted beyond the limit.
        self._excess_count = 0
        self._last_started_at = 0.0

    def has_capacity(self, size_bytes: int) -> bool:
        # Faulty validators may hold the hedges in flight.
        stalled_at = self._last_started_at + STALL_TIMEOUT_S * (1 << self._excess_count)
        return not self._exceeds_limit(size_bytes) or time.monotonic() >= stalled_at

    def record_hedge(self, task: asyncio.Task[None], size_bytes: int) -> None:
        """Counts `size_bytes` until `task` ends."""
        is_excess = self._exceeds_limit(size_bytes)

        def release_hedge(_: object) -> None:
            self._in_flight_bytes -= size_bytes
            self._excess_count -= is_excess

        self._in_flight_bytes += size_bytes
        self._excess_count += is_excess
        self._last_started_at = time.monotonic()
        task.add_done_callback(release_hedge)

    def _exceeds_limit(self, size_bytes: int) -> bool:
        return self._in_flight_bytes > max(0, MAX_HEDGE_BYTES - size_bytes)
