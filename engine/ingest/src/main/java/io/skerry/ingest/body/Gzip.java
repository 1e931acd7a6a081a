package io.skerry.ingest.body;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Decompresses gzip. Agents send one member, whose trailer gives its size, so a much faster
 * whole-buffer decoder can be used. A stream judges every other body.
 */
public final class Gzip {
  private static final int MAX_RATIO = 1032;
  private static final int STEP_BYTES = 16 << 10;

  private final IntConsumer expect;
  private final GzipMember sole = new GzipMember();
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
    int size =
        body.length() < Integer.BYTES ? 0 : Bytes.getInt(body.array(), body.end() - Integer.BYTES);
    if (size <= 0 || size > Math.min(Limits.BODY_BYTES, (long) MAX_RATIO * body.length())) {
      return false;
    }
    expect.accept(size);
    byte[] array = out.reserve(size + Input.TAIL_BYTES);
    out.setSize(sole.decompress(body, array, size) ? size : 0);
    return out.size() > 0;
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
