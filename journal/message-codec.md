Superseded in part: [the codec no longer uses the library's streams](cold-code.md#each-change).

# The codec: records stay, and the bytes become Protocol Buffers

## The problem

Messages and stored values were a record's components in order. One more component in any message
made a new wire version, so both upgrades so far needed a full stop. We wanted numbered fields from a
well-kept library, with two constraints. Hot messages carry row slices of up to megabytes, which are
copied once on sending and not at all on reading. And the deciding code switches on sealed records,
which had to stay.

## Options, measured

Encode into a reused buffer and decode to the records, on one thread. Nanoseconds of thread CPU, the
median of nine rounds after five to warm up, with bytes allocated in brackets. The messages copy the
shapes of the write frame and of replication. One run each, five at once on a busy 32-core machine, so
trust differences of a half and not of a tenth. The harness was thrown away.

| Codec | Write, 2 KiB | Write, 256 KiB | Replicate, 8 × 8 KiB | Its answer, 10 scalars | Answer's bytes |
| --- | --: | --: | --: | --: | --: |
| By position (0.3.0) | 180 (112) | 3,684 (112) | 2,446 (1,160) | 485 (488) | 35 |
| **Records on protobuf-java 4.36.2's coded streams** | 290 (400) | 3,994 (400) | 3,352 (1,488) | 665 (776) | 44 |
| Classes from `protoc`, with aliasing, mapped to records | 166 (592) | 3,953 (592) | 2,736 (3,656) | 405 (792) | 44 |
| Kryo 5.7.1 | 287 (296) | 4,339 (296) | 3,485 (1,272) | 566 (624) | 35 |
| Jackson 3.3.0 CBOR | 1,273 (3,864) | 63,144 (545,344) | 14,487 (71,240) | 1,538 (2,232) | 126 |

- **CBOR** needs the least code of ours, but copies each slice on reading: 16 times the cost of a large frame.
- **Kryo** ignored the `CompatibleFieldSerializer` that we set as its default, and gave records its
  `RecordSerializer`, which writes no field names or numbers. It would not have solved the problem.
- **Generated classes** are the fastest with numbered fields, and the standard choice. But each message
  would exist three times: in a `.proto` file, as a record, and in a mapping each way. Dropping the
  records would cost the exhaustive switches. We had guessed that builders would be slower than
  reflection; they were not.
- **Chosen:** the library does tags, varints and skipping, and about 650 lines of ours map records to
  fields. It costs 0.1 to 0.2 µs more than before for a small message and 0.9 µs for a batch of eight
  entries, and nothing for each byte. No record needed an edit.

Avro and Fory were not measured.

## Choices within it

**Field numbers are positions.** An annotation on each component would allow removal and reordering,
at the price of a number on every line. A field can only go last, and one that is retired stays. The
danger is a silent swap of two `long`s, so `SchemaTest` compares names as well as types with the
last release's schema. It compares by structure from each protocol and format down, so classes may be
renamed or moved.

**Nested messages are delimited,** by a start and an end tag, as protobuf's editions allow. A length
in front would need a second reflective pass to size each message, or a copy to make room for it.

**An unknown kind drops the whole message.** Skipping one unknown element of a list would be wrong
for log entries. Every protocol already survives a lost message.

**Stored records gain no fields,** though the encoding allows it: an old node that rewrote such a
record would silently drop them. They take a new version at a new [format level](format-level.md).

## What went wrong

The first version took only records and sealed interfaces at the top. Cluster settings had just begun
to code lone numbers, and broke until that was allowed again.

The handshake's proof was computed over the decoded hello, coded again. A later release's extra
field would have vanished from one end's copy and failed the proof, so it now covers the bytes as sent.
