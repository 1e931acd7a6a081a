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
    if (!(logged.entry().command() instanceof Command.Appends appends)) {
      return null;
    }
    Slice records = appends.records();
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
        logged.topic(),
        logged.index(),
        logged.committed(),
        logged.entry().term(),
        appends instanceof Command.JudgedRecords,
        false,
        out.slice());
  }

  /** The entry beside the checksums that lie between two offsets, without its damaged appends. */
  static Entry salvage(JournalRecord.Checksums checksums, byte[] segment, int from, int to) {
    ByteWriter sound = new ByteWriter();
    int bytes = bytesOfAppends(checksums);
    long at =
        checksums.behind()
            ? from - bytes
            : (long) to + BatchHeader.BYTES + bytesBeforeAppends(checksums, bytes);
    for (ByteReader in = new ByteReader(checksums.appends()); in.hasRemaining(); ) {
      int length = in.readVarInt();
      int checksum = Bytes.getInt(in.array(), in.skip(Integer.BYTES));
      if (at >= 0
          && at + length <= segment.length
          && Bytes.crc32c(segment, (int) at, length) == checksum) {
        sound.write(segment, (int) at, length);
      }
      at += length;
    }
    return entryOf(checksums, sound.slice());
  }

  private static Entry entryOf(JournalRecord.Checksums of, Slice records) {
    return new Entry(
        of.term(), of.judged() ? new Command.JudgedRecords(records) : new Command.Records(records));
  }

  private static int bytesOfAppends(JournalRecord.Checksums of) {
    int length = 0;
    for (ByteReader in = new ByteReader(of.appends()); in.hasRemaining(); in.skip(Integer.BYTES)) {
      length += in.readVarInt();
    }
    return length;
  }

  private static int bytesBeforeAppends(JournalRecord.Checksums of, int length) {
    Entry blank = entryOf(of, Slice.of(new byte[length]));
    ByteWriter out = new ByteWriter();
    JournalRecord.CODEC.write(
        new JournalRecord.Logged(of.topic(), of.index(), of.committed(), blank), out);
    return out.size() - length;
  }
}
