"""Check Dalton Ledger's promises from outside. Exit status 1 means that one is broken."""

import asyncio
import random
import sys
from argparse import ArgumentParser, Namespace
from pathlib import Path

from .audit import audit_recording
from .evidence import Evidence
from .faults import load_faults
from .formats.genesis import load_endpoints, load_genesis
from .formats.signatures import load_private_key
from .history import HISTORY_FILE
from .local.proxy import MAX_PACKET_BYTES
from .local.run import READBACK_TIMEOUT_S, run_local_check
from .recorder.record import record_history


async def run_record(options: Namespace) -> bool:
    options.directory.mkdir(parents=True, exist_ok=True)
    await record_history(
        load_genesis(options.genesis),
        load_endpoints(options.endpoints),
        load_private_key(options.key),
        options.directory / HISTORY_FILE,
        options.duration,
        options.rate,
        options.seed,
        options.rare_cases,
    )
    return True


async def run_check(options: Namespace) -> bool:
    endpoints = load_endpoints(options.endpoints)
    faults = load_faults(options.faults) if options.faults else None
    return await audit_recording(
        Evidence(load_genesis(options.genesis), list(endpoints), faults, options.clock_error_ms),
        options.directory,
        None if options.offline else endpoints,
        options.timeout,
        not options.report_timing_only,
    )


def parse_options() -> Namespace:
    parser = ArgumentParser(prog="promise_check", description=__doc__)
    commands = parser.add_subparsers(required=True)
    local = commands.add_parser("local", help="run a local cluster under faults, and check it")
    local.set_defaults(run=run_local_check)
    local.add_argument("--binary", type=Path, required=True, help="the dalton executable")
    local.add_argument("--validators", type=int, choices=range(4, 8), default=7)
    local.add_argument("--rounds", type=int, default=1, help="repetitions of every fault")
    local.add_argument("--max-fault-seconds", type=float, default=8, help="also the longest gap")
    local.add_argument("--loss-percent", type=float, default=0, help="of all peer packets")
    local.add_argument("--delay-ms", type=float, default=0, help="one way, between three regions")
    local.add_argument("--mtu-bytes", type=int, default=MAX_PACKET_BYTES, help="of peer links")
    local.add_argument("--seed", type=int, default=random.randrange(10**9), help="of the histories")
    record = commands.add_parser("record", help="send load to a running cluster, and record it")
    record.set_defaults(run=run_record)
    record.add_argument("--key", type=Path, required=True, help="a funded operator and auctioneer")
    record.add_argument("--duration", type=float, help="seconds; default: until SIGINT or SIGTERM")
    record.add_argument("--seed", type=int, help="add random histories, which create operators")
    record.add_argument(
        "--rare-cases", action="store_true", help="also cause a default, and then print one line"
    )
    check = commands.add_parser("check", help="read the chain back, and check a recording")
    check.set_defaults(run=run_check)
    check.add_argument("--faults", type=Path, help="the fault intervals, if known")
    check.add_argument("--clock-error-ms", type=float, default=0, help="of the recorder's clock")
    check.add_argument("--timeout", type=float, default=READBACK_TIMEOUT_S, help="per query, in s")
    check.add_argument("--offline", action="store_true", help="use the existing readback")
    for command in (local, record, check):
        command.add_argument("--directory", type=Path, required=True, help="holds the recording")
    for command in (record, check):
        command.add_argument("--genesis", type=Path, required=True)
        command.add_argument("--endpoints", type=Path, required=True)
    for command in (local, record):
        command.add_argument("--rate", type=float, default=60, help="operations per second")
    for command in (local, check):
        command.add_argument(
            "--report-timing-only",
            action="store_true",
            help="only warn about delays that a starved host can cause",
        )
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_options()
    sys.exit(0 if asyncio.run(parsed.run(parsed)) else 1)
