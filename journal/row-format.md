# One row format from the parser to the write buffer

## The problem

A point passes through a gateway, a storage node, three log nodes and a write buffer. The budget for a
ten-field row was about 2 µs over all of them, so no hop could afford to decode and encode it.

## What was chosen

- **A row is a key, a timestamp and all its values.** The key is every label but the metric name, sorted.
  Hashing, routing and look-up are paid once for ten points, and both protocols give the same bytes for
  the same series.
- **A batch defines its own schemas.** A schema registry would have shortened batches, but replay,
  followers and resends would each have needed it to be in the right state. The price is a schema in
  every batch, and a shuffled request leaves only a row or two in each. So a schema stores the
  measurement once and then the field names, rather than ten full metric names.
- **A float stays the decimal it was written as**, a mantissa and a scale. Files store scaled integers,
  so converting text to a double and back again would have been two conversions for nothing. Remote write
  sends doubles, and the gateway turns those into decimals where that is exact. A value's head byte and
  payload fit one 8-byte load.
- **Lengths sit in one fixed 32-bit word**, not in varints, so a parser can write a row before it knows
  its size. That sets the limits of 16 KiB for a key and 256 KiB for values.

On the benchmark's data a 250-byte line becomes a 100-byte row.

## What was left undone

Over half of those 100 bytes are the key, and about half of the key is label names. For a lone remote write
sample the row is 72 bytes. Moving names into the schema would cut network and log bytes by about a
third. From profiles, we estimated the saving at 7% of the cluster's CPU once the storage node has paid to rebuild each
key, and did not build it. It is the first thing to try where bandwidth, not CPU, is short.
