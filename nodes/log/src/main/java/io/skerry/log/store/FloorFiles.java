package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Records which entries are flushed, before their files are deleted. A restarted replica may not
 * know that the checkpoints in its log are committed, and would take the gaps for losses.
 *
 * <p>Two files are overwritten in turn, in place, so that a full disk can still be freed. Calls
 * block, and run one at a time.
 */
final class FloorFiles {
  private static final StoredFormat<Content> FORMAT =
      StoredFormat.of("skerry-log-floors", 1, Content.class);

  record Content(long serial, List<Floors> topics) {}

  private final Disk disk;
  private long serial;

  FloorFiles(Disk disk) {
    this.disk = disk;
  }

  /** The most that the floors of these topics can take. */
  static int bytesFor(Collection<TopicLog> topics) {
    return 64 + topics.stream().mapToInt(log -> 32 + 10 * log.regionCount()).sum();
  }

  List<Floors> load(DiskRead.Opener opener) throws IOException {
    List<Floors> latest = List.of();
    for (int turn = 0; turn < 2; turn++) {
      try (DiskFile file = opener.open(name(turn))) {
        file.sync();
        Optional<Content> content = Framed.read(file, List.of(FORMAT)).map(FORMAT::decode);
        if (content.isPresent() && content.get().serial > serial) {
          serial = content.get().serial;
          latest = content.get().topics;
        }
      }
    }
    return latest;
  }

  /** A write in place to a page that cannot be read would fail for good. */
  void deleteThoseAmong(Set<String> unreadable) throws IOException {
    for (int turn = 0; turn < 2; turn++) {
      if (unreadable.contains(name(turn))) {
        disk.delete(name(turn));
      }
    }
  }

  void write(List<Floors> topics) throws IOException {
    ByteWriter out = Framed.of(FORMAT.encode(new Content(serial + 1, topics)));
    try (DiskFile file = disk.open(name(serial + 1))) {
      file.write(0, out.array(), 0, out.size());
      file.sync();
    }
    serial++;
  }

  /** Takes the space that later writes will need. */
  void reserve(int bytes) throws IOException {
    for (int turn = 0; turn < 2; turn++) {
      try (DiskFile file = disk.open(name(turn))) {
        int missing = (int) Math.max(0, bytes - file.size());
        file.write(file.size(), new byte[missing], 0, missing);
        file.sync();
      }
    }
  }

  private static String name(long turn) {
    return "floors-" + turn % 2;
  }
}
