# An Ed25519 library for each processor

## Problem

Without AVX-512 IFMA, `commonware-cryptography-curve25519` runs portable code. On Zen 3, signatures took 1.15 to 1.25 of a validator's 1.4 cores at
40,000 tx/s, and each block waited 20 to 57 ms for them.

## Options

| Library | Verdict |
| --- | --- |
| `commonware-cryptography::ed25519`, on `curve25519-dalek` with AVX2 | Chosen without IFMA. It applies ZIP-215, combines repeated signers, accepts decompressed keys, and was already a dependency. |
| `ed25519-zebra` | The same arithmetic, but its batch verifier decompresses every key itself. Not measured. It stays the tests' independent reference. |
| A batch equation of our own | Not built: it would be hand-written cryptography. |

`cargo bench -p dalton-types --bench signature_cost`, in µs per signature, best of three, on a busy Zen 4. For the last two columns a preloaded library hid
AVX-512 from `CPUID`. Neighbouring runs differed by up to 25%.

| Signers | Group | IFMA | Portable | AVX2 with the key cache |
| --- | --- | --- | --- | --- |
| 64 | 1 | 24 | 60 | 46 |
| 64 | 8 | 18 | 73 | 30 |
| 64 | 43 | 12 | 49 | 26 |
| 64 | 2,048 | 4.7 | 13.7 | 10.8 |
| 1,000,000, Zipf 1.0 | 2,048 | 6.6 | 26.0 | 18.7 |
| 1,000,000, uniform | 43 | 13.5 | 44 | 27 |
| 1,000,000, uniform | 2,048 | 6.3 | 23.7 | 21.4 |

The gain is largest in small groups, which votes and admission have. The cache has 32,768 slots, so it hardly hits with uniform senders. Its own gain was not isolated.

## Result

16 validators on an idle 32-vCPU Zen 3 host, 40,000 tx/s, every signature verified, 5 s measured, alternately. The later build also has QUIC and chunks, which cost about 0.09 cores here.

| Load | Release | Cores | p99, ms | Wait for verification, ms |
| --- | --- | --- | --- | --- |
| Zipf 1.0, 250 bytes | 0.2.0 | 1.42, 1.33, 1.39 | 651, 603, 606 | 32, 20, 30 |
| | Now | 1.07, 0.94, 1.01 | 557, 558, 567 | 2, 2, 5 |
| Uniform, 200 to 550 bytes | 0.2.0 | 1.53, 1.55, 1.57 | 711, 676, 3,547 | 76, 75, 97 |
| | Now | 1.24, 1.25, 1.24 | 557, 554, 567 | 3, 3, 3 |

The verification threads fell from 1.11, 1.04 and 1.01 cores to 0.66, 0.64 and 0.61, although they now decode too, and admission from 0.13 to 0.08.

**The target of 0.8 cores is missed.** It was set on a host where 0.2.0 took 1.16; the same ratio gives 0.85 there. A signature still takes 17 µs. `curve25519-dalek`
decompresses each signature's point with scalar code, and no cache can save that.

## A wrong conclusion

The first benchmark showed IFMA at 34 µs per signature, and one codegen unit brought it to 6. I took that for the cause of a regression, and the commit "Compile signature
verification as one codegen unit" says that partitioning decided it. The two builds also differed in LTO: the slow one was incremental and had none, and a profile of 0.2.0 shows the
arithmetic inlined. No gain has been shown for a release build. The small crate stays, because it lets test builds optimize this code without optimizing all of `dalton-types`.

## Confirming rejections

The IFMA library is an alpha release. A false rejection would void a batch on the validators that have IFMA, and on no others. So `curve25519-dalek` must agree with each one.
Verifying the whole group again would make an invalid batch cost about four times as much. A bisection with the IFMA library instead finds one rejected signature, in at most the group's work again, and only that one is confirmed.
If the libraries disagree on it, `curve25519-dalek` decides the group. A false acceptance is not detected. The fuzz target `ed25519` compares the two.
