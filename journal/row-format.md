# One row format for the parser and the write buffer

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

## Packing, which halved the bytes and saved no CPU

Over half of those 100 bytes are the key, and most of a key repeats the row before. Adding up the copies, checksums
and socket calls in a profile put about 790 ns of a row's 2,250 on its bytes. So `1112489` codes each label text and
timestamp against the previous row, from the gateway's frame to the moment a storage node applies it. That gives up
"no re-encoding" for an expected gain of 11%. In a loop of its own, packing took 69 ns a row and unpacking 40.

The commit before and this one then ran side by side, three times, on a machine with a load of about 70 on 32 cores
(3M series, shuffled, 15 s after 20 s of warm-up, every point checked). Thousands of points per CPU-second:

| Load | Plain | Packed | Bytes a row |
| --- | --- | --- | --- |
| Line protocol, 5M points/s | 2,315; 2,031; 1,923 | 2,329; 2,060; 1,907 | 102 to 59 |
| Remote write, 1M samples/s | 365; 320; 335 | 360; 306; 334 | 74 to 30 |

The guess was wrong. Log nodes used 3 to 20% less CPU, and gateways and storage nodes spent all of it, or for remote
write a little more. The p99 wait was no better, and in the line protocol runs worse (150, 57 and 118 ms against 67,
51 and 82), on a machine too busy to say why. It was not measured on a quiet machine or at full speed.

It stays for the bytes alone: three disks and every link carry 43 to 60% less, and a topic's budget holds about twice the
rows before it forces flushes. Anyone who wants the code gone loses no speed by removing the packer; the unpacker must stay for
as long as a log may hold such entries.
