# The simulator charges for computation

The simulator charged only two verification workers, so it passed 200,000 tx/s where [64 machines](throughput-on-machines.md) ran out of CPU time.

With `validators.cpu_count`, the network, protocol and execution threads are serial queues, and all work also enters one queue that is `cpu_count` times as fast. Only the workers wait for that
queue, because the other threads preempt them. Without the key nothing changes, so every seed replays as before. A scheduler with real preemption would need an event per context switch, and was not built.

The costs are the first cluster's CPU times at 200,000 tx/s, divided by about 42,000 packets/s in each direction: 0.48 cores give the network thread 5.7 µs per packet, and 0.37 give the protocol thread 8.8 µs
per received packet. Execution and admission are rough fits to the third cluster. The tunnel took about 11 µs per packet, which `packet_overhead_us` adds.

**Not validated.** No prediction of the highest rate has been compared with a cluster. The model has no idle cost, no steal time, and no delay of sent packets.
