"""Hardware keys in a forked process."""

import subprocess
import sys
from pathlib import Path

import pytest

from .test_exchange import SIGN_INIT_INDEX, compile_module, hsm_key

__all__ = ["hsm_key"]

# The module reports each signature on descriptor 2, and then waits for a byte on descriptor 0.
FORKING_SOURCE = """
import os, signal, sys, threading
from dalton_ledger import PrivateKey, Transaction, operations
key = PrivateKey.open_pkcs11(sys.argv[1])
(reports, report_end), (input_end, permits) = os.pipe(), os.pipe()
os.dup2(report_end, 2), os.dup2(input_end, 0)
def sign_transfer():
    Transaction.sign(key, bytes(32), operations.Transfer(key.account, 1), 1)
def sign_in_child():
    if not os.fork():
        signal.alarm(60)
        try:
            print(sign_transfer() or "signed", flush=True)
        except OSError as error:
            print(error, flush=True)
        os._exit(0)
    os.wait()
(thread := threading.Thread(target=sign_transfer)).start()
assert os.read(reports, 8) == b"blocked\\n"
sign_in_child()
os.write(permits, bytes(2))
thread.join()
sign_in_child()
"""


@pytest.mark.usefixtures("hsm_key")
def test_child_gets_an_error_only_after_a_fork_during_a_signature(tmp_path: Path) -> None:
    prologue = 'char byte; if (call_count++ && write(2, "blocked\\n", 8)) read(0, &byte, 1)'
    uri = compile_module(tmp_path, SIGN_INIT_INDEX, prologue)
    output = subprocess.check_output([sys.executable, "-c", FORKING_SOURCE, uri], text=True)
    during_call, after_call = output.splitlines()
    assert "was forked" in during_call
    assert after_call == "signed"
