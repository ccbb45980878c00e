# S3 credentials and TLS keys that others could read were accepted

**Found by** a model that read the code.

**How it showed.** Both files were used whatever their mode, although a key file with such a mode is refused.

**Cause.** The check was part of the parser of key files.

**Fix.** All three are read through `files::read_private_file`.

**Cost.** A node with such a file no longer starts until `chmod 600`. That includes a key shared through a group such as `ssl-cert`,
which must be copied. `dalton-archive` now depends on `dalton-client`.

**Tests.** New cases in `location::an_invalid_location_is_refused_with_its_cause` and `http::both_ports_serve_tls_and_refuse_plaintext`.
Both failed before the fix.
