# Tidewire's day at full size, through its faults

## The questions

150 storage nodes fill one machine of 32 cores when calm. There a recovery lacks cores before it meets the store's limit, and no log loses an unsynced write. So these need separate machines:

1. Where does the day's time go after merges have begun and a full hour of panels is real? Does it keep its speed for 75 minutes?
2. On a store with twice the capacity that the calm day uses, how long do a zone's loss, a restart of every node and the store's return hold writes and rules? What is the first limit in each?
3. How does 0.9.0 do on the same machines?

The smallest cluster that answers them is that of [the run of 0.9.0](recovery-on-a-tight-store.md), with a larger store.
