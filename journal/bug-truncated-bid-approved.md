# Owners approved a bid with a truncated payload

**Found by** an independent model tester, on real processes. A proposer removed the last byte of an amendment's payload. `transaction approve --json` and Python's `with_approval` signed it with no warning. The ledger stored it as malformed, which ended the account's valid bid.

**Cause.** `open_bid` refused only a payload with a sealed bid's length, because an auction from `announce_auction` takes any. The [check of the sealing key](bug-proposed-bid-sealed-to-another-key.md) then skipped it. Only the text output warned, after signing.

**Fix.** `open_bid` refuses every bid that the file's `bid_disclosure` does not open. The exception and its warning are deleted. Refusing only files that have a disclosure was rejected, because the proposer can remove it.

**Test.** `test_bid_with_a_truncated_payload_is_not_approved`, with and without the disclosure, in Python and with the command.

**Cost.** The clients no longer approve an opaque bid for an auction from `announce_auction`, because an offline approver cannot tell the auction's kind. An account with several owners sends it with a key that has the scope `bid`.
