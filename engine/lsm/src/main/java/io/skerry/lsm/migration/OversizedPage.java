package io.skerry.lsm.migration;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.file.FileIndex;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;

/**
 * Reads ranges of a page that is {@linkplain FileIndex#isOversized too large to hold}. The file has
 * one checksum for all of it, so one pass checks that and notes a checksum for each small part.
 */
public final class OversizedPage {
  private static final int PART_BYTES = 32 << 10;
  private static final int STEP_BYTES = 32 * PART_BYTES;

  /** Reads a range of the page, and passes it through a check. */
  @FunctionalInterface
  public interface Reader {
    Slice read(int offset, int length, UnaryOperator<Slice> check);
  }

  private final int pageLength;
  private final int[] partChecksums;

  private OversizedPage(int pageLength, int[] partChecksums) {
    this.pageLength = pageLength;
    this.partChecksums = partChecksums;
  }

  /** Empty if the page is damaged. */
  public static Optional<OversizedPage> open(int length, int checksum, Reader reader) {
    int[] partChecksums = new int[Math.ceilDiv(length, PART_BYTES)];
    CRC32C whole = new CRC32C();
    for (int start = 0; start < length; start += STEP_BYTES) {
      Slice step = reader.read(start, Math.min(STEP_BYTES, length - start), bytes -> bytes);
      whole.update(step.array(), step.offset(), step.length());
      for (int at = 0; at < step.length(); at += PART_BYTES) {
        partChecksums[(start + at) / PART_BYTES] = partChecksum(step, at);
      }
    }
    return (int) whole.getValue() == checksum
        ? Optional.of(new OversizedPage(length, partChecksums))
        : Optional.empty();
  }

  public Slice range(int offset, int length, Reader reader) {
    int start = offset - offset % PART_BYTES;
    int end = Math.min(pageLength, Math.ceilDiv(offset + length, PART_BYTES) * PART_BYTES);
    return reader
        .read(start, end - start, parts -> checked(start, parts))
        .slice(offset - start, length);
  }

  private Slice checked(int start, Slice parts) {
    for (int at = 0; at < parts.length(); at += PART_BYTES) {
      if (partChecksum(parts, at) != partChecksums[(start + at) / PART_BYTES]) {
        throw new MalformedException("the checksum of part of a page does not match");
      }
    }
    return parts;
  }

  private static int partChecksum(Slice bytes, int at) {
    return Bytes.crc32c(
        bytes.array(), bytes.offset() + at, Math.min(PART_BYTES, bytes.length() - at));
  }
}
