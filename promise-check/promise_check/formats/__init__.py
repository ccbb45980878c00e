"""Encodings, signatures and proofs, as in docs/formats.md and docs/client-protocol.md."""
