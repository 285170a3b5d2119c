# The main job on five separate machines

## The question

All figures with a network delay come from one machine, where a TUN device holds each loopback packet for a fixed time.
That model lacks four things: TLS, jitter, separate kernels, and a failure in which nobody sends a TCP reset.

**Do the results with the local delay hold on a real network, also when the leader's machine vanishes?**

The smallest cluster that answers this has five machines for the nodes and one for the generator.
