package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.BitWriter;
import io.skerry.lsm.coding.ChunkEncoder;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;

/**
 * Writes one metric's chunks, in order of key and time, as blocks.
 *
 * <pre>
 * block   = chunks:u8 headerBytes:u16 header* padding values* padding
 * header  = keyStep:number runStep:signed valueBitsStep:signed     steps from the previous chunk
 * </pre>
 *
 * <p>The directory holds each block's first key and run, so a look-up reads one block's headers.
 */
public final class ColumnWriter {
  static final int CHUNK_COUNT_BITS = 8;
  static final int HEADER_BYTES_BITS = 16;

  static final int BLOCK_CHUNKS_MAX = 32;
  private static final int BLOCK_BYTES = 8 * 1024;
  private static final int USUAL_HEADER_BITS = 12;

  private final BitWriter headers = new BitWriter();
  private final BitWriter values = new BitWriter();
  private final ByteWriter blocks = new ByteWriter(0);

  /** For each block: its first key, its first run and its length. */
  private final IntList directory = new IntList();

  private final SpellingRuns spellings = new SpellingRuns();
  private int series;
  private int chunks;
  private int previousKey = -1;
  private int previousRun;
  private long previousBits;

  int series() {
    return series;
  }

  /** Records the {@link io.skerry.base.Spelling} of a part of a key's series. Keys ascend. */
  public void spell(int key, int spelling) {
    spellings.add(key, spelling);
  }

  /** Returns about how many bits the chunk takes. */
  long add(int key, int run, Column column, int from, int count, ChunkEncoder encoder) {
    long start = values.bitCount();
    encoder.write(column, from, count, values);
    return addHeader(key, run, values.bitCount() - start);
  }

  /** The same for values that are coded already. */
  long add(int key, int run, BitReader coded, long bits) {
    values.copy(coded, bits);
    return addHeader(key, run, bits);
  }

  private long addHeader(int key, int run, long bits) {
    series += key == previousKey ? 0 : 1;
    if (chunks++ == 0) {
      directory.add(key);
      directory.add(run);
      previousKey = key;
      previousRun = run;
      previousBits = 0;
    }
    headers.writeNumber(keyCode(key - previousKey));
    headers.writeSigned(run - previousRun);
    headers.writeSigned(bits - previousBits);
    previousKey = key;
    previousRun = run;
    previousBits = bits;
    if (chunks == BLOCK_CHUNKS_MAX || values.byteCount() >= BLOCK_BYTES) {
      endBlock();
    }
    return bits + USUAL_HEADER_BITS;
  }

  /** Swaps 0 and 1, both ways, so that the usual step to the next key takes one bit. */
  static int keyCode(int step) {
    return step < 2 ? 1 - step : step;
  }

  /** Ends the last block and returns the size of all. */
  int endBlock() {
    if (chunks > 0) {
      int start = blocks.size();
      blocks.writeByte(chunks);
      blocks.writeByte(headers.byteCount());
      blocks.writeByte(headers.byteCount() >>> Byte.SIZE);
      blocks.write(headers.slice());
      blocks.write(values.slice());
      directory.add(blocks.size() - start);
      headers.reset();
      values.reset();
      chunks = 0;
    }
    return blocks.size();
  }

  /** Adds the ended blocks to the pages, and returns the directory that {@link Blocks} reads. */
  Slice finish(PageWriter pages) {
    BitWriter out = new BitWriter();
    out.writeNumber(directory.size() / 3);
    int offset = 0;
    for (int at = 0; at < directory.size(); at += 3) {
      int length = directory.get(at + 2);
      out.writeNumber(directory.get(at) - (at == 0 ? 0 : directory.get(at - 3)));
      out.writeSigned(directory.get(at + 1) - (at == 0 ? 0 : directory.get(at - 2)));
      out.writeNumber(length);
      pages.add(new Slice(blocks.array(), offset, length));
      offset += length;
    }
    spellings.write(out);
    return out.slice();
  }
}
