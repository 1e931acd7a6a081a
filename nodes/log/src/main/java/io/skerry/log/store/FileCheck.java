package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One job that checks a file against its checksums. It reads the file front to back, however its
 * regions' entries interleave. Whatever cannot be read counts as damaged.
 */
final class FileCheck {
  private static final int WINDOW_BYTES = 1 << 20;

  /**
   * What the job found.
   *
   * @param framingIntact whether its headers are sound
   * @param trailerIntact if they are not, whether a start would find its entries all the same
   * @param damaged for each piece, its damaged entries, counted from the piece's first
   */
  record Result(
      boolean framingIntact, boolean trailerIntact, List<BitSet> damaged, long bytesRead) {}

  /** How far the check of one piece has come. */
  private static final class Cursor {
    final DiskRead.Piece piece;
    final BitSet damaged = new BitSet();
    byte[] slots = new byte[0];
    int next;

    Cursor(DiskRead.Piece piece) {
      this.piece = piece;
    }

    void giveUp() {
      damaged.set(next, piece.count());
      next = piece.count();
    }
  }

  private final DiskRead.Opener disk;
  private final StoredFile stored;
  private final long syncedBytes;
  private final Slots checker = new Slots();
  private byte[] window = new byte[0];
  private long windowStart;
  private int windowLength;
  private long bytesRead;

  /** Built on the loop. What is not yet synced is left for a later check. */
  FileCheck(DiskRead.Opener disk, StoredFile stored) {
    this.disk = disk;
    this.stored = stored;
    syncedBytes = stored.syncedBytes();
  }

  /** Checks the entries of the pieces, and if asked the headers by which a start finds them. */
  Result run(List<DiskRead.Piece> pieces, boolean withFraming) {
    List<Cursor> cursors = new ArrayList<>();
    // The pieces' slots mostly lie one after another, a few KB each.
    Map<String, ReadAhead> indexes = new HashMap<>();
    DiskRead.Opener ahead =
        name -> indexes.computeIfAbsent(name, _ -> new ReadAhead(disk, name, WINDOW_BYTES / 4));
    pieces.forEach(piece -> cursors.add(open(piece, ahead)));
    window = new byte[(int) Math.min(WINDOW_BYTES, syncedBytes)];
    boolean framingIntact = false;
    boolean trailerIntact = false;
    try (DiskFile file = disk.open(stored.name())) {
      ReadAhead runs = new ReadAhead(disk, stored.name(), WINDOW_BYTES / 4);
      boolean anySlots = false;
      for (Cursor cursor : cursors) {
        int[] chunks = cursor.piece.chunks();
        anySlots |= chunks == null;
        if (chunks != null) {
          checkChunks(cursor, new ChunkCursor(cursor.piece, chunks), runs);
        }
      }
      bytesRead += runs.bytesRead();
      for (long start = 0; start < syncedBytes && anySlots; start += WINDOW_BYTES) {
        slideTo(start, file);
        for (Cursor cursor : cursors) {
          advance(cursor, file);
        }
      }
      framingIntact = !withFraming || framingIntact(file);
      trailerIntact =
          !framingIntact
              && stored.kind != StoredFile.Kind.JOURNAL
              && Trailer.read(file, stored.generation).isPresent();
    } catch (IOException unreadable) {
      cursors.forEach(Cursor::giveUp);
    }
    return new Result(
        framingIntact,
        trailerIntact,
        cursors.stream().map(cursor -> cursor.damaged).toList(),
        bytesRead);
  }

  private Cursor open(DiskRead.Piece piece, DiskRead.Opener indexes) {
    Cursor cursor = new Cursor(piece);
    try {
      cursor.slots = piece.chunks() == null ? piece.loadSlots(indexes) : cursor.slots;
      bytesRead += cursor.slots.length;
    } catch (IOException unreadable) {
      cursor.giveUp();
    }
    return cursor;
  }

  private void checkChunks(Cursor cursor, ChunkCursor chunk, DiskFile file) throws IOException {
    for (; chunk.more(); chunk.advance()) {
      byte[] buffer = chunk.length() <= window.length ? window : new byte[chunk.length()];
      if (chunk.read(file, buffer) == null) {
        @Nullable Slice[] entries = chunk.salvage(file, buffer);
        for (int entry = 0; entry < entries.length; entry++) {
          cursor.damaged.set(chunk.from() + entry, entries[entry] == null);
        }
      }
      cursor.next = chunk.to();
    }
  }

  /** Checks the piece's entries that begin before the window's end. */
  private void advance(Cursor cursor, DiskFile file) throws IOException {
    DiskRead.Piece piece = cursor.piece;
    long windowEnd = windowStart + windowLength;
    for (; cursor.next < piece.count(); cursor.next++) {
      if (!piece.plausible(cursor.slots, cursor.next)) {
        cursor.damaged.set(cursor.next);
        continue;
      }
      long position = piece.dataStart() + Slots.position(cursor.slots, cursor.next);
      int length = Slots.length(cursor.slots, cursor.next);
      if (position + length > syncedBytes || (position >= windowEnd && windowEnd < syncedBytes)) {
        return;
      }
      Slice entry = bytesAt(position, length, file);
      long sequence = piece.first() + cursor.next;
      if (!checker.matches(cursor.slots, cursor.next, sequence, entry.array(), entry.offset())) {
        cursor.damaged.set(cursor.next);
      }
    }
  }

  private boolean framingIntact(DiskFile file) throws IOException {
    if (stored.kind != StoredFile.Kind.JOURNAL) {
      byte[] header = Framed.read(file, Layout.FORMATS, stored.generation).orElse(new byte[0]);
      bytesRead += header.length;
      return header.length > 0;
    }
    for (long position = 0; position < syncedBytes; ) {
      if (position < windowStart || position >= windowStart + windowLength) {
        slideTo(position, file);
      }
      Slice head = bytesAt(position, BatchHeader.BYTES, file);
      BatchHeader header = BatchHeader.at(head.array(), head.offset(), stored.generation);
      if (header == null) {
        return false;
      }
      Slice batch = bytesAt(position, BatchHeader.BYTES + header.length(), file);
      if (!header.recordsIntact(batch.array(), batch.offset())) {
        return false;
      }
      position += batch.length();
    }
    return true;
  }

  private void slideTo(long position, DiskFile file) throws IOException {
    windowStart = position;
    windowLength = (int) Math.min(window.length, syncedBytes - position);
    file.read(position, window, 0, windowLength);
    bytesRead += windowLength;
  }

  private Slice bytesAt(long position, int length, DiskFile file) throws IOException {
    if (position >= windowStart && position + length <= windowStart + windowLength) {
      return new Slice(window, (int) (position - windowStart), length);
    }
    byte[] bytes = new byte[length];
    file.read(position, bytes, 0, length);
    bytesRead += length;
    return Slice.of(bytes);
  }
}
