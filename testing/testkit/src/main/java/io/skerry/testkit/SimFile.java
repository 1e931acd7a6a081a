package io.skerry.testkit;

import io.skerry.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's content as readers see it and as the device holds it. */
final class SimFile {
  private static final int SECTOR_BYTES = 512;

  private sealed interface Change {}

  private record Write(int position, byte[] bytes) implements Change {}

  private record Truncation(int size) implements Change {}

  private final ByteWriter visible = new ByteWriter(0);
  private final ByteWriter durable = new ByteWriter(0);
  private final List<Change> unsynced = new ArrayList<>();

  SimFile() {}

  SimFile(byte[] content) {
    write(0, content);
    sync();
  }

  int size() {
    return visible.size();
  }

  byte[] content() {
    return visible.array();
  }

  byte[] durableCopy() {
    return durable.toArray();
  }

  void write(int position, byte[] bytes) {
    change(new Write(position, bytes));
  }

  void truncate(int size) {
    change(new Truncation(Math.min(size, size())));
  }

  void sync() {
    unsynced.forEach(change -> apply(change, durable));
    unsynced.clear();
  }

  /** Each unsynced write is kept, lost, cut short or loses sectors, whatever became of the rest. */
  void losePower(RandomGenerator random) {
    boolean loseAll = random.nextBoolean();
    for (Change change : unsynced) {
      if (loseAll || random.nextInt(4) == 0) {
        continue;
      }
      if (change instanceof Write write && random.nextBoolean()) {
        tear(write, random);
      } else {
        apply(change, durable);
      }
    }
    unsynced.clear();
    visible.reset();
    visible.write(durable.slice());
  }

  private void tear(Write write, RandomGenerator random) {
    int length = random.nextInt(write.bytes.length + 1);
    for (int from = 0; from < length; ) {
      int to = Math.min(length, from + SECTOR_BYTES - (write.position + from) % SECTOR_BYTES);
      if (random.nextInt(4) != 0) {
        apply(new Write(write.position + from, Arrays.copyOfRange(write.bytes, from, to)), durable);
      }
      from = to;
    }
  }

  void flipBit(int position, int bit) {
    for (ByteWriter copy : List.of(visible, durable)) {
      if (position < copy.size()) {
        copy.array()[position] ^= (byte) (1 << bit);
      }
    }
  }

  /** Readers go on seeing the cached bit, until the power is lost. */
  void flipDurableBit(int position) {
    durable.array()[position] ^= 1;
  }

  /** The content as a read that passes the cache sees it, which first writes out any change. */
  byte[] uncachedContent() {
    return unsynced.isEmpty() ? durable.array() : withUnsynced();
  }

  private byte[] withUnsynced() {
    ByteWriter content = new ByteWriter(visible.size());
    content.write(durable.slice());
    unsynced.forEach(change -> apply(change, content));
    return content.array();
  }

  private void change(Change change) {
    apply(change, visible);
    unsynced.add(change);
  }

  private static void apply(Change change, ByteWriter content) {
    switch (change) {
      case Truncation(int size) -> content.setSize(Math.min(size, content.size()));
      case Write(int position, byte[] bytes) -> {
        int end = position + bytes.length;
        if (end > content.size()) {
          Arrays.fill(content.reserve(end - content.size()), content.size(), end, (byte) 0);
          content.setSize(end);
        }
        System.arraycopy(bytes, 0, content.array(), position, bytes.length);
      }
    }
  }
}
