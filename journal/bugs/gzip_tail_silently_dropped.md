# Damage between gzip members dropped the rest behind a success

Found by an independent test of the clients and connectors.

**How it showed.** Of two members with a line feed or zeros between them, or one wrong bit in the second's header, only the first
was stored. The write got 204, and `skerry import` exited 0.

**Cause.** After a member, the JDK's `GZIPInputStream` tries to read a header, and takes any failure for the end of the data.

**Fix** (5667a21e). Bodies and imported files go through `Gzip.open`, which is Commons Compress's stream. It fails unless the members use
up the input. The JDK's class has no setting for that.

**The other parsers.**

| Input | What follows its end |
| --- | --- |
| Snappy, and the JSON of `/api/v2/delete` | Was refused already, and now has a test |
| Protobuf, OTLP's JSON, JSON lines, line protocol, the settings file and the tokens file | Is parsed or refused, by reading |
| Forms | [Was dropped after a `#`](form_cut_at_hash.md) |

**Tests.** `LineProtocolTest.aGzipBodyWithAnythingButWholeMembersYieldsNothing`, `noWrongBitInAGzipBodyLosesAMemberInSilence`, which flips
every bit of two members, and `InAndOutTest.anImportFailsOnAGzipFileWithMoreThanItsMembers`. Each failed without the fix.

**Cost.** Four more jars: Commons Compress, IO, Codec and Lang. Padding after the last member gets 400, and so does a header whose extra field is
not made of subfields, as RFC 1952 wants. Agents' bodies take the whole-buffer decoder, which is unchanged. A body of 5,000 lines that takes the stream was
answered in 12 to 19 ms, and by 0.5.0 in 12 to 15, on a busy machine.

**Left.** By reading, the whole-buffer decoder cannot tell where its member ended. It takes a body whose last eight bytes are the right checksum and size for
the first member, unless those bytes also occur earlier. To lose points, the first member's own trailer must be damaged and the last member must have the same content as the first. This was [fixed later](gzip_fast_path_drops_members.md).
A body of 1.5M empty members keeps a parser busy for 22 s; 0.5.0 had not answered after 60.
