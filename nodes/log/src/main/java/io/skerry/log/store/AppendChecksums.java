package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.logclient.AppendRecords;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link JournalRecord.Checksums}, and finds the sound appends of a damaged entry by it.
 */
final class AppendChecksums {
  private AppendChecksums() {}

  /** Null unless the entry has several appends. */
  static JournalRecord.@Nullable Checksums of(JournalRecord.Logged logged) {
    if (!(logged.entry().command() instanceof Command.Records(Slice records))) {
      return null;
    }
    AppendRecords cursor = new AppendRecords();
    cursor.reset(records);
    if (!cursor.next() || cursor.end() == records.end()) {
      return null;
    }
    ByteWriter out = new ByteWriter();
    int start = records.offset();
    do {
      out.writeVarInt(cursor.end() - start);
      out.writeInt(Bytes.crc32c(records.array(), start, cursor.end() - start));
      start = cursor.end();
    } while (cursor.next());
    return new JournalRecord.Checksums(
        logged.topic(), logged.index(), logged.committed(), logged.entry().term(), out.slice());
  }

  /** The entry whose record begins at an offset, without its damaged appends. */
  static Entry salvage(JournalRecord.Checksums checksums, byte[] segment, int offset) {
    ByteWriter sound = new ByteWriter();
    long at = (long) offset + bytesBeforeAppends(checksums);
    for (ByteReader in = new ByteReader(checksums.appends()); in.hasRemaining(); ) {
      int length = in.readVarInt();
      int checksum = Bytes.getInt(in.array(), in.skip(Integer.BYTES));
      if (at + length <= segment.length && Bytes.crc32c(segment, (int) at, length) == checksum) {
        sound.write(segment, (int) at, length);
      }
      at += length;
    }
    return new Entry(checksums.term(), new Command.Records(sound.slice()));
  }

  private static int bytesBeforeAppends(JournalRecord.Checksums of) {
    int length = 0;
    for (ByteReader in = new ByteReader(of.appends()); in.hasRemaining(); in.skip(Integer.BYTES)) {
      length += in.readVarInt();
    }
    Entry blank = new Entry(of.term(), new Command.Records(Slice.of(new byte[length])));
    ByteWriter out = new ByteWriter();
    JournalRecord.CODEC.write(
        new JournalRecord.Logged(of.topic(), of.index(), of.committed(), blank), out);
    return out.size() - length;
  }
}
