"""Encodings that no shared vector covers."""

from io import BytesIO

import pytest

from dalton_ledger.codec import ValidatorMask, get_codec
from dalton_ledger.errors import FormatError


def test_validator_mask_round_trip_and_order() -> None:
    mask = get_codec(ValidatorMask)
    encoding = (1 << 127 | 1 << 3).to_bytes(16, "little")
    assert mask.encode(mask.from_json([3, 127])) == encoding
    assert mask.decode(BytesIO(encoding)) == (3, 127)
    for indexes in ([3, 3], [4, 3], [128]):
        with pytest.raises(FormatError):
            mask.from_json(indexes)
