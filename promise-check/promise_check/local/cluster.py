"""Creates a chain with the `dalton` command, and starts and signals its validators and archives."""

import contextlib
import json
import random
import re
import shutil
import socket
import subprocess
from collections.abc import Iterable
from pathlib import Path

from ..evidence import MIN_RETAINED_MS
from ..formats.signatures import get_public_key, load_private_key
from .proxy import LinkConditions, PeerProxy

# Unequal stakes distinguish thresholds in stake from thresholds in validators.
STAKES = (3, 2, 3, 2, 1, 3, 2)
SOURCE_OFFSETS_MS = (-18, 18, 5, -9, 12, 0, -14)
# Short enough that restarts load snapshots and empty disks use state sync.
SNAPSHOT_INTERVAL_BLOCKS = 128
# Below the ephemeral range, so that no other socket takes one while its validator is down.
PEER_PORTS = range(9000, 10_000)
ARCHIVES = (-1, -2)
ARCHIVE_WINDOW_MS = 2000
# The chain starts this far in the past, so that even a short run has blocks to prune.
OLD_CLOCK_OFFSET_MS = -MIN_RETAINED_MS
OFFSET_KEY = "emulation.source_clock.offset_ms"


class Cluster:
    def __init__(
        self, binary: Path, directory: Path, validator_count: int, conditions: LinkConditions
    ) -> None:
        self.binary = binary
        self.directory = directory
        self.validators = list(range(validator_count))
        self.genesis_path = directory / "genesis.json"
        self.endpoints_path = directory / "endpoints.json"
        self.operator_key_path = directory / "operator.key"
        self.proxy = PeerProxy(conditions)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.reservations: list[socket.socket] = []

    def run_command(self, *arguments: str | Path) -> bytes:
        return subprocess.check_output([self.binary, *arguments])

    def get_node_path(self, validator: int, name: str) -> Path:
        node_name = f"archive-{~validator}" if validator < 0 else f"validator-{validator}"
        return self.directory / node_name / name

    def reserve_port(self) -> int:
        """A bound socket that does not listen keeps the port while its validator is down."""
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self.reservations.append(reservation)
        return int(reservation.getsockname()[1])

    def reserve_peer_port(self) -> int:
        """A TCP socket locks the same UDP port against other clusters."""
        for port in random.sample(PEER_PORTS, len(PEER_PORTS)):
            with socket.socket(type=socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
                self.reservations.append(socket.create_server(("127.0.0.1", port)))
                probe.bind(("127.0.0.1", port))
                return port
        raise OSError(f"no free UDP port in {PEER_PORTS}")

    def create_genesis(self) -> list[str]:
        """Return the validators' public keys."""
        self.run_command("key", "generate", "--output", self.operator_key_path)
        arguments = [
            "--account",
            f"{self.operator_key_path}:10000000:operator+auctioneer+issuer+recovery",
        ]
        arguments += ["--recovery-delay-ms", "1000"]
        public_keys = []
        for validator in self.validators:
            key_path = self.get_node_path(validator, "key.json")
            key_path.parent.mkdir()
            self.run_command("key", "generate", "--output", key_path)
            public_keys.append(get_public_key(load_private_key(key_path)).hex())
            arguments += ["--validator", f"{key_path}:{STAKES[validator]}:1000"]
        self.run_command("genesis", "create", "--output", self.genesis_path, *arguments)
        genesis = json.loads(self.genesis_path.read_bytes())
        genesis["parameters"]["snapshot_interval_blocks"] = SNAPSHOT_INTERVAL_BLOCKS
        genesis["time_ms"] += OLD_CLOCK_OFFSET_MS
        self.genesis_path.write_text(json.dumps(genesis))
        return public_keys

    async def create_chain(self) -> None:
        public_keys = self.create_genesis()
        peer_ports = [self.reserve_peer_port() for _ in self.validators]
        endpoints = []
        for validator in self.validators:
            client_address = f"127.0.0.1:{self.reserve_port()}"
            endpoints.append({"validator": validator, "address": client_address})
            lines = [
                'genesis_file = "../genesis.json"',
                'key_file = "key.json"',
                'data_directory = "data"',
                f'peer_listen_address = "127.0.0.1:{peer_ports[validator]}"',
                f'client_listen_address = "{client_address}"',
                'read_access = "public"',
                f"pruning.retained_history_seconds = {MIN_RETAINED_MS // 1000}",
                f"{OFFSET_KEY} = {SOURCE_OFFSETS_MS[validator] + OLD_CLOCK_OFFSET_MS}",
            ]
            for peer, public_key in enumerate(public_keys):
                port = self.proxy.add_route(validator, peer, peer_ports[peer])
                lines += ["[[peers]]", f'public_key = "{public_key}"']
                lines += [f'address = "127.0.0.1:{port}"']
            config_path = self.get_node_path(validator, "config.toml")
            config_path.write_text("\n".join(lines))
            self.run_command("node", "init", "--new-chain", "--config", config_path)
        self.endpoints_path.write_text(json.dumps({"version": 1, "endpoints": endpoints}))

    def set_current_time(self) -> None:
        """Remove OLD_CLOCK_OFFSET_MS, so that the next start follows an outage of that length."""
        for validator in self.validators:
            path = self.get_node_path(validator, "config.toml")
            line = f"{OFFSET_KEY} = {SOURCE_OFFSETS_MS[validator]}"
            path.write_text(re.sub(f"{OFFSET_KEY} = .*", line, path.read_text()))

    def register_archives(self) -> None:
        genesis, proposal = f"--genesis={self.genesis_path}", self.directory / "proposal.json"
        changes = []
        for archive in ARCHIVES:
            key, config = (
                self.get_node_path(archive, item) for item in ("key.json", "config.toml")
            )
            key.parent.mkdir()
            address = f"127.0.0.1:{self.reserve_port()}"
            self.run_command("key", "generate", "--output", key)
            options = (f"--config={config}", f"--key={key}", f"--client-listen={address}")
            settings = ("--store=data/store", "--read-access=public")
            self.run_command("archive", "init", genesis, *settings, *options)
            line = f"window_ms = {ARCHIVE_WINDOW_MS}"
            config.write_text(re.sub("window_ms = .*", line, config.read_text()))
            changes += ["--set-archive", str(key), address]
        self.run_command("validator", "propose", genesis, f"--output={proposal}", *changes)
        approvals = [self.get_node_path(item, "approval.json") for item in self.validators]
        for approval in approvals:
            options = (f"--key={approval.with_name('key.json')}", f"--output={approval}", genesis)
            self.run_command("validator", "approve", *options, proposal)
        certificate = self.directory / "registration.json"
        options = (f"--key={self.operator_key_path}", f"--certificate={certificate}", genesis)
        self.run_command("validator", "submit", *options, proposal, *approvals)

    def recover_chain(self) -> None:
        """Run the steps of `dalton chain recover` at every validator. All must be stopped."""

        def run_step(step: str, validator: int, *arguments: str | Path) -> None:
            config = self.get_node_path(validator, "config.toml")
            self.run_command("chain", "recover", step, f"--config={config}", *arguments)

        proposal = self.directory / "recovery.proposal"
        reports, approvals = (
            [self.get_node_path(item, name) for item in self.validators]
            for name in ("recovery.report", "recovery.approval")
        )
        for validator in self.validators:
            run_step("export", validator, f"--output={reports[validator]}")
        run_step("propose", 0, *reports, f"--output={proposal}")
        for validator in self.validators:
            run_step("approve", validator, proposal, f"--output={approvals[validator]}")
        for validator in self.validators:
            run_step("install", validator, proposal, *approvals)

    def start_validators(self, validators: Iterable[int]) -> None:
        for validator in validators:
            command = "archive" if validator < 0 else "node"
            config_path = self.get_node_path(validator, "config.toml")
            with self.get_node_path(validator, "node.log").open("a") as log:
                self.processes[validator] = subprocess.Popen(
                    [self.binary, command, "start", "--config", config_path], stdout=log, stderr=log
                )

    def restart_with_private_reads(self, validator: int) -> str:
        """Return the validator's HTTP address."""
        path = self.get_node_path(validator, "config.toml")
        address = f"127.0.0.1:{self.reserve_port()}"
        line = f'http_listen_address = "{address}"'
        path.write_text(re.sub("read_access = .*", line, path.read_text()))
        self.kill_validators({validator} & self.processes.keys())
        self.start_validators([validator])
        return address

    def signal_validators(self, validators: Iterable[int], signal_number: int) -> None:
        for validator in validators:
            self.processes[validator].send_signal(signal_number)

    def kill_validators(self, validators: Iterable[int]) -> None:
        processes = [self.processes.pop(validator) for validator in validators]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def list_exited_validators(self) -> list[int]:
        return [
            index for index, process in self.processes.copy().items() if process.poll() is not None
        ]

    def delete_data(self, validator: int) -> None:
        shutil.rmtree(self.get_node_path(validator, "data"))
