package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Steps through the {@link Chunks} that hold a piece's entries. */
final class ChunkCursor {
  private final DiskRead.Piece piece;
  private final int[] chunks;
  private int chunk;
  private long position;

  /** The chunk's first entry, counted from the piece's first, which it may precede. */
  private int start;

  ChunkCursor(DiskRead.Piece piece, int[] chunks) {
    this.piece = piece;
    this.chunks = chunks;
    position = piece.dataStart();
    start = -piece.skipped();
    while (start + Chunks.count(chunks, chunk) <= 0) {
      advance();
    }
  }

  boolean more() {
    return start < piece.count();
  }

  void advance() {
    position += length();
    start += Chunks.count(chunks, chunk++);
  }

  int length() {
    return Chunks.length(chunks, chunk);
  }

  /** How many of the chunk's entries come before the piece. */
  int skipped() {
    return Math.max(0, -start);
  }

  /** The first of the piece's entries that is in the chunk. */
  int from() {
    return Math.max(0, start);
  }

  /** The first of the piece's entries that is beyond the chunk. */
  int to() {
    return Math.min(piece.count(), start + Chunks.count(chunks, chunk));
  }

  /** Reads the chunk into a buffer of at least its length. Null if it fails its checksum. */
  @Nullable Block read(DiskFile file, byte[] buffer) throws IOException {
    file.read(position, buffer, 0, length());
    return Chunks.matches(chunks, chunk, piece.first() + start, buffer)
        ? new Block(new Slice(buffer, 0, length()), Chunks.count(chunks, chunk))
        : null;
  }

  /**
   * After a failed {@link #read}, the entries between {@link #from} and {@link #to}, with null for
   * each that fails its own checksum. A damaged length takes the rest of the chunk with it.
   */
  @Nullable Slice[] salvage(DiskFile file, byte[] buffer) throws IOException {
    @Nullable Slice[] entries = new Slice[to() - from()];
    byte[] checksums = new byte[Integer.BYTES * entries.length];
    long at = piece.slotStart() + (long) Integer.BYTES * (piece.skipped() + from());
    if (at + checksums.length > piece.dataSize()) {
      return entries;
    }
    file.read(at, checksums, 0, checksums.length);
    Slots checker = new Slots();
    ByteReader in = new ByteReader(new Slice(buffer, 0, length()));
    try {
      for (int entry = -skipped(); entry < entries.length; entry++) {
        Slice bytes = in.readSized();
        long sequence = piece.first() + from() + entry;
        if (entry >= 0
            && Bytes.getInt(checksums, Integer.BYTES * entry)
                == checker.checksum(sequence, buffer, bytes.offset(), bytes.length())) {
          entries[entry] = bytes;
        }
      }
    } catch (MalformedException pastTheEnd) {
      return entries;
    }
    return entries;
  }
}
