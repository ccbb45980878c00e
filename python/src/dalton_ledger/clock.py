"""The cluster's time, which does not depend on the local clock's setting."""

import asyncio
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


class ClusterClock:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._offset_ms = 0.0
        self._measured_at: tuple[float, float] | None = None
        self._is_refreshing = False

    def start_refreshing(self) -> None:
        """Keeps a sample ready from now on, so that signing needs no lookup."""
        if not self._is_refreshing:
            self._is_refreshing = True
            self._cluster.dispatcher.start_task(self._refresh_samples())

    async def _refresh_samples(self) -> None:
        while True:
            with suppress(UnavailableError):
                await self.get_time_ms(time.monotonic() + REFRESH_CHECK_INTERVAL_S, REFRESH_AGE_S)
            await asyncio.sleep(REFRESH_CHECK_INTERVAL_S)

    async def get_time_ms(self, deadline: float, max_age_s: float = MAX_AGE_S) -> int:
        if self._is_stale(max_age_s):
            self._offset_ms = await self._measure_offset_ms(deadline)
            self._measured_at = time.monotonic(), time.time()
            self.start_refreshing()
        return round(time.monotonic() * 1000 + self._offset_ms)

    def _is_stale(self, max_age_s: float) -> bool:
        if self._measured_at is None:
            return True
        # The monotonic clock stops while the machine is suspended, and the system clock does not.
        monotonic_s, system_s = self._measured_at
        age_s, system_age_s = time.monotonic() - monotonic_s, time.time() - system_s
        return age_s > max_age_s or abs(system_age_s - age_s) * 1000 > MAX_DISAGREEMENT_MS

    async def _measure_offset_ms(self, deadline: float) -> float:
        """Returns the middle of clocks that agree and include an honest one."""
        cluster = self._cluster
        offsets_ms: dict[Endpoint, float] = {}

        async def request_time(endpoint: Endpoint) -> float | None:
            status = from_json(StatusReply, await cluster.transport.fetch_json(endpoint, "status"))
            offset_ms = status.cluster_time_ms - time.monotonic() * 1000
            chain_id = status.chain_id
            require(chain_id == cluster.verifier.chain_id, f"it is on chain {chain_id.hex()}")
            require(status.validator == endpoint.validator, f"it is validator {status.validator}")
            await cluster.follow_configurations(endpoint, status.configuration_number)
            offsets_ms[endpoint] = offset_ms
            for low in offsets_ms.values():
                group = {e: o for e, o in offsets_ms.items() if 0 <= o - low <= MAX_DISAGREEMENT_MS}
                if cluster.includes_honest(group):
                    return (low + max(group.values())) / 2
            return None

        fanout = cluster.count_attesting_endpoints()
        return await cluster.poll_nodes(request_time, deadline, fanout=fanout, hedge_delay_s=None)
