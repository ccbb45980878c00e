"""Drives the Rust client's resend policy over HTTP, and keeps connections open."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

from . import _native
from .codec import from_json
from .errors import DaltonError, UnavailableError
from .files import Endpoint
from .replies import StatusReply
from .transport import NodeError, Transport
from .verifier import Verifier

logger = logging.getLogger("dalton_ledger")

REQUEST_TIMEOUT_S = 25.0
# Below the 15 s after which aiohttp closes an idle connection.
KEEPALIVE_INTERVAL_S = 10.0
KEEPALIVES_PER_SURVEY = 60
RECONNECT_DELAY_S, IDLE_RECONNECT_DELAY_S = 0.25, 5.0
# Cancelling a request closes its connection, so the other copies of a decided one get this long.
LINGER_S = 1.0


@dataclass
class Submission:
    # Returns whether its reply decides the submission.
    send_request: Callable[[Endpoint], Awaitable[bool | None]]
    result: asyncio.Future[bool]
    tasks: set[asyncio.Task[None]] = field(default_factory=set)
    reasons: dict[Endpoint, str] = field(default_factory=dict)


def create_timeout_error(reasons: Mapping[Endpoint, str]) -> UnavailableError:
    details = "; ".join(f"{endpoint.address}: {text}" for endpoint, text in reasons.items())
    return UnavailableError(f"no conclusive answer before the timeout ({details})")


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
        self._timer: asyncio.TimerHandle | None = None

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
    ) -> bool:
        """Sends and resends until a call of `send_request` returns, and returns if it decided.

        Raises `UnavailableError` at `deadline`, a value of `time.monotonic`.
        """
        self._update_members()
        submission = Submission(send_request, asyncio.Future())
        request_id = self.submitter.start_submission(
            is_bid, fanout and min(fanout, len(self._endpoints))
        )
        self._submissions[request_id] = submission
        try:
            self._perform_actions()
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
        if (delay_s := self.submitter.run_timers()) is not None:
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._perform_actions)
        requests = self.submitter.take_requests()
        for validator, request_id, _ in requests:
            if request_id is not None and (submission := self._submissions.get(request_id)):
                task = self.start_task(self._send_copy(validator, request_id, submission))
                submission.tasks.add(task)
                task.add_done_callback(submission.tasks.discard)
        # A request that waits for its certificate has no acknowledgement, so a status replaces it.
        for validator, request_id, is_acknowledged in requests:
            if request_id is None or is_acknowledged:
                self.start_probe(validator, reports_progress=request_id is None)

    async def _send_copy(self, validator: int, request_id: int, submission: Submission) -> None:
        endpoint = self._endpoints[validator]
        submission.reasons.setdefault(endpoint, "no answer")
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                is_decided = await submission.send_request(endpoint)
        except (DaltonError, TimeoutError) as error:
            submission.reasons[endpoint] = str(error) or "no answer"
            logger.info("demoting %s: %s", endpoint.address, submission.reasons[endpoint])
            self._handle_failure(validator, request_id, error)
        except Exception as error:
            if not submission.result.done():
                submission.result.set_exception(error)
        else:
            self.submitter.handle_response(validator)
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
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(KEEPALIVE_INTERVAL_S):
                value = await self._transport.fetch_json(self._endpoints[validator], "status")
            round_trip_s = time.monotonic() - started_at
            status = from_json(StatusReply, value)
        except (DaltonError, TimeoutError) as error:
            self._handle_failure(validator, 0, error)
            return
        self._disconnected.discard(validator)
        self.submitter.handle_response(validator)
        if validator in self._measured:
            self.submitter.record_round_trip(
                validator, round(min(round_trip_s, KEEPALIVE_INTERVAL_S) * 1e6)
            )
        if reports_progress:
            age_ms = max(0, status.cluster_time_ms - status.committed_time_ms)
            self.submitter.handle_status(validator, age_ms if status.is_available else None)
            self._perform_actions()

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
