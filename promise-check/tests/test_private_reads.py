"""A validator without a recent commit answers 503, which neither grants nor denies a read."""

import time
from http import HTTPStatus
from unittest.mock import Mock

import pytest

from promise_check.local import privacy


@pytest.mark.parametrize(
    ("timeout_s", "expected"), [(60, HTTPStatus.FORBIDDEN), (-1, HTTPStatus.SERVICE_UNAVAILABLE)]
)
def test_unavailable_read_is_repeated_until_the_timeout(
    monkeypatch: pytest.MonkeyPatch, timeout_s: int, expected: HTTPStatus
) -> None:
    statuses = HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.FORBIDDEN, HTTPStatus.OK
    monkeypatch.setattr(privacy, "fetch_path", Mock(side_effect=[(it, b"") for it in statuses]))
    deadline = time.monotonic() + timeout_s
    assert privacy.fetch_answer("address", "/path", None, deadline) == (expected, b"")
