# A client without a voting endpoint waited out its timeout

I sent a bid to a standby, an archive and a removed validator on processes, each as the only endpoint, with a timeout of 5 s. Only the JSON API named the cause.

| Only endpoint | Command line and Python, before | After |
| --- | --- | --- |
| A standby | 5 s, then six possible causes, or only "at most f stake" | At most 0.1 s, names the standby |
| A removed validator that still runs | 5 s, "at most f stake" | At most 0.2 s, names the removal |
| An archive's URL | 5 s for a submission, with no cause or "validator 65535" | At most 0.1 s, names the archive |

A new refusal in the binary protocol was the obvious fix. Clients of 0.4.0, which can still transfer, could not decode it. It would also cover only the standby: the client sends nothing to a validator that it knows as removed,
and fails the handshake with an archive. The client already has the verified configuration, so it derives the cause itself. That configuration can be outdated, so a standby must first have refused the very submission.

The outcome stays undetermined, because another node may hold the bytes. A removed validator that has exited is only a refused connection, which a client cannot tell from a restart.
