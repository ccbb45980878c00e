# Keys that are not curve points

## Problem

About half of all 32-byte strings are not Ed25519 points. Release 0.2.0 registered them, and money sent to one was lost. Refusing new
registrations is simple. The decision was how to stop payments to the accounts that exist already.

## Options

Only the last was built, and none was timed.

| Option | Cost |
| --- | --- |
| Decompress the recipient's key in every transfer | A field exponentiation per transfer on the protocol thread |
| Cache the answer per account | The same for most transfers after every restart |
| Check all accounts at every start | Start time grows with the accounts |
| List such accounts in the state | Chosen. All accounts are checked when a state of rules version 1 is loaded or replayed, and a transfer looks up a set that is normally empty. |

## What the ledger does not check

- The account table of a chain that starts under rules version 2. Only test networks write one, from keys that they derive. The accounts in the
  genesis file itself are checked, and the commands that write it refuse such keys.
- The entries of a bidder list, which would be 400 decompressions per transaction. Such a key cannot bid, so no money is at stake. The
  command line and both clients refuse it, to catch the typing error.
