# Past the CPU: dropping slots in the kernel

## The problem

Bugs [9700](bugs/9700-few-blocks-far-past-the-cpu.md), [9802](bugs/9802-peak-flood-without-the-filter.md) and [9803](bugs/9803-small-node-in-a-flood.md) had one cause. A node that falls behind gets slower, in two ways:

- What overflows the ring comes from the sockets, at 1.2 µs a packet in place of 0.1.
- The kernel drops only the copies of finished sets. A node that is behind has finished none of the sets that are coming, so it gets all 2.4 copies of all 64 fragments.

So a node that could just hold a load never recovers from its first stall. The only cheap place to shed is the kernel.
