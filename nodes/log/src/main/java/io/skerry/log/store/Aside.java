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
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of a log of another history, which may hold writes that no other disk has. Topics
 * share their files, so all live ones are copied, under names that no start reads. Only an operator
 * or a purge deletes them. Used on the loop.
 */
public final class Aside {
  static final String PREFIX = "aside-";

  private static final Logger LOG = LoggerFactory.getLogger(Aside.class);
  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final int COPY_BYTES = 2 << 20;

  private final NodeContext context;
  private final LogStore store;
  private final Catalog catalog;

  /** Where each topic's log ended in the last copy. */
  private Map<Integer, Position> copied = Map.of();

  /** The names of the copies on the disk, whole or not. */
  private final Set<String> names;

  private boolean busy;

  Aside(NodeContext context, LogStore store, Catalog catalog, Set<String> names) {
    this.context = context;
    this.store = store;
    this.catalog = catalog;
    this.names = names;
  }

  /**
   * The names of the copies on a disk. Below format level 3 a copied file had another name, in
   * which that of an empty file ended. It now takes that file's place. Blocks.
   */
  static Set<String> find(Disk disk) throws IOException {
    Set<String> names = new TreeSet<>();
    List<String> files = disk.list();
    for (String file : files) {
      if (file.startsWith(PREFIX) && file.contains(".")) {
        names.add(file.substring(0, file.indexOf('.')));
        String[] parts = file.split("\\.in\\.", 2);
        if (parts.length == 2 && files.contains(parts[1])) {
          disk.rename(parts[1], parts[0]);
          disk.syncDirectory();
          disk.delete(file);
        }
      }
    }
    return names;
  }

  /** What the files of each copy have before the first dot. */
  public List<String> names() {
    return List.copyOf(names);
  }

  /** Notices the copies that an operator has deleted. */
  void lookAgain() {
    if (!names.isEmpty() && !busy) {
      busy = true;
      context
          .loop()
          .offload(
              Loop.Pool.BACKGROUND,
              () -> find(context.disk()),
              found -> {
                names.retainAll(found);
                busy = false;
              },
              failure -> retryLater("cannot list the files that were set aside: " + failure));
    }
  }

  /** Takes a step, and says whether a log that no longer changes may be dropped. */
  public boolean keep(TopicLog log) {
    if (log.lastIndex() == 0 || log.last().equals(copied.get(log.topic()))) {
      return true;
    }
    if (!busy) {
      copy("%s%s-%s-%s".formatted(PREFIX, log.topic(), log.last().term(), log.lastIndex()));
    }
    return false;
  }

  private void copy(String copyName) {
    String prefix = copyName + ".";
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
    names.add(copyName);
    context
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> {
              delete(prefix);
              for (Map.Entry<StoredFile, Long> file : sizes.entrySet()) {
                String name = file.getKey().name();
                copy(name, file.getValue(), prefix + name);
              }
              context.disk().syncDirectory();
              return ends;
            },
            done -> {
              LOG.warn(
                  "the files {}* keep the log as it was. Export it with skerry unflushed --aside,"
                      + " or delete them",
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
    if (!names.isEmpty() && !busy) {
      busy = true;
      context
          .loop()
          .offload(
              Loop.Pool.BACKGROUND,
              () -> delete(PREFIX),
              deleted -> {
                LOG.info("a purge has deleted {} files that were set aside", deleted.size());
                names.clear();
                busy = false;
              },
              failure -> retryLater("cannot delete the files that were set aside: " + failure));
    }
    return names.isEmpty();
  }

  private List<String> delete(String prefix) throws IOException {
    Disk disk = context.disk();
    List<String> files = disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    for (String file : files) {
      disk.delete(file);
    }
    disk.syncDirectory();
    return files;
  }

  private void retryLater(String cause) {
    LOG.warn("{}", cause);
    context.loop().after(RETRY, () -> busy = false);
  }
}
