package io.skerry.bench.wire;

import io.airlift.compress.v3.deflate.DeflateCompressor;
import io.skerry.bench.grid.Fleet;
import java.util.zip.CRC32;

/** Compresses another encoder's bodies, at gzip's fastest level to spare the generator. */
public final class GzipEncoder implements Encoder {
  /** The magic number, the method, and no name, time or flags. */
  private static final byte[] HEADER = {0x1F, (byte) 0x8B, 8, 0, 0, 0, 0, 0, 0, (byte) 0xFF};

  private final Encoder plain;
  private final Body body = new Body();
  private final CRC32 checksum = new CRC32();
  private final DeflateCompressor deflate = DeflateCompressor.create(1);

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
    int room = deflate.maxCompressedLength(text.length());
    body.setLength(0);
    body.reserve(HEADER.length + room);
    body.put(HEADER);
    int size = deflate.compress(text.array(), 0, text.length(), body.array(), HEADER.length, room);
    body.setLength(HEADER.length + size);
    checksum.reset();
    checksum.update(text.array(), 0, text.length());
    body.putFixed64(checksum.getValue() | (long) text.length() << 32);
    return body;
  }
}
