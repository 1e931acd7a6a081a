package io.skerry.bench.wire;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Compresses another encoder's bodies, at gzip's fastest level to spare the generator. */
public final class GzipEncoder implements Encoder {
  private final Encoder plain;
  private final ByteArrayOutputStream compressed = new ByteArrayOutputStream();
  private final Body body = new Body();

  public GzipEncoder(Encoder plain) {
    this.plain = plain;
  }

  @Override
  public String path() {
    return plain.path();
  }

  @Override
  public String headers() {
    return plain.headers() + "Content-Encoding: gzip\r\n";
  }

  @Override
  public Body encode(long batch, boolean corrected) {
    Body text = plain.encode(batch, corrected);
    compressed.reset();
    try (GZIPOutputStream gzip = new FastGzip(compressed)) {
      gzip.write(text.array(), 0, text.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    body.setLength(0);
    body.reserve(compressed.size());
    body.put(compressed.toByteArray());
    return body;
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(ByteArrayOutputStream out) throws IOException {
      super(out, 16 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
