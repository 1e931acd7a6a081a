# Parsing by prediction

## The problem

A general line protocol parser scans every name, unescapes it, sorts the tags and looks up the fields,
for every line. Senders repeat a handful of shapes, so nearly all of that work has the same result each time.

## The design

Names form a tree: measurement, then each tag name, then each field name. A node remembers which child came
next last time, and the parser compares that child's bytes with two masked 8-byte loads. Only a miss scans.
Checks, unescaping, tag order and the schema hang on the nodes. There is no second parser for unusual lines:
they take the same path with more misses. The tree starts afresh at 8 MiB.

Bad lines are return values rather than exceptions, since a 32 MiB body can hold 16 million of them.

## Steps and their figures

One thread, the load generator's requests for 3M series, best of 30 rounds, on a shared and busy
machine. Nanoseconds a row; a line has five tags and ten fields.

| Step | Line | Gzip line | Shuffled sample | Ten samples of one device |
| --- | --: | --: | --: | --: |
| First version | 240 | 669 | 267 | 1,685 |
| libdeflate; native Snappy; labels written straight to the key | 232 | 358 | 171 | 968 |
| A short decimal read from one word | 209 | | | |

- The first number parser loaded the sign, the whole part and the fraction one after another, and the next
  field could not start until all three were counted. Finding the value's end first, and removing the
  point by a shift, took a field from 16.3 to 14.2 ns.
- Raising the JIT's inlining limits changed nothing (214 against 209 ns).
- Remote write first gathered labels, sorted them and then built the key. Senders sort them already, so the key is
  now written as they come, and sorted afterwards only if the first eight bytes of two names are out of order.
  Three changes went in together, so the table cannot say what each gave.
- Neighbouring samples with one key and time are merged into a row. Merging across a whole request was not
  built: Prometheus spreads a target's series over its shards, so there would be little to find.

## A trap in the gzip fast path

libdeflate needs the output size, which the gzip trailer gives, but its binding does not say how much input
it read. In a body of several members it decodes the first and stops. The checksum catches that, unless the
first and last members are equal, and then the ones between would vanish behind a 204. The fast path is
therefore taken only if the trailer's eight bytes appear nowhere earlier in the body. That [was not enough](bugs/gzip_fast_path_drops_members.md).

## Choices where InfluxDB's versions differ

`\\` in a name is one backslash. An empty tag value and an unescaped `=` in a tag value are errors. A quote
closes a string only if a value may end there, so one unclosed string costs one line and not the next as well.

## Checks

Jazzer ran each of three targets for two minutes (1.1M, 1.9M and 4.2M inputs) and found nothing, and did so
again after the last step in the table (1.0M, 1.3M and 1.4M). Each input goes to a new parser and to one that has seen all earlier inputs, and they must agree.
