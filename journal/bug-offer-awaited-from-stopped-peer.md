# A snapshot offer was awaited from a stopped peer

**Found by** reading the code, after a run of `promise-check` in which a validator with an empty disk waited 9.5 s after a joint restart before it downloaded a snapshot.

**Cause.** A request for an offer waited for its timeout of 4 s even if its peer had stopped.

**Fix.** The request ends once its peer is unreachable.

**Not shown.** That run was not reproduced, and this explains at most 4 s of it. Two other waits are by design: a snapshot that skips few blocks is taken only after 5 s
without a commit, and a download whose snapshot the peers have deleted is abandoned after 8 s.

**Test.** `an_offer_is_not_awaited_from_a_peer_that_has_stopped`.
