package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.function.BiConsumer;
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
   * each that fails its own checksum. Those behind a damaged length are counted from the end.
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
    BiConsumer<Integer, Slice> offer =
        (entry, bytes) -> {
          if (entry >= 0
              && entry < entries.length
              && entries[entry] == null
              && Bytes.getInt(checksums, Integer.BYTES * entry)
                  == checker.checksum(
                      piece.first() + from() + entry, buffer, bytes.offset(), bytes.length())) {
            entries[entry] = bytes;
          }
        };
    int entry = -skipped();
    for (Slice next = entryAt(0, buffer); next != null; next = entryAt(next.end(), buffer)) {
      offer.accept(entry++, next);
    }
    if (Chunks.count(chunks, chunk) == 1) {
      return entries;
    }
    // By offset, how many entries lie from there to the end; 0 if no whole number does.
    int[] toEnd = new int[length() + 1];
    for (int offset = length() - 1; offset >= 0; offset--) {
      Slice bytes = entryAt(offset, buffer);
      if (bytes != null && (bytes.end() == length() || toEnd[bytes.end()] > 0)) {
        toEnd[offset] = toEnd[bytes.end()] + 1;
        offer.accept(Chunks.count(chunks, chunk) - skipped() - toEnd[offset], bytes);
      }
    }
    return entries;
  }

  private @Nullable Slice entryAt(int offset, byte[] buffer) {
    try {
      ByteReader in = new ByteReader(new Slice(buffer, offset, length() - offset));
      int bytes = in.readVarInt();
      return bytes < 0 || bytes > length() - in.position()
          ? null
          : new Slice(buffer, in.position(), bytes);
    } catch (MalformedException noLength) {
      return null;
    }
  }
}
