package io.skerry.bench.wire;

import io.skerry.bench.grid.Fleet;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/** Compresses another encoder's bodies, at gzip's fastest level to spare the generator. */
public final class GzipEncoder implements Encoder {
  /** The magic number, the method, and no name, time or flags. */
  private static final byte[] HEADER = {0x1F, (byte) 0x8B, 8, 0, 0, 0, 0, 0, 0, (byte) 0xFF};

  private final Encoder plain;
  private final Body body = new Body();
  private final CRC32 checksum = new CRC32();

  /** A {@code GZIPOutputStream} makes one for each body, which costs more than a small body. */
  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);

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
    return compress(plain.encode(batch, corrected));
  }

  @Override
  public Body encodeEarlierHour(Fleet fleet, int first, int end) {
    return compress(plain.encodeEarlierHour(fleet, first, end));
  }

  private Body compress(Body text) {
    deflater.reset();
    deflater.setInput(text.array(), 0, text.length());
    deflater.finish();
    body.setLength(0);
    body.put(HEADER);
    int room = 64 + text.length() / 2;
    while (!deflater.finished()) {
      body.reserve(room);
      body.setLength(body.length() + deflater.deflate(body.array(), body.length(), room));
    }
    checksum.reset();
    checksum.update(text.array(), 0, text.length());
    body.putFixed64(checksum.getValue() | (long) text.length() << 32);
    return body;
  }
}
