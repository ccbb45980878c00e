"""Every control of an exchange, through the client and through the JSON API."""

import ctypes
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from urllib.request import urlopen

import pytest

from dalton_ledger import AccountKey, Client, PrivateKey, Roles, Scopes, Transaction
from dalton_ledger import operations as operation
from dalton_ledger.auctions import Voided

from .cluster import (
    BID,
    DALTON,
    DAY_MS,
    Cluster,
    create_terms,
    fetch_json,
    run_dalton,
    start_cluster,
    wait_until,
)

HSM_URI = "pkcs11:token=bank;object=bidder?module-path=/usr/lib/softhsm/libsofthsm2.so"


@pytest.fixture(scope="module")
def hsm_key(tmp_path_factory: pytest.TempPathFactory) -> Iterator[PrivateKey]:
    token_directory = tmp_path_factory.mktemp("tokens")
    config_file = token_directory.with_suffix(".conf")
    config_file.write_text(f"directories.tokendir = {token_directory}\n")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SOFTHSM2_CONF", str(config_file))
        patch.setenv("DALTON_PKCS11_PIN", "1234")
        options = ["--init-token", "--free", "--label=bank", "--pin=1234", "--so-pin=5678"]
        subprocess.run(["softhsm2-util", *options], check=True)
        run_dalton("key", "generate", "--output", HSM_URI)
        yield PrivateKey.open_pkcs11(HSM_URI)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A halt would affect the tests that share a cluster."""
    with start_cluster(tmp_path, "--validators", 1) as started_cluster:
        yield started_cluster


def sign_and_verify_transfer(key: PrivateKey) -> None:
    transaction = Transaction.sign(key, bytes(32), operation.Transfer(key.account, 1), 1)
    assert Transaction.from_bytes(transaction.encoding) == transaction


def test_hardware_key_reports_a_failure_and_works_again_with_its_module(
    hsm_key: PrivateKey,
) -> None:
    module = ctypes.CDLL(HSM_URI.rpartition("=")[2])
    config_file = Path(os.environ["SOFTHSM2_CONF"])
    config = config_file.read_text()
    assert module.C_Finalize(None) == 0
    config_file.write_text("directories.tokendir = /nonexistent\n")
    try:
        with pytest.raises(OSError, match="PKCS #11"):
            sign_and_verify_transfer(hsm_key)
    finally:
        config_file.write_text(config)
    sign_and_verify_transfer(hsm_key)


def test_hardware_keys_work_again_after_an_outage_of_their_storage(hsm_key: PrivateKey) -> None:
    directory = Path(os.environ["SOFTHSM2_CONF"]).with_suffix("")
    other_key = PrivateKey.open_pkcs11(HSM_URI)
    moved = directory.rename(directory.with_suffix(".absent"))
    try:
        with pytest.raises(OSError, match="PKCS #11"):
            sign_and_verify_transfer(hsm_key)
    finally:
        moved.rename(directory)
    for key in hsm_key, other_key, hsm_key, PrivateKey.open_pkcs11(HSM_URI):
        sign_and_verify_transfer(key)


RESETTING_SOURCE = """
import sys
from contextlib import suppress
from pathlib import Path
from dalton_ledger import PrivateKey, _native
directory, chain_id = Path(sys.argv[1]), bytes(32)
sealing_key, *uris = sys.argv[2:]
fund, bank = map(PrivateKey.open_pkcs11, uris)
def derive_seed(key):
    arguments = chain_id, bytes(32), bytes.fromhex(sealing_key)
    return _native.BidSealer.for_proposals(key._key, *arguments)[1]
expected = derive_seed(fund)
moved = directory.rename(directory.with_suffix(".absent"))
with suppress(OSError):
    derive_seed(bank)
moved.rename(directory)
derive_seed(bank)
assert derive_seed(fund) == expected
"""
G1_GENERATOR = (
    "97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac58"
    "6c55e83ff97a1aeffb3af00adb22c6bb"
)


def test_reset_of_a_module_changes_no_sealing_secret(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (directory := tmp_path / "tokens").mkdir()
    (tmp_path / "conf").write_text(f"directories.tokendir = {directory}\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(tmp_path / "conf"))
    monkeypatch.setenv("DALTON_PKCS11_PIN", "1234")
    uris = {label: HSM_URI.replace("bank", label) for label in ("fund", "bank")}
    for label, uri in uris.items():
        options = ["--init-token", "--free", f"--label={label}", "--pin=1234", "--so-pin=5678"]
        subprocess.run(["softhsm2-util", *options], check=True)
        run_dalton("key", "generate", "--output", uri)
    arguments = str(directory), G1_GENERATOR, *uris.values()
    subprocess.run([sys.executable, "-c", RESETTING_SOURCE, *arguments], check=True)


# Forwards to SoftHSM, except the function with the index INDEX, which runs PROLOGUE first.
MODULE_SOURCE = """
#include <dlfcn.h>
#include <unistd.h>
typedef unsigned long Word;
typedef Word (*Function)();
static struct FunctionList { unsigned char version[2]; Function functions[68]; } list, *original;
static int call_count;
static Word intercept_call(Word first, Word second, Word third, Word fourth) {
    PROLOGUE;
    return original->functions[INDEX](first, second, third, fourth);
}
Word C_GetFunctionList(struct FunctionList **result) {
    void *module = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    ((Word (*)(void *))dlsym(module, "C_GetFunctionList"))(&original);
    list = *original;
    list.functions[INDEX] = (Function)intercept_call;
    *result = &list;
    return 0;
}
"""
LOGIN_INDEX, SIGN_INIT_INDEX = 18, 42


def compile_module(directory: Path, function_index: int, prologue: str) -> str:
    """Returns the URI of the key in that module."""
    module = directory / "module.so"
    compiler = ["cc", "-std=gnu17", "-shared", "-fPIC", "-xc", "-o", str(module), "-"]
    macros = f"-DINDEX={function_index}", f"-DPROLOGUE={prologue}"
    subprocess.run([*compiler, *macros], input=MODULE_SOURCE, text=True, check=True)
    return f"{HSM_URI.rpartition('=')[0]}={module}"


@pytest.mark.usefixtures("hsm_key")
@pytest.mark.parametrize("error_code", [0x5, 0x102], ids=["general_error", "pin_not_initialized"])
def test_hardware_key_opens_after_transient_errors(tmp_path: Path, error_code: int) -> None:
    uri = compile_module(tmp_path, LOGIN_INDEX, f"if (call_count++ < 4) return {error_code}")
    subprocess.run([DALTON, "key", "show", uri], check=True)


@pytest.mark.usefixtures("hsm_key")
def test_signal_ends_a_command_whose_hardware_key_blocks(cluster: Cluster, tmp_path: Path) -> None:
    # Each signature after that of the key's opening reports itself and blocks.
    prologue = 'char byte; if (call_count++ && write(2, "blocked\\n", 8)) read(0, &byte, 1)'
    uri = compile_module(tmp_path, SIGN_INIT_INDEX, prologue)
    options = f"--key={uri}", f"--genesis={cluster.genesis_file}"
    with subprocess.Popen(
        [DALTON, "transfer", "--to=bob.key", "--amount=1.00", "--timeout=120s", *options],
        cwd=cluster.directory,
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as process:
        assert process.stderr is not None
        assert b"blocked\n" in iter(process.stderr.readline, b"")
        process.terminate()
        assert process.wait(timeout=60) == 130


def test_open_hardware_key_admits_no_wrong_pin(
    hsm_key: PrivateKey, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert PrivateKey.open_pkcs11(HSM_URI).public_key == hsm_key.public_key
    monkeypatch.setenv("DALTON_PKCS11_PIN", "4321")
    with pytest.raises(OSError, match="PIN is incorrect"):
        PrivateKey.open_pkcs11(HSM_URI)
    sign_and_verify_transfer(hsm_key)


@pytest.mark.usefixtures("hsm_key")
def test_threads_open_the_first_hardware_keys_of_a_process_concurrently() -> None:
    source = f"""
from concurrent.futures import ThreadPoolExecutor
from dalton_ledger import PrivateKey
list(ThreadPoolExecutor(4).map(PrivateKey.open_pkcs11, [{HSM_URI!r}] * 4))
"""
    for _ in range(20):
        subprocess.run([sys.executable, "-c", source], check=True, timeout=180)


@pytest.mark.parametrize("is_json", [False, True])
def test_exchange_day(cluster: Cluster, client: Client, hsm_key: PrivateKey, is_json: bool) -> None:
    token = cluster.create_token(0)

    def submit_transaction(transaction: Transaction) -> bytes:
        if is_json:
            body = json.dumps({"transaction": transaction.encoding.hex(), "wait_ms": 60_000})
            with urlopen(f"{endpoint.address}/v1/transactions", body.encode()) as response:
                entry = json.load(response)["certificate"]["inclusion"]["entry"]
            assert entry["result"] in ("applied", "bid_in_time")
            stored = fetch_json(endpoint, f"/v1/transactions/{entry['id']}", token)["transaction"]
            assert stored["body"]["operation"]["kind"] == transaction.body.operation.KIND
        else:
            client.execute_transaction(transaction)
        return transaction.id[-32:]

    def execute_operation(key: PrivateKey, request: operation.Operation) -> bytes:
        return submit_transaction(*client.sign_transactions(key, [request]))

    exchange, first_key, endpoint = cluster.operator, PrivateKey.generate(), cluster.endpoints[0]
    bank, cents = first_key.account, BID.amount_cents
    owner, desk = (PrivateKey.generate().with_account(bank) for _ in range(2))
    execute_operation(exchange, operation.RegisterAccount(bank, Roles()))
    execute_operation(exchange, operation.SetAccountName(bank, "First Bank"))
    execute_operation(exchange, operation.SetRoles(bank, Roles(auditor=True)))
    execute_operation(exchange, operation.IssueMoney(bank, cents, "FW 1"))
    execute_operation(exchange, operation.RedeemMoney(300, "FW 2"))
    execute_operation(exchange, operation.FreezeAccount(bank))
    execute_operation(exchange, operation.RecoverAccount(bank, owner.public_key))
    wait_until(lambda: (it := client.get_account_profile(bank)) and it.keys[0].public_key != bank)
    execute_operation(exchange, operation.UnfreezeAccount(bank))
    execute_operation(owner, operation.AddKey(AccountKey(desk.public_key, Scopes(bid=True))))

    wrong_id = cluster.create_auction(client, DAY_MS // 2)
    submit_transaction(*client.seal_bids(desk, wrong_id, [BID]))
    execute_operation(owner, operation.RotateKey(desk.public_key, hsm_key.public_key))
    assert not client.list_open_bids(wrong_id, bank)
    execute_operation(exchange, operation.HaltMarket())
    execute_operation(exchange, operation.CancelAuction(wrong_id))
    execute_operation(exchange, operation.ResumeMarket())
    assert isinstance(client.wait_for_result(wrong_id).value.phase, Voided)

    terms = create_terms(client.get_time_ms() + 6000)
    first_id, cutoff_ms = client.create_auction(exchange, terms), terms.clearing.cutoff_ms
    execute_operation(exchange, operation.PostponeAuction(first_id, cutoff_ms + 1000))
    terms = replace(create_terms(cutoff_ms + 2000), refinances=first_id, reference="Roll-over")
    second_id = execute_operation(exchange, operation.CreateAuction(terms))
    for auction_id in first_id, second_id:
        submit_transaction(*client.seal_bids(hsm_key.with_account(bank), auction_id, [BID]))
    client.wait_for_result(second_id)
    loans = {loan.id.auction_id: loan.principal_cents for loan in client.list_loans(bank)}
    assert loans == {first_id: 0, second_id: cents}

    supply = fetch_json(endpoint, "/v1/money/supply", token)["statement"]["state"]["answer"]
    assert supply["money_supply"]["redeemed_cents"] == "300"
    assert client.get_money_supply().issued_cents == cents
    profile = fetch_json(endpoint, f"/v1/accounts/{bank.hex()}/profile", token)["statement"][
        "state"
    ]
    assert profile["answer"]["account_profiles"][0]["name"] == "First Bank"
    account = client.get_account(bank)
    assert account is not None
    assert (account.balance_cents, account.roles) == (0, Roles(auditor=True))
