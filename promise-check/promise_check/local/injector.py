"""Injects one fault at a time, and waits for every validator to vote again before the next.

The event loop carries the validators' traffic, so blocking it would be an unrecorded partition.
Processes are therefore started and killed, and directories deleted, on other threads.
"""

import asyncio
import contextlib
import itertools
import math
import random
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import replace

from ..faults import Fault
from ..formats.genesis import Genesis
from ..formats.requests import StatusQuery
from ..formats.responses import Status
from ..history import get_time_ms
from ..recorder.connection import Connection
from .cluster import Cluster

HEALTH_TIMEOUT_S = 120
POLL_INTERVAL_S = 0.2
# The stopped archive's confirmation then expires while blocks that it covers reach an age of 150 s.
LONG_OUTAGE_DELAY_MS = 100_000
LONG_OUTAGE_S = 90


class ClusterError(Exception):
    """A validator exited or did not recover."""


class Injector:
    def __init__(
        self, cluster: Cluster, genesis: Genesis, connections: list[Connection], max_fault_s: float
    ) -> None:
        self.cluster = cluster
        self.genesis = genesis
        self.connections = connections
        self.max_fault_s = max_fault_s
        self.faults: list[Fault] = []
        self.leader = 0
        self.height = 0
        self.end_event = asyncio.Event()
        self.archive_crash_count = 0
        # Any one stake is within f. Victims take turns, since repeated rejoins are delayed.
        self.disk_victims = itertools.cycle(cluster.validators)

    async def wait_until_healthy(self) -> None:
        """Wait until every validator votes, and has committed a block that none had before."""
        deadline_ms = get_time_ms() + HEALTH_TIMEOUT_S * 1000
        initial_height = None
        while get_time_ms() < deadline_ms:
            await asyncio.sleep(POLL_INTERVAL_S)
            if exited := self.cluster.list_exited_validators():
                raise ClusterError(f"validators {exited} exited; see their node.log")
            replies = [await item.fetch_reply(StatusQuery()) for item in self.connections]
            statuses = [
                reply
                for reply in replies
                if isinstance(reply, Status) and reply.is_current and reply.is_voting
            ]
            if len(statuses) < len(replies) or statuses[0].leader is None:
                continue
            heights = [status.committed_height for status in statuses]
            initial_height = initial_height or max(heights)
            if min(heights) > initial_height:
                self.leader, self.height = statuses[0].leader, min(heights)
                return
        raise ClusterError(f"the cluster is not healthy after {HEALTH_TIMEOUT_S} s: {replies}")

    async def wait_for_interval(self) -> None:
        await asyncio.sleep(random.uniform(0.3, 1) * self.max_fault_s)

    def choose_one(self) -> list[int]:
        return [random.choice(self.cluster.validators)]

    def choose_tolerated(self) -> list[int]:
        """Return the leader and as many others as keep the stake within f."""
        chosen = [self.leader]
        for validator in random.sample(self.cluster.validators, len(self.cluster.validators)):
            if self.genesis.sum_stake([*chosen, validator]) <= self.genesis.get_max_faulty_stake():
                chosen.append(validator)
        return sorted(set(chosen))

    def choose_third(self) -> list[int]:
        """Return just enough validators that the others are not a quorum."""
        candidates = random.sample(self.cluster.validators, len(self.cluster.validators))
        chosen: list[int] = []
        while self.genesis.is_quorum(candidates):
            chosen.append(candidates.pop())
        return chosen

    def list_others(self, validators: list[int]) -> list[int]:
        return [item for item in self.cluster.validators if item not in validators]

    async def hold_fault(
        self,
        name: str,
        groups: list[list[int]],
        lost_disks: Sequence[int] = (),
        paused: Sequence[int] = (),
    ) -> None:
        start_ms = get_time_ms()
        await self.wait_for_interval()
        self.faults.append(
            Fault(name, start_ms, get_time_ms(), groups, list(lost_disks), list(paused))
        )

    @contextlib.asynccontextmanager
    async def keep_killed(
        self, name: str, validators: list[int], lost_disks: Sequence[int] = ()
    ) -> AsyncIterator[None]:
        validators = sorted({*validators, *lost_disks})
        await asyncio.to_thread(self.cluster.kill_validators, validators)
        yield
        await self.hold_fault(name, [self.list_others(validators)], lost_disks)
        await asyncio.to_thread(self.cluster.start_validators, validators)

    async def crash_validators(self, name: str, validators: list[int]) -> None:
        async with self.keep_killed(name, validators):
            pass

    async def pause_validators(self, name: str, validators: list[int]) -> None:
        self.cluster.signal_validators(validators, signal.SIGSTOP)
        # Signal delivery is asynchronous, and the fault's interval must not start before it.
        await asyncio.sleep(POLL_INTERVAL_S)
        await self.hold_fault(name, [self.list_others(validators)], paused=validators)
        self.cluster.signal_validators(validators, signal.SIGCONT)

    async def mute_validators(self, name: str, validators: list[int]) -> None:
        others = self.list_others(validators)
        self.cluster.proxy.cut_links(itertools.product(validators, others))
        await self.hold_fault(name, [validators, others])
        self.cluster.proxy.heal_links()

    async def isolate_validators(self, name: str, validators: list[int]) -> None:
        self.cluster.proxy.cut_links(itertools.product(self.list_others(validators), validators))
        await self.mute_validators(name, validators)

    async def delete_disk(self, name: str, validators: list[int]) -> None:
        """Delete one validator's data while `validators` are down too."""
        victim = next(self.disk_victims)
        async with self.keep_killed(name, validators, [victim]):
            await asyncio.to_thread(self.cluster.delete_data, victim)

    async def restore_disk(self, name: str, validators: list[int]) -> None:
        """Replace one validator's data with an older copy while `validators` are down too."""
        victim = next(self.disk_victims)
        data, backup = (self.cluster.get_node_path(victim, item) for item in ("data", "backup"))
        async with self.keep_killed("back_up_disk", [victim]):
            await asyncio.to_thread(shutil.copytree, data, backup)
        await self.wait_until_healthy()
        await self.wait_for_interval()
        async with self.keep_killed(name, validators, [victim]):
            await asyncio.to_thread(self.cluster.delete_data, victim)
            backup.rename(data)

    async def recover_chain(self) -> None:
        """Delete the data of a third of the stake, and continue with `dalton chain recover`."""
        cluster, victims = self.cluster, self.choose_third()
        print(f"{get_time_ms():.0f} recover_chain {victims}", flush=True)
        async with self.keep_killed("lose_disks", victims, victims):
            for victim in victims:
                await asyncio.to_thread(cluster.delete_data, victim)
        deadline_ms = get_time_ms() + HEALTH_TIMEOUT_S * 1000
        heights: set[int | None] = set()
        while len(heights) != 1 or None in heights:
            if get_time_ms() > deadline_ms:
                raise ClusterError(f"the halted validators stay at heights {heights}")
            await asyncio.sleep(POLL_INTERVAL_S)
            replies = [await item.fetch_reply(StatusQuery()) for item in self.connections]
            heights = {it.committed_height if isinstance(it, Status) else None for it in replies}
        await asyncio.to_thread(cluster.kill_validators, cluster.validators)
        await asyncio.to_thread(cluster.recover_chain)
        self.faults[-1] = replace(self.faults[-1], end_ms=get_time_ms())
        await asyncio.to_thread(cluster.start_validators, cluster.validators)
        await self.wait_until_healthy()

    async def wait_for_end(self, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.end_event.wait(), timeout_s)

    async def delete_store(self, archive: int, probability: float) -> None:
        if random.random() < probability:
            print(f"{get_time_ms():.0f} delete_store {~archive}", flush=True)
            data = self.cluster.get_node_path(archive, "data")
            await asyncio.to_thread(shutil.rmtree, data, ignore_errors=True)

    async def crash_archive(self, archive: int, loss_probability: float) -> None:
        """Kill and restart `archive` during the rounds.

        With a `loss_probability`, its store is also deleted while it runs or is down, and one
        outage outlasts its confirmation.
        """
        long_outage_ms = get_time_ms() + LONG_OUTAGE_DELAY_MS if loss_probability else math.inf
        while True:
            await self.wait_for_end(random.uniform(0.5, 1.5) * self.max_fault_s)
            await self.delete_store(archive, loss_probability)
            await self.wait_for_end(random.uniform(0.5, 1.5) * self.max_fault_s)
            if self.end_event.is_set() or archive in self.cluster.list_exited_validators():
                return
            await asyncio.to_thread(self.cluster.kill_validators, [archive])
            await self.delete_store(archive, loss_probability)
            outage_s = random.uniform(0, 0.5) * self.max_fault_s
            if get_time_ms() > long_outage_ms:
                print(f"{get_time_ms():.0f} stop_archive {~archive}", flush=True)
                outage_s, long_outage_ms = LONG_OUTAGE_S, math.inf
            await self.wait_for_end(outage_s)
            await asyncio.to_thread(self.cluster.start_validators, [archive])
            self.archive_crash_count += 1

    async def wait_until_pruned(self, height: int) -> None:
        """Wait until every validator has pruned `height`."""
        deadline_ms = get_time_ms() + HEALTH_TIMEOUT_S * 1000
        for connection in self.connections:
            while not (
                isinstance(status := await connection.fetch_reply(StatusQuery()), Status)
                and status.history_start > height
            ):
                if get_time_ms() > deadline_ms:
                    raise ClusterError(f"validator {connection.validator} keeps height {height}")
                await asyncio.sleep(POLL_INTERVAL_S)

    async def run_rounds(self, count: int) -> None:
        for _ in range(count):
            await self.run_round()
        await self.wait_for_interval()
        await self.recover_chain()
        self.end_event.set()

    async def run_round(self) -> None:
        """Inject each kind of fault once, in random order."""
        selectors: dict[str, Callable[[], list[int]]] = {
            "alone": list,
            "one": self.choose_one,
            "leader": lambda: [self.leader],
            "tolerated": self.choose_tolerated,
            "third": self.choose_third,
            "all": lambda: self.cluster.validators,
        }
        kinds: dict[Callable[[str, list[int]], Awaitable[None]], tuple[str, ...]] = {
            self.crash_validators: ("one", "leader", "third", "all"),
            self.pause_validators: ("tolerated", "third"),
            self.isolate_validators: ("tolerated", "third"),
            self.mute_validators: ("leader",),
            self.delete_disk: ("alone", "all"),
            self.restore_disk: ("alone", "all"),
        }
        steps = [(inject, target) for inject, targets in kinds.items() for target in targets]
        for inject, target in random.sample(steps, len(steps)):
            await self.wait_for_interval()
            await self.wait_until_healthy()
            name, validators = f"{inject.__name__}:{target}", selectors[target]()
            print(f"{get_time_ms():.0f} {name} {validators}", flush=True)
            await inject(name, validators)
            await self.wait_until_healthy()
