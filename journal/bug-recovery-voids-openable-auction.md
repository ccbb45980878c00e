# A recovery voided an auction whose key was not lost

**Found by** an independent model tester, on processes.

**Symptom.** One validator was down during a key generation, and another lost its disk later. With both reports, the recovery voided the auction as `shares_lost`. Without the first one's report it settled.

**Cause.** `list_lost_keys` took "has no log" for "cannot compute its share". That depends only on whether the selected dealers revealed its dealings on the ledger.

**Fix.** A reporter's share is lost if its disk lacks it and one of the key's dealer logs has an acknowledgement in place of the dealing. The log no longer matters, so a validator that has its log but no secrets now counts as lost too, and a second export changes nothing.

**Test.** `a_share_that_the_ledger_reveals_is_not_lost` in `cluster/chain_recovery.rs`.

**Cost.** None. Validators that approve one proposal must run the same release, as before.

**A related fault,** which a tester found by reading. The recovery block records each lost disk as a rejoin, and ignored a refusal by the rejoin backoff. Those shares then counted as available when a validator was removed. From rules version 5 a recovery ends the backoff first. Test: `shares_that_a_recovery_reports_lost_count_as_lost_also_during_a_rejoin_backoff`.

**Open: an unreported loss.** If a key is lost only together with the disk of a validator that sent no report, the recovery cannot void its auctions: that disk may return intact. Its later `Rejoin` does not show the loss either, because
a validator with a damaged log and intact shares sends the same. Voiding on it would repeat this bug. So the reshare stays pending, and validators are not ready, until those auctions are cancelled or time out. A fix needs a new operation that reports lost shares.
`known_issue_validators_become_ready_after_an_unreported_loss_of_a_sealing_key` is an expected failure.
