# A key with only the scope `transfer` could not look up its transfer

**Found by** an independent model tester, on real processes. After status 5 the manual asks for `transaction get`. With such a key, that exited with 1 exactly when the transfer had committed.

**Cause.** The reply holds the transaction, which is private. The command keeps no bytes of it, so it cannot prove possession or submit it again, as the libraries' users can.

**Fix.** If its key is denied, the command builds the certificate from the blocks' entries, which are public. Nodes reveal nothing new. Without a key it still asks for one.

**Tests.** `test_key_without_read_scope_gets_the_certificate_of_its_transfer`. For another account's bid, `no_interface_shows_an_account_to_another_reader` expected status 1 from this command, and now expects a report without the transaction.

**Cost.** Such a lookup reads the entries of up to 120 s of blocks.
