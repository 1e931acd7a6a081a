package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Loop;
import io.skerry.log.state.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of a log of another history, which may hold writes that no other disk has. Topics
 * share their files, so all live ones are copied, under names that no start reads. Only an operator
 * or a purge deletes them. Used on the loop.
 *
 * <p>The purge of an earlier release does not know these names. So while the node can still go back
 * to one, a copy is a <i>guest</i>: it has the name of an unfinished file, which such a release
 * deletes as it starts. This one keeps it for as long as an empty file under the usual name ends in
 * the guest's.
 */
public final class Aside {
  static final String PREFIX = "aside-";

  private static final Logger LOG = LoggerFactory.getLogger(Aside.class);
  private static final String GUEST_PREFIX = "journal-0-";
  private static final String IN = ".in.";

  /** From this format level on, every release that can start deletes the copies in a purge. */
  private static final int PURGED_LEVEL = 3;

  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final int COPY_BYTES = 2 << 20;

  private final NodeContext context;
  private final LogStore store;
  private final Catalog catalog;

  /** Where each topic's log ended in the last copy. */
  private Map<Integer, Position> copied = Map.of();

  private boolean anyOnDisk;
  private boolean busy;

  Aside(NodeContext context, LogStore store, Catalog catalog, boolean anyOnDisk) {
    this.context = context;
    this.store = store;
    this.catalog = catalog;
    this.anyOnDisk = anyOnDisk;
  }

  /** Whether one of these names keeps a file that otherwise looks unfinished. */
  static boolean isGuest(String name, List<String> names) {
    return names.stream().anyMatch(label -> guestOf(label).equals(Optional.of(name)));
  }

  private static Optional<String> guestOf(String label) {
    int at = label.indexOf(IN + GUEST_PREFIX);
    return label.startsWith(PREFIX) && at >= 0
        ? Optional.of(label.substring(at + IN.length()))
        : Optional.empty();
  }

  /** Takes a step, and says whether a log that no longer changes may be dropped. */
  public boolean keep(TopicLog log) {
    if (log.lastIndex() == 0 || log.last().equals(copied.get(log.topic()))) {
      return true;
    }
    if (!busy) {
      copy("%s%s-%s-%s.".formatted(PREFIX, log.topic(), log.last().term(), log.lastIndex()));
    }
    return false;
  }

  private void copy(String prefix) {
    busy = true;
    Map<StoredFile, Long> sizes = new LinkedHashMap<>();
    catalog.files().stream()
        .filter(file -> !catalog.dead(file) && file.syncedBytes() > 0)
        .forEach(file -> sizes.put(file, file.syncedBytes()));
    long bytes = sizes.values().stream().mapToLong(Long::longValue).sum();
    if (bytes > store.room().spareBytes()) {
      retryLater(
          "no room to set %s bytes of the log aside. Free space, or start on an empty directory"
              .formatted(bytes));
      return;
    }
    Map<Integer, Position> ends = new HashMap<>();
    store.topics().forEach(log -> ends.put(log.topic(), log.last()));
    sizes.keySet().forEach(file -> file.readers++);
    Runnable release = () -> sizes.keySet().forEach(file -> file.readers--);
    anyOnDisk = true;
    context
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> {
              delete(prefix);
              boolean asGuests = context.formats().level() < PURGED_LEVEL;
              for (Map.Entry<StoredFile, Long> file : sizes.entrySet()) {
                String name = file.getKey().name();
                copy(name, file.getValue(), asGuests ? admitGuest(prefix + name) : prefix + name);
              }
              context.disk().syncDirectory();
              return ends;
            },
            done -> {
              LOG.warn(
                  "the files {}* keep the log as it was. Delete them, and any that they name, to"
                      + " give it up",
                  prefix);
              release.run();
              copied = done;
              busy = false;
            },
            failure -> {
              release.run();
              retryLater("cannot set the log aside: " + failure);
            });
  }

  /** Returns the guest's name. No segment has generation 0, or a serial number. */
  private String admitGuest(String label) throws IOException {
    List<String> names = context.disk().list();
    String guest =
        IntStream.iterate(1, serial -> serial + 1)
            .mapToObj(serial -> GUEST_PREFIX + serial + Framed.UNFINISHED)
            .filter(name -> names.stream().noneMatch(taken -> taken.endsWith(name)))
            .findFirst()
            .orElseThrow();
    context.disk().open(label + IN + guest).close();
    return guest;
  }

  private void copy(String name, long size, String target) throws IOException {
    byte[] buffer = new byte[(int) Math.min(COPY_BYTES, size)];
    try (DiskFile from = context.disk().open(name);
        DiskFile to = context.disk().open(target)) {
      // A damaged file may be shorter than it should be.
      long end = Math.min(size, from.size());
      for (long at = 0; at < end; at += buffer.length) {
        int length = (int) Math.min(buffer.length, end - at);
        from.read(at, buffer, 0, length);
        to.write(at, buffer, 0, length);
        to.sync();
      }
    }
  }

  /** Takes a step toward deleting every copy, and says whether none is left. */
  boolean discard() {
    if (anyOnDisk && !busy) {
      busy = true;
      context
          .loop()
          .offload(
              Loop.Pool.BACKGROUND,
              () -> delete(PREFIX),
              deleted -> {
                LOG.info("a purge has deleted {} files that were set aside", deleted.size());
                anyOnDisk = false;
                busy = false;
              },
              failure -> retryLater("cannot delete the files that were set aside: " + failure));
    }
    return !anyOnDisk;
  }

  private List<String> delete(String prefix) throws IOException {
    Disk disk = context.disk();
    List<String> names = disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    for (String name : names) {
      disk.delete(name);
    }
    List<String> left = disk.list();
    for (String name : left) {
      if (name.startsWith(GUEST_PREFIX) && !isGuest(name, left)) {
        disk.delete(name);
      }
    }
    disk.syncDirectory();
    return names;
  }

  private void retryLater(String cause) {
    LOG.warn("{}", cause);
    context.loop().after(RETRY, () -> busy = false);
  }
}
