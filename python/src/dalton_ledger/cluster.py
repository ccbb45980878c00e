"""Chooses nodes, fails over between them, and counts their stake.

An endpoint counts with the stake of its `validator` in the latest verified configuration. Less than
a third of the stake is faulty, so endpoints with at least a third include an honest one.
"""

import asyncio
import math
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import TypeVar
from urllib.parse import urlsplit

from ._native import Submitter
from .chain import ValidatorEntry
from .codec import from_json
from .crypto import REPLY_DOMAIN, verify_signature
from .dispatcher import REQUEST_TIMEOUT_S, Dispatcher, create_timeout_error, logger
from .errors import DaltonError, FormatError
from .files import Endpoint
from .replies import ConfigurationsReply, SignedReply, StatusReply
from .request_coalescer import RequestCoalescer
from .transport import NodeError, Transport
from .verifier import Verifier, require

T = TypeVar("T")

MAX_ROUND_TRIP_S = 60
LOOKUP_HEDGE_DELAY_S = 0.5
DEMOTION_S = 30.0
CONFIGURATION_CHECK_INTERVAL_S = 1.0
MIN_BACKOFF_S, MAX_BACKOFF_S = 0.025, 0.5
# An honest node that is a block behind the others gives these.
LAG_CODES = ("height_not_reached", "auction_not_finished")

# For each endpoint that has signed a statement, the key under which the signature verified.
Signers = dict[Endpoint, bytes]


def check_endpoints(endpoints: Sequence[Endpoint], round_trips_s: Mapping[int, float]) -> None:
    for validator, round_trip_s in round_trips_s.items():
        if not 0 <= round_trip_s <= MAX_ROUND_TRIP_S:
            raise FormatError(
                f"round_trips_s[{validator}] is {round_trip_s}, expected 0 to {MAX_ROUND_TRIP_S}"
            )
    for endpoint in endpoints:
        url = urlsplit(endpoint.address)
        if url.scheme not in ("http", "https") or not url.hostname:
            raise FormatError(f"address {endpoint.address!r} is not an http:// or https:// URL")
    counts = Counter(endpoint.validator for endpoint in endpoints if endpoint.validator is not None)
    if not counts:
        raise FormatError("endpoints lists no validator")
    if invalid := counts.keys() - range(limit := Submitter.MAX_VALIDATOR_COUNT):
        raise FormatError(f"endpoints lists validator {min(invalid)}, expected 0 to {limit - 1}")
    if repeated := [validator for validator, count in counts.items() if count > 1]:
        raise FormatError(f"endpoints lists validator {repeated[0]} more than once")


def compute_backoff_s(attempt_count: int) -> float:
    return min(MAX_BACKOFF_S, MIN_BACKOFF_S * (1 << min(attempt_count, 8)) / 2) * (
        attempt_count > 0
    )


def is_not_retained(error: Exception) -> bool:
    return isinstance(error, NodeError) and error.code == "not_retained"


def has_response(task: asyncio.Task[T]) -> bool:
    error = task.exception()
    is_disconnected = isinstance(error, NodeError) and error.code == "connection"
    return not (is_disconnected or isinstance(error, TimeoutError))


class Cluster:
    def __init__(
        self,
        verifier: Verifier,
        endpoints: Sequence[Endpoint],
        transport: Transport,
        round_trips_s: Mapping[int, float],
    ) -> None:
        self.dispatcher = Dispatcher(verifier, endpoints, transport, round_trips_s)
        self.verifier, self.transport = verifier, transport
        self.coalescer = RequestCoalescer(transport)
        # The greatest height in a verified answer. State is never read below it.
        self.known_height = 0
        self.archives = [endpoint for endpoint in endpoints if endpoint.validator is None]
        # These two let a call continue where one that timed out has stopped. The first is the time
        # that streams allow for large blocks. The second has, by transaction id, a block time up to
        # which no block holds it.
        self.stream_extension_s = 0.0
        self.scanned_until_ms: OrderedDict[bytes, int] = OrderedDict()
        # By bid, the backward search for its accepted copy: the height up to which earlier searches
        # have read, the next height to read, and the height at which it started.
        self.copy_scans: OrderedDict[bytes, tuple[int, int, int]] = OrderedDict()
        self._configuration_checked_at: dict[Endpoint, float] = {}
        self._demotion_ends: dict[Endpoint, float] = {}

    def observe_height(self, height: int) -> None:
        self.known_height = max(self.known_height, height)

    def demote(self, endpoint: Endpoint, reason: str) -> None:
        logger.info("demoting %s: %s", endpoint.address, reason)
        self._demotion_ends[endpoint] = time.monotonic() + DEMOTION_S

    def is_demoted(self, endpoint: Endpoint) -> bool:
        return time.monotonic() < self._demotion_ends.get(endpoint, -math.inf)

    def rank_endpoints(self, *, include_archives: bool = False) -> list[Endpoint]:
        """Returns the endpoints in order of preference, with the latest demoted one last."""
        now = time.monotonic()
        endpoints = self.dispatcher.rank_validators() + (self.archives if include_archives else [])
        return sorted(endpoints, key=lambda e: max(now, self._demotion_ends.get(e, now)))

    def get_stake(self, endpoint: Endpoint) -> int:
        return entry.stake if (entry := self._get_entry(endpoint)) else 0

    def compare_stake(self, endpoints: Iterable[Endpoint], thirds: int) -> int:
        """Returns the sign of the endpoints' stake less `thirds` thirds of the total."""
        configuration = self.verifier.get_configuration()
        indexes = {endpoint.validator for endpoint in endpoints}
        entries = (configuration.get_validator(index) for index in indexes if index is not None)
        excess = 3 * sum(entry.stake for entry in entries if entry)
        excess -= thirds * configuration.sum_stake()
        return (excess > 0) - (excess < 0)

    def includes_honest(self, endpoints: Iterable[Endpoint]) -> bool:
        return self.compare_stake(endpoints, thirds=1) >= 0

    def is_quorum(self, endpoints: Iterable[Endpoint]) -> bool:
        return self.compare_stake(endpoints, thirds=2) > 0

    def is_attested(self, signers: Signers) -> bool:
        """Counts no key that a configuration verified since the signature has replaced."""
        return self.includes_honest(e for e, key in signers.items() if self._get_key(e) == key)

    def count_attesting_endpoints(self) -> int:
        """Returns how many of the preferred endpoints it takes to include an honest one.

        Until their round trips are known that is all, so that the nearest decide.
        """
        endpoints, has_round_trip = self.rank_endpoints(), self.dispatcher.submitter.has_round_trip
        measured = {e for e in endpoints if e.validator is not None and has_round_trip(e.validator)}
        counts = (
            n for n in range(len(endpoints)) if self.includes_honest(measured & {*endpoints[:n]})
        )
        return next(counts, len(endpoints))

    def _start_probe(self, endpoint: Endpoint) -> None:
        if endpoint.validator is not None:
            self.dispatcher.start_probe(endpoint.validator)

    async def _repeat_probes(self, endpoint: Endpoint) -> None:
        while True:
            await asyncio.sleep(LOOKUP_HEDGE_DELAY_S)
            self._start_probe(endpoint)

    def _get_key(self, endpoint: Endpoint) -> bytes | None:
        return entry.public_key if (entry := self._get_entry(endpoint)) else None

    def _get_entry(self, endpoint: Endpoint) -> ValidatorEntry | None:
        index = endpoint.validator
        return None if index is None else self.verifier.get_configuration().get_validator(index)

    async def follow_configurations(self, endpoint: Endpoint, number: int) -> None:
        """Fetches the proofs up to configuration `number`, which `endpoint` has named."""
        while (known_number := self.verifier.get_configuration().number) < number:
            path = f"configurations?after_number={known_number}"
            reply = from_json(ConfigurationsReply, await self.transport.fetch_json(endpoint, path))
            require(reply.configurations, f"configuration {number} has no proof")
            self.verifier.add_proofs(reply.configurations, known_number)

    async def update_configuration(self, endpoint: Endpoint) -> None:
        """Must precede the counting of an unsigned answer, which names no configuration."""
        now, checked_at = time.monotonic(), self._configuration_checked_at.get(endpoint, -math.inf)
        if endpoint.validator is not None and now > checked_at + CONFIGURATION_CHECK_INTERVAL_S:
            status = from_json(StatusReply, await self.transport.fetch_json(endpoint, "status"))
            await self.follow_configurations(endpoint, status.configuration_number)
            self._configuration_checked_at[endpoint] = time.monotonic()

    async def verify_statement(self, endpoint: Endpoint, reply: object, statement: bytes) -> bytes:
        """Returns the key with which the endpoint's own validator signed `statement` in `reply`.

        Another validator's statement is refused, since it could be an old one, replayed.
        """
        signed = from_json(SignedReply, reply)
        require(signed.validator == endpoint.validator, f"validator {signed.validator} answered")
        await self.follow_configurations(endpoint, signed.configuration_number)
        key, data = self._get_key(endpoint) or b"", self.verifier.chain_id + statement
        require(key, f"validator {signed.validator} is not in the latest configuration")
        require(
            verify_signature(key, REPLY_DOMAIN, data, signed.signature),
            "the signature of the statement is invalid",
        )
        return key

    async def poll_nodes(
        self,
        request: Callable[[Endpoint], Awaitable[T | None]],
        deadline: float,
        *,
        fanout: int = 1,
        hedge_delay_s: float | None = LOOKUP_HEDGE_DELAY_S,
        include_archives: bool = False,
        include_validators: bool = True,
        is_widening: bool = False,
    ) -> T:
        """Runs `request` on the endpoints in turn, until one call returns a value.

        `fanout` calls start at once. Another starts when one fails, when none is left, and after
        each `hedge_delay_s` without a reply. An endpoint has one call at a time, with a backoff.
        `None` is for a request that validators answer from memory: each call is then replaced after
        about one round trip. Raises `UnavailableError` at `deadline`, a value of `time.monotonic`.
        If `is_widening`, the first inconclusive answer raises the fanout to more than f stake.
        """
        ranking = self.rank_endpoints(include_archives=include_archives)
        idle = deque(e for e in ranking if include_validators or e.validator is None)
        running: dict[asyncio.Task[T | None], Endpoint] = {}
        attempt_counts: Counter[Endpoint] = Counter()
        reasons: dict[Endpoint, str] = {}

        submitter, response_timeout_s = self.dispatcher.submitter, 0.0

        async def run_request(endpoint: Endpoint) -> T | None:
            await asyncio.sleep(compute_backoff_s(attempt_counts[endpoint]))
            attempt_counts[endpoint] += 1
            reasons.setdefault(endpoint, "no answer")
            # A status query beside a late request detects stale connections.
            probes = self.dispatcher.start_task(self._repeat_probes(endpoint))
            try:
                async with asyncio.timeout(REQUEST_TIMEOUT_S):
                    return await request(endpoint)
            finally:
                probes.cancel()

        start_count = fanout
        try:
            while (remaining_s := deadline - time.monotonic()) > 0:
                for _ in range(min(len(idle), max(start_count, not running))):
                    endpoint = idle.popleft()
                    running[asyncio.create_task(run_request(endpoint))] = endpoint
                    if hedge_delay_s is None and endpoint.validator is not None:
                        response_timeout_s = max(
                            response_timeout_s, submitter.expect_response(endpoint.validator)
                        )
                delay_s = hedge_delay_s or min(response_timeout_s, LOOKUP_HEDGE_DELAY_S)
                timeout_s = min(remaining_s, delay_s if idle else math.inf, REQUEST_TIMEOUT_S)
                done, _ = await asyncio.wait(
                    running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                start_count = 0 if done else 1 if hedge_delay_s else len(running)
                if not done and hedge_delay_s:
                    self.demote(next(reversed(running.values())), "no answer in time")
                for task in done:
                    endpoint = running.pop(task)
                    idle.append(endpoint)
                    if endpoint.validator is not None and has_response(task):
                        submitter.handle_response(endpoint.validator)
                    try:
                        if (result := task.result()) is not None:
                            return result
                        reasons[endpoint] = "its answer alone is not conclusive"
                        if is_widening:
                            is_widening = False
                            start_count += self.count_attesting_endpoints() - 1
                    except (DaltonError, TimeoutError) as error:
                        start_count += 1
                        reasons[endpoint] = str(error) or "no answer"
                        if not (isinstance(error, NodeError) and error.code in LAG_CODES):
                            self.demote(endpoint, reasons[endpoint])
                        if is_not_retained(error):
                            untried = {e for e in self.archives if not attempt_counts[e]}
                            idle = deque(sorted(idle, key=untried.__contains__, reverse=True))
        finally:
            for task, endpoint in running.items():
                task.cancel()
                self._start_probe(endpoint)
            await asyncio.gather(*running, return_exceptions=True)
        raise create_timeout_error(reasons)
