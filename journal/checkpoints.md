# Checkpoints

## The problem

Keys of a past validator set can sign a second chain. A running client refused it once it had seen the true successor, but every
`dalton` command started again from the genesis file, and `dalton verify` trusted whatever proofs the certificate carried.
The test restarts four real validators from genesis after an update. With the genesis file alone, both the extended old term and a forged successor verify.

## Options

| Option | Cost | Chosen |
| --- | --- | --- |
| A file with only the newest configuration and its block | Small, but it cannot judge a certificate from an earlier term, and certificates carry all proofs from genesis anyway | No |
| A second file and a `--checkpoint` option | 20 callers load a genesis file, and one that forgets the option is unprotected. `archive verify` already has a `--checkpoint` | No |
| The genesis file with one more field, outside the chain id | About 7 KB of proof per update with 64 validators. No caller changes | Yes |

The genesis context carries the verified chain, so `certificate.verify(&context)` enforces it without a new argument.
A `ConfigurationChain` treats it as a constraint, and does not start with its proofs: an archive decides from that chain which proofs its store lacks.

The term is looked up by the number of proofs in the certificate, not by the header's `configuration_hash`. Votes can be for a descendant, so retired keys
could sign a child of a header that names the current configuration.

Commands keep one immutable file per change. Replacing a single file would let a slower process overwrite a newer checkpoint.
Offline verification reads the store and never writes it, or one forged certificate would poison it. A client that has first met a forged chain does store it;
a true checkpoint then conflicts with the store, and the error says to delete it. The Rust client writes nothing unless asked, because it takes no files at all.

## History within a term

Retired keys can still sign a different block for a height and time inside their own term. A certificate issued then cannot prove that it is an ancestor of a later
checkpoint, so no offline check of existing certificates can separate the two. An online check would need an accumulator of all header hashes in the header, which
chains of earlier releases lack, and a node that serves its proofs after pruning. It was not built. `archive verify` does check every parent hash up to the archive's end.
