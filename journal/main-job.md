# The main job, its target, and the shape of the system

## The problem

A grid operator sends 5M points/s over 30M series and moves regions all day. Many things could be
made fast. We chose one number to optimise: **acknowledged points per CPU-second over every process,
with three synced copies, regions moving, and a p99 wait of at most 100 ms.** Second is the write
pause of a move or failover.

Why CPU and not points/s: points/s rewards buying cores, and the operator pays for 150 nodes. Why
with moves: an engine that is fast only while placement stands still does not do this job.

The starting design measured peers at 0.37 to 0.40M points per CPU-second (VictoriaMetrics, nothing
synced), 0.78 to 0.91M (QuestDB, one synced copy) and 2.1 to 3.3M (QuestDB, no sync), against 21 to
26M for a bare parse-and-append loop. Twice the fastest is about 5M, or 2 µs for a ten-field row
including four network hops, three disk writes, the flush and compaction. That budget decided most of
what follows, before any code existed.

## Decisions made up front

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is looked up? | A series (metric and labels), or a row's labels without the metric name | Labels only. One look-up serves ten fields, and `a_b`+`c` and `a`+`b_c` need no special case, since a schema lists full metric names |
| How often are rows encoded? | At each hop, or once | Once, at the gateway. The same bytes are the frame, the log entry and the buffer's input |
| How do values travel? | Doubles, or the decimal as written | Mantissa and scale. The parser skips the conversion to double, entries shrink, and the flush gets scaled integers without searching for a scale |
| Where are metric names kept? | A dictionary for each region in the log, a 64-bit hash of the schema, or inline in each batch | Inline. A dictionary is state that every checkpoint and replay would have to carry, and a hash can collide. The cost is about 100 bytes a batch, which matters only when batches are single rows, where messages cost more than bytes anyway. Reasoned, not measured |
| How many deciding threads? | Several loops a process, each owning regions, or one | One, with pools for heavy work. The estimate was 0.5 µs a row on a storage node's loop, so 20M points/s a process. It spares addressing by loop, and a memory budget shared between threads |
| What does the network promise? | Ordered connections, or nothing | Nothing, with a disconnect as a mere hint. Every protocol then has to survive the simulator's loss and reordering, and a reconnect is no special case |
| How do nodes find each other? | Lists of peers in flags, or the object store | The store. Log recovery has to read it anyway, and every role then starts from four flags |
| Hand-written message codecs? | By hand, protobuf, or derived from records | Derived by reflection, with hot data as packed slices. The cost is paid once a frame, not once a row |

## A wrong guess

The first design of a move had the old leader step down before the target claimed. It turned out to
be unnecessary: the claim alone fences the old leader, and leaving the step out means that a target
which dies before claiming pauses nothing.
