package io.skerry.ingest;

import io.airlift.compress.v3.deflate.DeflateDecompressor;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;
import java.util.zip.CRC32;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Decompresses gzip. Agents send one member with a bare header, whose trailer gives its size, so a
 * much faster whole-buffer decoder can be used. A stream judges every other body.
 */
public final class Gzip {
  /** The magic number, deflate, and no optional fields. */
  private static final int BARE_HEADER = 0x00088B1F;

  private static final int HEADER_BYTES = 10;
  private static final int TRAILER_BYTES = 8;
  private static final int MAX_RATIO = 1032;
  private static final int STEP_BYTES = 16 << 10;

  private final DeflateDecompressor deflate = DeflateDecompressor.create();

  private final IntConsumer expect;
  private int memberCount;

  /** Tells {@code expect} how large the output is about to be. */
  Gzip(IntConsumer expect) {
    this.expect = expect;
  }

  /**
   * Reads every member, and fails unless they use up the input. The JDK's stream takes whatever is
   * not a sound header for the end of the data.
   */
  public static InputStream open(InputStream packed) throws IOException {
    return members(packed).get();
  }

  private static GzipCompressorInputStream.Builder members(InputStream packed) {
    return GzipCompressorInputStream.builder()
        .setInputStream(packed)
        .setDecompressConcatenated(true);
  }

  /** Fills an empty writer. */
  void decompress(Slice body, ByteWriter out) {
    if (!decompressSoleMember(body, out)) {
      decompressStream(body, out);
    }
  }

  private boolean decompressSoleMember(Slice body, ByteWriter out) {
    byte[] in = body.array();
    int from = body.offset() + HEADER_BYTES;
    int trailer = body.end() - TRAILER_BYTES;
    if (trailer <= from || Bytes.getInt(in, body.offset()) != BARE_HEADER) {
      return false;
    }
    int size = Bytes.getInt(in, trailer + Integer.BYTES);
    if (size <= 0 || size > Math.min(Limits.BODY_BYTES, (long) MAX_RATIO * body.length())) {
      return false;
    }
    expect.accept(size);
    byte[] array = out.reserve(size + Input.TAIL_BYTES);
    // The decoder stops at the first member's end and does not say where that was. The member
    // reaches the trailer only if it cannot do without the byte before it.
    if (inflates(in, from, trailer - 1, array, size) || !inflates(in, from, trailer, array, size)) {
      return false;
    }
    CRC32 checksum = new CRC32();
    checksum.update(array, 0, size);
    out.setSize((int) checksum.getValue() == Bytes.getInt(in, trailer) ? size : 0);
    return out.size() > 0;
  }

  /** Whether the range starts with a whole deflate stream that gives this many bytes. */
  private boolean inflates(byte[] in, int from, int to, byte[] out, int size) {
    try {
      return deflate.decompress(in, from, to - from, out, 0, size) == size;
    } catch (RuntimeException notWhole) {
      return false;
    }
  }

  private void countMember() {
    if (++memberCount > Limits.GZIP_MEMBERS) {
      throw BodyException.overLimit("the gzip body", Limits.GZIP_MEMBERS, "members");
    }
  }

  private void decompressStream(Slice body, ByteWriter out) {
    InputStream packed = new ByteArrayInputStream(body.array(), body.offset(), body.length());
    memberCount = 0;
    try (InputStream in = members(packed).setOnMemberStart(_ -> countMember()).get()) {
      for (int read = 0; read >= 0; ) {
        out.setSize(out.size() + read);
        expect.accept(out.size());
        read = in.read(out.reserve(STEP_BYTES), out.size(), STEP_BYTES);
      }
    } catch (EOFException cut) {
      throw BodyException.undecodable("the gzip body is cut short");
    } catch (IOException broken) {
      throw BodyException.undecodable("the body is not valid gzip: " + broken.getMessage());
    }
  }
}
