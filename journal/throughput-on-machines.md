# Throughput on separate machines

## The questions

At 200,000 tx/s a validator needs about two cores, so a 32-core host carries at most 16 of them, and only 7 were ever shown to hold that rate. Release 0.4.0 failed at
it on 64 machines with half of their cores idle. Three questions remain that one host cannot answer:

1. With 63 peers, 1,500-byte packets and a disk per validator, which thread or sync stops a four-core validator at 200,000 tx/s?
2. Do those machines carry the full `cutoff-peak`, at the default capacity?
3. At 40,000 tx/s, which stage holds the 12% over the network's floor?

Sixteen machines would answer the second. The first and third depend on the number of peers, so the cluster has 64 validators and one client machine per region.
