"""The dataclasses have the fields and values that the OpenAPI document gives the Rust types."""

import dataclasses
from typing import Any, Literal, get_args, get_origin, get_type_hints

import pytest

from dalton_ledger import (
    Account,
    AccountLimits,
    CreditUsage,
    EventCertificate,
    OpenBid,
    TransactionCertificate,
)
from dalton_ledger.operations import Operation

from .cluster import Cluster, fetch_json


def list_alternatives(schema: Any, schemas: Any) -> list[Any]:
    """Resolves references and unions, without `null`."""
    if "$ref" in schema:
        return list_alternatives(schemas[schema["$ref"].rpartition("/")[2]], schemas)
    if members := schema.get("oneOf") or schema.get("anyOf"):
        return [found for member in members for found in list_alternatives(member, schemas)]
    return [] if schema.get("type") == "null" else [schema]


def compare_type(annotation: Any, schema: Any, schemas: Any) -> None:
    alternatives, arguments = list_alternatives(schema, schemas), get_args(annotation)
    if get_origin(annotation) is Literal:
        values = {
            value for found in alternatives for value in found.get("enum", [found.get("const")])
        }
        assert isinstance(arguments[0], int) or values == set(arguments)
    elif get_origin(annotation) is tuple:
        compare_type(arguments[0], alternatives[0]["items"], schemas)
    elif type(None) in arguments:
        compare_type(arguments[0], schema, schemas)
    elif arguments:
        variants = {found["properties"]["kind"]["const"]: found for found in alternatives}
        for variant in arguments:
            compare_type(variant, variants.pop(variant.KIND), schemas)
        # Validators and archives have operations of their own.
        assert annotation == Operation or not variants
    elif dataclasses.is_dataclass(annotation) and not hasattr(annotation, "from_text"):
        hints, properties = get_type_hints(annotation), alternatives[0]["properties"]
        names = {field.name for field in dataclasses.fields(annotation)}
        assert names == properties.keys() - {"kind"}, annotation
        for name in names:
            compare_type(hints[name], properties[name], schemas)


@pytest.mark.parametrize(
    "annotation",
    [
        Account,
        AccountLimits,
        CreditUsage,
        EventCertificate,
        OpenBid,
        Operation,
        TransactionCertificate,
    ],
)
def test_dataclasses_match_the_rust_types(cluster: Cluster, annotation: Any) -> None:
    schemas = fetch_json(cluster.endpoints[0], "/v1/openapi.json")["components"]["schemas"]
    compare_type(annotation, schemas[getattr(annotation, "__name__", "Operation")], schemas)
