"""Runs a local cluster under load and faults, then checks the record."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
from argparse import Namespace
from collections.abc import AsyncIterator
from pathlib import Path

from ..audit import audit_recording
from ..checks.verdict import Verdict
from ..evidence import Evidence
from ..faults import FAULTS_FILE, Fault, save_faults
from ..formats.genesis import load_endpoints, load_genesis
from ..history import (
    CLOCK_OFFSET_VARIABLE,
    HISTORY_FILE,
    OLD_HISTORY_FILE,
    HistoryWriter,
    get_time_ms,
)
from ..recorder.connection import open_connections
from ..report import print_verdict
from .cluster import ARCHIVES, OLD_CLOCK_OFFSET_MS, Cluster
from .injector import HEALTH_TIMEOUT_S, ClusterError, Injector
from .privacy import PRIVATE_VALIDATOR, check_private_reads
from .proxy import LinkConditions
from .statements import check_account_streams, check_statements, fetch_statements

READBACK_TIMEOUT_S = 60
OLD_HISTORY_S = 12
STORE_LOSS_PROBABILITY = 0.2


def check_no_false_penalty(clock_status: bytes) -> Verdict:
    """No validator is penalized: all are honest, with source clocks within 20 ms."""
    verdict = Verdict()
    for item in json.loads(clock_status)["validators"]:
        standing = item["standing"]
        verdict.add_case(standing["penalty_count"] == 0, f"{item['validator']}: {standing}")
    return verdict


@contextlib.asynccontextmanager
async def run_recorder(
    cluster: Cluster, options: Namespace, clock_offset_ms: int, *arguments: str
) -> AsyncIterator[asyncio.StreamReader]:
    """Record during the block, in a process of its own that is clear of the proxy's load.

    Yields its standard output.
    """
    command = [sys.executable, "-m", "promise_check", "record", f"--rate={options.rate}"]
    command.append(f"--seed={options.seed - clock_offset_ms}")
    command += [f"--genesis={cluster.genesis_path}", f"--endpoints={cluster.endpoints_path}"]
    command += [f"--key={cluster.operator_key_path}", f"--directory={cluster.directory}"]
    environment = {**os.environ, CLOCK_OFFSET_VARIABLE: str(clock_offset_ms)}
    recorder = await asyncio.create_subprocess_exec(
        *command, *arguments, env=environment, stdout=subprocess.PIPE
    )
    assert recorder.stdout
    try:
        yield recorder.stdout
    finally:
        if recorder.returncode is None:
            recorder.terminate()
        if exit_status := await recorder.wait():
            raise subprocess.CalledProcessError(exit_status, command)


async def record_old_history(injector: Injector, options: Namespace) -> None:
    """Record in the past, and restart in the present with auctions and loans open."""
    cluster = injector.cluster
    await injector.wait_until_healthy()
    await asyncio.to_thread(cluster.register_archives)
    async with run_recorder(cluster, options, OLD_CLOCK_OFFSET_MS, "--rare-cases") as output:
        await asyncio.sleep(OLD_HISTORY_S)
        try:
            await asyncio.wait_for(output.readline(), HEALTH_TIMEOUT_S)
        except TimeoutError:
            raise ClusterError(f"the rare cases took over {HEALTH_TIMEOUT_S} s") from None
        await injector.wait_until_healthy()
        cluster.kill_validators(cluster.validators)
        start_ms = get_time_ms() + OLD_CLOCK_OFFSET_MS
    (cluster.directory / HISTORY_FILE).rename(cluster.directory / OLD_HISTORY_FILE)
    cluster.set_current_time()
    injector.faults.append(Fault("long_outage", start_ms, get_time_ms(), []))
    cluster.start_validators([*cluster.validators, *ARCHIVES])


async def inject_faults(injector: Injector, options: Namespace) -> Verdict:
    verdict = Verdict()
    try:
        await record_old_history(injector, options)
        old_height = injector.height
        async with run_recorder(injector.cluster, options, 0):
            await injector.wait_until_healthy()
            # Only one store is ever lost, since losing both loses what is pruned.
            crashes = map(injector.crash_archive, ARCHIVES, (0, STORE_LOSS_PROBABILITY))
            async with asyncio.TaskGroup() as group:
                for crash in crashes:
                    group.create_task(crash)
                await injector.run_rounds(options.rounds)
            await injector.wait_until_pruned(old_height // 2)
            await injector.wait_for_interval()
            await injector.wait_until_healthy()
    except* ClusterError as errors:
        verdict.violations += map(str, errors.exceptions)
    verdict.case_count = len(injector.faults)
    verdict.note = (
        f"and {injector.archive_crash_count} crashes of archives, "
        f"{injector.cluster.proxy.lost_packet_count} randomly lost packets"
    )
    return verdict


async def check_cluster(cluster: Cluster, options: Namespace) -> bool:
    genesis, endpoints = load_genesis(cluster.genesis_path), load_endpoints(cluster.endpoints_path)
    with Path(os.devnull).open("w") as sink:
        async with open_connections(
            genesis.chain_id, endpoints, HistoryWriter(sink)
        ) as connections:
            injector = Injector(cluster, genesis, connections, options.max_fault_seconds)
            health = await inject_faults(injector, options)
    save_faults(cluster.directory / FAULTS_FILE, injector.faults)
    if is_healthy := print_verdict("node_health", health, is_enforced=True, is_required=True):
        arguments = ("--json", "clock", "status", f"--genesis={cluster.genesis_path}")
        penalties = check_no_false_penalty(await asyncio.to_thread(cluster.run_command, *arguments))
        is_healthy = print_verdict("no_false_penalty", penalties, True, is_required=True)
    evidence = Evidence(genesis, list(endpoints), injector.faults)
    is_kept = await audit_recording(
        evidence, cluster.directory, endpoints, READBACK_TIMEOUT_S, not options.report_timing_only
    )
    verdicts = await asyncio.to_thread(check_reads, cluster, evidence)
    outcomes = [
        print_verdict(*item, is_enforced=True, is_required=True) for item in verdicts.items()
    ]
    return is_healthy and is_kept and all(outcomes)


def check_reads(cluster: Cluster, evidence: Evidence) -> dict[str, Verdict]:
    statements = fetch_statements(cluster, evidence)
    return {
        "statements": check_statements(evidence, statements),
        "account_streams": check_account_streams(cluster, statements),
        "private_reads": check_private_reads(
            evidence, cluster.restart_with_private_reads(PRIVATE_VALIDATOR)
        ),
    }


async def run_local_check(options: Namespace) -> bool:
    options.directory.mkdir(parents=True)
    print(f"seed {options.seed}")
    conditions = LinkConditions(options.loss_percent, options.delay_ms, options.mtu_bytes)
    cluster = Cluster(
        options.binary.resolve(), options.directory.resolve(), options.validators, conditions
    )
    try:
        await cluster.create_chain()
        cluster.start_validators(cluster.validators)
        return await check_cluster(cluster, options)
    finally:
        cluster.kill_validators(list(cluster.processes))
