"""Encodings, signatures and proofs, as docs/formats.md and docs/client.md define them."""
