"""The cluster's time, which does not depend on the local clock's setting."""

import asyncio
import math
import time
from contextlib import suppress

from .cluster import Cluster
from .codec import from_json
from .errors import UnavailableError
from .files import Endpoint
from .replies import StatusReply
from .verifier import require

MAX_DISAGREEMENT_MS = 500
MAX_AGE_S = 10.0
# For uses that tolerate an error of 2 s, which a drift of 500 ppm reaches in this time.
MAX_COARSE_AGE_S = 3600.0
# The age at which the background task replaces a sample, and how often it checks.
REFRESH_AGE_S, REFRESH_CHECK_INTERVAL_S = 120.0, 5.0
# A sample can be behind by its whole round trip. Above the first value `get_time_ms` does not reuse
# it by default, and above the second the background task replaces it.
MAX_SAMPLE_ROUND_TRIP_S, REFRESH_ROUND_TRIP_S = 0.25, 1.0


class ClusterClock:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._offset_ms, self._round_trip_s = 0.0, 0.0
        self._measured_at: tuple[float, float] | None = None
        self._is_refreshing = False

    def start_refreshing(self) -> None:
        """Keeps a sample ready from now on, so that signing needs no lookup."""
        if not self._is_refreshing:
            self._is_refreshing = True
            self._cluster.dispatcher.start_task(self._refresh_samples())

    async def _refresh_samples(self) -> None:
        while True:
            deadline = time.monotonic() + REFRESH_CHECK_INTERVAL_S
            with suppress(UnavailableError):
                await self.get_time_ms(deadline, REFRESH_AGE_S, REFRESH_ROUND_TRIP_S)
            await asyncio.sleep(REFRESH_CHECK_INTERVAL_S)

    async def get_time_ms(
        self,
        deadline: float,
        max_age_s: float = MAX_AGE_S,
        max_round_trip_s: float = MAX_SAMPLE_ROUND_TRIP_S,
    ) -> int:
        if self._is_stale(max_age_s) or self._round_trip_s > max_round_trip_s:
            offset_ms, round_trip_s = await self._measure_offset_ms(deadline)
            if self._measured_at and round_trip_s > REFRESH_ROUND_TRIP_S:
                # Slow replies only bound the offset, so they move it no further than they prove.
                offset_ms = min(max(offset_ms, self._offset_ms), offset_ms + round_trip_s * 1000)
            self._offset_ms, self._round_trip_s = offset_ms, round_trip_s
            self._measured_at = time.monotonic(), time.time()
            self.start_refreshing()
        return self.extrapolate_time_ms()

    async def estimate_time_ms(self, deadline: float) -> int:
        """As `get_time_ms`, but within about 2 s, and with a lookup only on first use."""
        return await self.get_time_ms(deadline, MAX_COARSE_AGE_S, math.inf)

    def extrapolate_time_ms(self) -> int:
        """Makes no lookup. Before the first sample it returns the local time."""
        if self._measured_at is None:
            return round(time.time() * 1000)
        return round(time.monotonic() * 1000 + self._offset_ms)

    def _is_stale(self, max_age_s: float) -> bool:
        if self._measured_at is None:
            return True
        # The monotonic clock stops while the machine is suspended, and the system clock does not.
        monotonic_s, system_s = self._measured_at
        age_s, system_age_s = time.monotonic() - monotonic_s, time.time() - system_s
        return age_s > max_age_s or abs(system_age_s - age_s) * 1000 > MAX_DISAGREEMENT_MS

    async def _measure_offset_ms(self, deadline: float) -> tuple[float, float]:
        """Returns the middle of clocks that agree and include an honest one, and the round trip."""
        cluster = self._cluster
        offsets_ms: dict[Endpoint, float] = {}
        round_trips_s: dict[Endpoint, float] = {}

        async def request_time(endpoint: Endpoint) -> tuple[float, float] | None:
            sent_at = time.monotonic()
            status = from_json(StatusReply, await cluster.transport.fetch_json(endpoint, "status"))
            received_at = time.monotonic()
            chain_id = status.chain_id
            require(chain_id == cluster.verifier.chain_id, f"it is on chain {chain_id.hex()}")
            require(status.validator == endpoint.validator, f"it is validator {status.validator}")
            await cluster.follow_configurations(endpoint, status.configuration_number)
            offsets_ms[endpoint] = status.cluster_time_ms - received_at * 1000
            round_trips_s[endpoint] = received_at - sent_at
            for low in offsets_ms.values():
                group = {e: o for e, o in offsets_ms.items() if 0 <= o - low <= MAX_DISAGREEMENT_MS}
                if cluster.includes_honest(group):
                    return (low + max(group.values())) / 2, max(round_trips_s[e] for e in group)
            return None

        fanout = cluster.count_attesting_endpoints()
        return await cluster.poll_nodes(request_time, deadline, fanout=fanout, hedge_delay_s=None)
