package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One job that reads and checks consecutive entries of a region from files. */
final class DiskRead {
  /** Entries this close are read in one call, which costs less than two. */
  private static final int MAX_GAP_BYTES = 1024;

  private static final int MAX_SPAN_BYTES = 1 << 20;

  /** One of a disk's ways to open a file. */
  interface Opener {
    DiskFile open(String name) throws IOException;
  }

  /**
   * Part of an extent, as it was when the read was planned.
   *
   * @param slots the extent's slots if they are in memory, from its first entry on
   * @param skipped how many of the extent's entries come before this part
   */
  record Piece(
      StoredFile data,
      long dataStart,
      long dataSize,
      int @Nullable [] chunks,
      byte @Nullable [] slots,
      StoredFile slotFile,
      long slotStart,
      int skipped,
      long first,
      int count) {
    static Piece of(Extent extent, long first, int count) {
      return new Piece(
          extent.data,
          extent.dataStart,
          extent.data.size,
          extent.chunks,
          extent.slots == null ? null : extent.slots.array(),
          Objects.requireNonNullElse(extent.slotFile, extent.data),
          extent.slotStart,
          (int) (first - extent.first),
          first,
          count);
    }

    /** All of an extent that no checkpoint is known to cover. */
    static Piece liveOf(Extent extent) {
      return of(extent, extent.firstLive(), (int) (extent.last() - extent.firstLive() + 1));
    }

    byte[] loadSlots(Opener disk) throws IOException {
      int from = skipped * Slots.BYTES;
      int length = count * Slots.BYTES;
      if (slots != null) {
        return Arrays.copyOfRange(slots, from, from + length);
      }
      byte[] loaded = new byte[length];
      try (DiskFile file = disk.open(slotFile.name())) {
        file.read(slotStart + from, loaded, 0, length);
      }
      return loaded;
    }

    /** Whether a slot points inside the file. */
    boolean plausible(byte[] loaded, int slot) {
      int position = Slots.position(loaded, slot);
      int length = Slots.length(loaded, slot);
      return position >= 0 && length >= 0 && dataStart + position + length <= dataSize;
    }
  }

  private final Opener disk;
  private final PageBuilder page;
  private final Slots checker = new Slots();
  private byte[] span = new byte[0];
  private long bytesRead;

  DiskRead(Opener disk, PageBuilder page) {
    this.disk = disk;
    this.page = page;
  }

  /** Reads until the page is full or an entry is damaged, and returns the bytes read from disk. */
  long run(List<Piece> pieces) throws IOException {
    for (Piece piece : pieces) {
      try (DiskFile file = disk.open(piece.data.name())) {
        boolean whole =
            piece.chunks == null
                ? read(piece, slotsOf(piece), file)
                : read(new ChunkCursor(piece, piece.chunks), file);
        if (!whole) {
          break;
        }
      }
    }
    return bytesRead;
  }

  /** A page ends between chunks if it can, so that none is read twice. */
  private boolean read(ChunkCursor chunk, DiskFile file) throws IOException {
    for (; chunk.more(); chunk.advance()) {
      if (!page.fits(chunk.length())) {
        return false;
      }
      span = span.length < chunk.length() ? new byte[chunk.length()] : span;
      bytesRead += chunk.length();
      Block block = chunk.read(file, span);
      int wanted = chunk.to() - chunk.from();
      if (block == null
          ? !addWhileSound(chunk.salvage(file, span))
          : page.add(block, chunk.skipped(), wanted) < wanted) {
        return false;
      }
    }
    return true;
  }

  private boolean addWhileSound(@Nullable Slice[] entries) {
    for (Slice entry : entries) {
      if (entry == null || !page.fits(entry.length())) {
        return false;
      }
      page.add(entry.array(), entry.offset(), entry.length());
    }
    return true;
  }

  private byte[] slotsOf(Piece piece) throws IOException {
    byte[] slots = piece.loadSlots(disk);
    bytesRead += piece.slots == null ? slots.length : 0;
    return slots;
  }

  private boolean read(Piece piece, byte[] slots, DiskFile file) throws IOException {
    for (int slot = 0; slot < piece.count; ) {
      if (!piece.plausible(slots, slot) || !page.fits(Slots.length(slots, slot))) {
        return false;
      }
      int start = Slots.position(slots, slot);
      int after = endOfSpan(piece, slots, slot);
      int length = Slots.position(slots, after - 1) + Slots.length(slots, after - 1) - start;
      span = span.length < length ? new byte[length] : span;
      file.read(piece.dataStart + start, span, 0, length);
      bytesRead += length;
      for (; slot < after; slot++) {
        int offset = Slots.position(slots, slot) - start;
        if (!page.fits(Slots.length(slots, slot))
            || !checker.matches(slots, slot, piece.first + slot, span, offset)) {
          return false;
        }
        page.add(span, offset, Slots.length(slots, slot));
      }
    }
    return true;
  }

  /** The slot after the last that is worth reading in one call with the given one. */
  private static int endOfSpan(Piece piece, byte[] slots, int first) {
    long start = Slots.position(slots, first);
    long end = start + Slots.length(slots, first);
    int slot = first + 1;
    for (; slot < piece.count && piece.plausible(slots, slot); slot++) {
      long next = Slots.position(slots, slot);
      if (next < end || next - end > MAX_GAP_BYTES || next - start > MAX_SPAN_BYTES) {
        break;
      }
      end = next + Slots.length(slots, slot);
    }
    return slot;
  }
}
