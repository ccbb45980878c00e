# Keys that are not curve points

## Problem

About half of all 32-byte strings are not Ed25519 points. Release 0.2.0 registered them, and money sent to one was lost. Refusing new
registrations is simple. The decision was how to stop payments to the accounts that exist already.

## Options

Only the last was built.

| Option | Cost |
| --- | --- |
| Decompress the recipient's key in every transfer | A field exponentiation per transfer on the protocol thread |
| Cache the answer per account | The same for most transfers after every restart |
| Check all accounts at every start | Start time grows with the accounts |
| List such accounts in the state | Chosen. All accounts are checked when the genesis state or a state of rules version 1 is loaded, and a transfer looks up a set that is normally empty. |

The genesis state includes the account table. Its 1,000,000 keys took 5.7 to 12.5 s on one core of a busy host, and 0.8 to 1.6 s on its 32 cores. A Jacobi symbol
from `crypto-bigint` was expected to be faster than decompression, but took 12 to 14 µs per key against 5 to 7.

## What the ledger does not check

- The entries of a bidder list, which would be 400 decompressions per transaction. Such a key cannot bid, so no money is at stake. The
  command line and both clients refuse it, to catch the typing error.
