"""Drives the Rust client's resend policy over HTTP, and keeps connections open."""

import asyncio
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, TypeVar

from . import _native
from .codec import from_json
from .errors import DaltonError, UnavailableError
from .files import Endpoint
from .hedge_limiter import MAX_UNLIMITED_REQUEST_BYTES, HedgeLimiter
from .replies import StatusReply
from .transport import NodeError, StaleConnectionError, Transport
from .verifier import Verifier

T = TypeVar("T")
logger = logging.getLogger("dalton_ledger")

REQUEST_TIMEOUT_S = 25.0
# Below the 15 s after which aiohttp closes an idle connection.
KEEPALIVE_INTERVAL_S = 10.0
KEEPALIVES_PER_SURVEY = 60
RECONNECT_DELAY_S, IDLE_RECONNECT_DELAY_S = 0.25, 5.0
# A status query is overdue after this delay plus twice the duration of the previous one.
STALE_CHECK_DELAY_S, MAX_STALE_CHECK_DELAY_S = 0.25, 1.5
# The least time between two checks of one validator's connections, and after a check that failed.
STALE_CHECK_INTERVAL_S, STALE_CHECK_RETRY_DELAY_S = 5.0, 1.0
# Cancelling a request closes its connection, so the other copies of a decided one get this long.
LINGER_S = 1.0
BID_FANOUT = 3
HEDGE_POLL_INTERVAL_S = 0.02
# A submission's timeout grows with its size. The rate allows for a reply of twice that size, and
# for the other batches on the link.
MIN_REQUEST_BYTES_PER_S = 8_000


@dataclass
class Submission:
    # Returns whether its reply decides the submission.
    send_request: Callable[[Endpoint], Awaitable[bool | None]]
    result: asyncio.Future[bool]
    is_bid: bool
    fanout: int
    get_size_bytes: Callable[[], int]
    # The validator of each copy in flight.
    tasks: dict[asyncio.Task[None], int] = field(default_factory=dict)
    # The validators of the policy's latest copies, while those wait for the `HedgeLimiter`.
    queued_validators: list[int] = field(default_factory=list)
    reasons: dict[Endpoint, str] = field(default_factory=dict)


def create_timeout_error(reasons: Mapping[Endpoint, str]) -> UnavailableError:
    details = "; ".join(f"{endpoint.address}: {text}" for endpoint, text in reasons.items())
    return UnavailableError(f"no conclusive answer before the timeout ({details})")


async def retry_if_stale(send_request: Callable[[], Awaitable[T]]) -> T:
    while True:
        with suppress(StaleConnectionError):
            return await send_request()


class Dispatcher:
    """All methods must be called on the client's event loop."""

    def __init__(
        self,
        verifier: Verifier,
        endpoints: Iterable[Endpoint],
        transport: Transport,
        round_trips_s: Mapping[int, float],
    ) -> None:
        self._verifier, self._transport = verifier, transport
        self._endpoints = {e.validator: e for e in endpoints if e.validator is not None}
        self._measured = [index for index in self._endpoints if index not in round_trips_s]
        self.submitter = _native.Submitter(secrets.randbits(64))
        for validator in self._endpoints.keys() & round_trips_s.keys():
            self.submitter.record_round_trip(validator, round(round_trips_s[validator] * 1e6))
        self._configuration_number: int | None = None
        self._submissions: dict[int, Submission] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._probes: dict[tuple[int, bool], asyncio.Task[None]] = {}
        self._disconnected: set[int] = set()
        self._probe_durations_s = dict(round_trips_s)
        self._next_stale_check_at: defaultdict[int, float] = defaultdict(float)
        self._timer: asyncio.TimerHandle | None = None
        # By `is_bid`, so that a bid never waits for transfers.
        self._hedge_limiters = {False: HedgeLimiter(), True: HedgeLimiter()}

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def start_probe(self, validator: int, *, reports_progress: bool = False) -> None:
        """Asks for a status, which shows that the validator responds and leaves a connection."""
        key = validator, reports_progress
        if key not in self._probes or self._probes[key].done():
            self._probes[key] = self.start_task(self._probe_validator(*key))

    def rank_validators(self) -> list[Endpoint]:
        """Returns the healthiest first, and among those the nearest."""
        self._update_members()
        return [self._endpoints[index] for index in self.submitter.rank_validators()]

    async def run_submission(
        self,
        send_request: Callable[[Endpoint], Awaitable[bool | None]],
        deadline: float,
        *,
        is_bid: bool,
        fanout: int | None,
        get_size_bytes: Callable[[], int],
    ) -> bool:
        """Sends and resends until a call of `send_request` returns, and returns if it decided.

        Raises `UnavailableError` at `deadline`, a value of `time.monotonic`.
        """
        self._update_members()
        copy_count = fanout or (BID_FANOUT if is_bid else 1)
        submission = Submission(send_request, asyncio.Future(), is_bid, copy_count, get_size_bytes)
        request_id = self.submitter.start_submission(
            is_bid, fanout and min(fanout, len(self._endpoints))
        )
        self._submissions[request_id] = submission
        try:
            self._perform_actions()
            if is_bid or not submission.tasks:
                self._send_to_disconnected(request_id)
            async with asyncio.timeout(deadline - time.monotonic()):
                return await submission.result
        except TimeoutError:
            raise create_timeout_error(submission.reasons) from None
        finally:
            del self._submissions[request_id]
            self.submitter.cancel_submission(request_id)
            linger_s = 0 if submission.result.cancelled() else LINGER_S
            for task in submission.tasks:
                asyncio.get_running_loop().call_later(linger_s, task.cancel)

    def _update_members(self) -> None:
        configuration = self._verifier.get_configuration()
        if configuration.number == self._configuration_number:
            return
        if self._configuration_number is None:
            self.start_task(self._keep_connections())
        self._configuration_number = configuration.number
        entries = ((index, configuration.get_validator(index)) for index in self._endpoints)
        stakes = [(index, entry.stake if entry else 0) for index, entry in entries]
        total_stake = configuration.sum_stake()
        faulty_stake = (total_stake - 1) // 3
        self.submitter.set_members(stakes, faulty_stake + 1, total_stake - faulty_stake)

    def _perform_actions(self) -> None:
        if self._timer:
            self._timer.cancel()
        delay_s = self.submitter.run_timers()
        requests = self.submitter.take_requests()
        recipients: defaultdict[int, list[int]] = defaultdict(list)
        for validator, request_id, _ in requests:
            if request_id is not None and request_id in self._submissions:
                recipients[request_id].append(validator)
        for request_id, submission in self._submissions.items():
            submission.queued_validators = recipients.get(request_id, submission.queued_validators)
            if submission.queued_validators:
                self._start_queued_copies(request_id)
            if submission.queued_validators and (
                delay_s is None or delay_s > HEDGE_POLL_INTERVAL_S
            ):
                delay_s = HEDGE_POLL_INTERVAL_S
        if delay_s is not None:
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._perform_actions)
        # A request that waits for its certificate has no acknowledgement, so a status replaces it.
        for validator, request_id, is_acknowledged in requests:
            if request_id is None or is_acknowledged:
                self.start_probe(validator, reports_progress=request_id is None)

    def _start_queued_copies(self, request_id: int) -> None:
        submission = self._submissions[request_id]
        limiter, size_bytes = self._hedge_limiters[submission.is_bid], submission.get_size_bytes()
        while submission.queued_validators:
            is_limited = (
                size_bytes > MAX_UNLIMITED_REQUEST_BYTES
                and len(self._list_recipients(submission)) >= submission.fanout
            )
            if is_limited and not limiter.has_capacity(size_bytes):
                return
            task = self._start_copy(submission.queued_validators.pop(0), request_id)
            if is_limited:
                limiter.record_hedge(task, size_bytes)

    def _list_recipients(self, submission: Submission) -> list[int]:
        """Returns the connected validators to which a copy is in flight."""
        return [index for index in submission.tasks.values() if index not in self._disconnected]

    def _send_to_disconnected(self, request_id: int) -> None:
        """The policy omits these validators until they respond, but their outage may have ended."""
        ranking = dict.fromkeys([next(iter(self._endpoints)), *self.submitter.rank_validators()])
        disconnected = [validator for validator in ranking if validator in self._disconnected]
        for validator in disconnected[: self._submissions[request_id].fanout]:
            self._start_copy(validator, request_id)
        for validator in disconnected:
            self.start_probe(validator)

    def _handle_response(self, validator: int) -> None:
        self.submitter.handle_response(validator)
        if validator not in self._disconnected:
            return
        self._disconnected.remove(validator)
        # A bid that lacks recipients must not wait for the policy's backoff.
        for request_id, submission in self._submissions.items():
            recipients = self._list_recipients(submission)
            needs_copy = validator not in recipients and len(recipients) < submission.fanout
            if submission.is_bid and needs_copy:
                self._start_copy(validator, request_id)

    def _start_copy(self, validator: int, request_id: int) -> asyncio.Task[None]:
        submission = self._submissions[request_id]
        task = self.start_task(self._send_copy(validator, request_id, submission))
        submission.tasks[task] = validator
        task.add_done_callback(submission.tasks.pop)
        return task

    async def _send_copy(self, validator: int, request_id: int, submission: Submission) -> None:
        endpoint = self._endpoints[validator]
        submission.reasons.setdefault(endpoint, "no answer")
        timeout_s = REQUEST_TIMEOUT_S + submission.get_size_bytes() / MIN_REQUEST_BYTES_PER_S
        try:
            async with asyncio.timeout(timeout_s):
                is_decided = await retry_if_stale(lambda: submission.send_request(endpoint))
        except (DaltonError, TimeoutError) as error:
            submission.reasons[endpoint] = str(error) or "no answer"
            logger.info("demoting %s: %s", endpoint.address, submission.reasons[endpoint])
            self._handle_failure(validator, request_id, error)
        except Exception as error:
            if not submission.result.done():
                submission.result.set_exception(error)
        else:
            self._handle_response(validator)
            if not submission.result.done():
                if is_decided:
                    self.submitter.handle_proof(validator, request_id)
                submission.result.set_result(bool(is_decided))

    def _handle_failure(self, validator: int, request_id: int, error: Exception) -> None:
        code = error.code if isinstance(error, NodeError) else "invalid"
        if code == "connection" or isinstance(error, TimeoutError):
            code = "connection"
            for submission in self._submissions.values():
                submission.reasons[self._endpoints[validator]] = str(error) or "no answer"
            if validator not in self._disconnected:
                self._disconnected.add(validator)
                self.start_task(self._reconnect_validator(validator))
        else:
            self.submitter.handle_response(validator)
        # A code from JSON can hold a lone surrogate, which has no UTF-8 encoding.
        self.submitter.handle_failure(validator, request_id, code if code.isascii() else "invalid")
        self._perform_actions()

    async def _probe_validator(self, validator: int, reports_progress: bool = False) -> None:
        async def measure_status() -> tuple[object, float]:
            started_at = time.monotonic()
            stale_check = self.start_task(self._check_connections(validator))
            try:
                value = await self._transport.fetch_json(self._endpoints[validator], "status")
            finally:
                stale_check.cancel()
            return value, time.monotonic() - started_at

        try:
            async with asyncio.timeout(KEEPALIVE_INTERVAL_S):
                value, round_trip_s = await retry_if_stale(measure_status)
            self._probe_durations_s[validator] = round_trip_s
            status = from_json(StatusReply, value)
        except (DaltonError, TimeoutError) as error:
            self._handle_failure(validator, 0, error)
            return
        self._handle_response(validator)
        if validator in self._measured:
            self.submitter.record_round_trip(
                validator, round(min(round_trip_s, KEEPALIVE_INTERVAL_S) * 1e6)
            )
        if reports_progress:
            age_ms = max(0, status.cluster_time_ms - status.committed_time_ms)
            self.submitter.handle_status(validator, age_ms if status.is_available else None)
            self._perform_actions()

    async def _check_connections(self, validator: int) -> None:
        """Runs during a status query. A firewall can drop connections without a reset."""
        previous_s = self._probe_durations_s.get(validator, MAX_STALE_CHECK_DELAY_S)
        await asyncio.sleep(min(STALE_CHECK_DELAY_S + 2 * previous_s, MAX_STALE_CHECK_DELAY_S))
        while True:
            if (delay_s := self._next_stale_check_at[validator] - time.monotonic()) > 0:
                await asyncio.sleep(min(delay_s, STALE_CHECK_RETRY_DELAY_S))
                continue
            self._next_stale_check_at[validator] = time.monotonic() + STALE_CHECK_INTERVAL_S
            try:
                await self._transport.replace_stale_connections(self._endpoints[validator])
            except DaltonError as error:
                if isinstance(error, NodeError) and error.code == "connection":
                    retry_at = time.monotonic() + STALE_CHECK_RETRY_DELAY_S
                    self._next_stale_check_at[validator] = retry_at

    async def _reconnect_validator(self, validator: int) -> None:
        probed_at = time.monotonic()
        while validator in self._disconnected:
            await asyncio.sleep(RECONNECT_DELAY_S)
            if self._submissions or time.monotonic() > probed_at + IDLE_RECONNECT_DELAY_S:
                await self._probe_validator(validator)
                probed_at = time.monotonic()

    async def _open_connections(self, validator: int) -> None:
        """Leaves one connection for a submission and one for the status beside it."""
        self.submitter.expect_response(validator)
        await asyncio.gather(self._probe_validator(validator), self._probe_validator(validator))

    async def _survey_validator(self, validator: int) -> None:
        # The first request includes the handshakes, so only a later one gives the round trip.
        await self._probe_validator(validator)
        await self._open_connections(validator)

    async def _keep_connections(self) -> None:
        # The caller's own first requests leave before the survey's.
        await asyncio.sleep(0)
        while True:
            for validator in self._measured:
                self.start_task(self._survey_validator(validator))
            for _ in range(KEEPALIVES_PER_SURVEY):
                await asyncio.sleep(KEEPALIVE_INTERVAL_S)
                for validator in self.submitter.list_standby_validators():
                    self.start_task(self._open_connections(validator))
