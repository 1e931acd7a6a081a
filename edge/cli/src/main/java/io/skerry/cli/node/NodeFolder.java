package io.skerry.cli.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LastStart;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Disk;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A directory that one process holds. Whose it is stands in the name of an empty file, which no
 * crash can leave half written.
 */
public final class NodeFolder implements Closeable {
  private static final String OWNER = "owner.";
  private static final String CREATED = "created.";
  private static final String LOCK = "lock";

  private static final Pattern START = Pattern.compile("start\\.(\\d{1,18})\\.(\\d{1,19})");

  private final Path path;
  private final Disk top;
  private final FileChannel lock;

  /** Creates the directory if needed, and locks it until this is closed or the process ends. */
  public NodeFolder(Path path) throws IOException {
    this(path, false);
  }

  /** Holds a directory that may be on a read-only disk. */
  public static NodeFolder toRead(Path path) throws IOException {
    return new NodeFolder(path, Files.exists(path.resolve(LOCK)));
  }

  private NodeFolder(Path path, boolean shared) throws IOException {
    this.path = path;
    this.top = new LocalDisk(path);
    this.lock = FileChannel.open(path.resolve(LOCK), shared ? Set.of(READ) : Set.of(CREATE, WRITE));
    if (lock.tryLock(0, Long.MAX_VALUE, shared) == null) {
      lock.close();
      throw StartupException.passing(path + " is in use by another Skerry process");
    }
  }

  /** Refuses the directory of another cluster's node. */
  public void checkBelongsTo(String clusterId) throws IOException {
    if (owner().filter(found -> !found.startsWith(clusterId + ".")).isPresent()) {
      throw new StartupException(path + " belongs to another cluster than the one in --store");
    }
  }

  /** Marks the directory as this node's, unless it is another's, and returns its data's part. */
  Disk claim(String clusterId, Role role, String id) throws IOException {
    String node = role.label() + "." + id;
    checkBelongsTo(clusterId);
    String found = owner().orElse(null);
    if (found == null) {
      top.open(OWNER + clusterId + "." + node).close();
      top.syncDirectory();
    } else if (!found.equals(clusterId + "." + node)) {
      String other = found.substring(clusterId.length() + 1).replaceFirst("\\.", " node ");
      throw new StartupException(path + " belongs to " + other);
    }
    return data();
  }

  /**
   * Refuses a directory that was last used with another copy of the store. The copies share a
   * cluster id, but hold different data under the same log positions and file names.
   */
  void checkUsedWith(ObjectStore store, NodeInfo self) throws IOException {
    for (String name : top.list()) {
      Matcher start = START.matcher(name);
      if (start.matches()
          && NodeDirectory.rulesOut(
              store,
              new Incarnation(
                  self, Long.parseLong(start.group(1)), Long.parseUnsignedLong(start.group(2))))) {
        throw new StartupException(
            path
                + " was last used with another copy of the store, or a later one than --store. Give"
                + " the store that goes with it, or an empty directory");
      }
    }
  }

  /** The number of the last start in a directory, or of the last two if that one ended at once. */
  static List<Long> startNumbers(Path path) throws IOException {
    return new LocalDisk(path)
        .list().stream()
            .map(START::matcher)
            .filter(Matcher::matches)
            .map(start -> Long.parseLong(start.group(1)))
            .toList();
  }

  /** Notes a start, before it changes any data. */
  void recordStart(Incarnation start) throws IOException {
    replaceNote(START.asMatchPredicate(), "start." + start.number() + "." + start.token());
    replaceNote(name -> name.startsWith(CREATED), creationNote(path));
    top.syncDirectory();
  }

  /** A full XFS disk refuses even an empty file, but lets one be renamed. */
  private void replaceNote(Predicate<String> kind, String note) throws IOException {
    List<String> earlier = top.list().stream().filter(kind).toList();
    if (earlier.isEmpty()) {
      top.open(note).close();
    }
    for (String name : earlier) {
      top.rename(name, note);
    }
  }

  /**
   * Whether its files were copied since the last start. A disk that was moved keeps their times of
   * creation. So does a snapshot of a whole volume, which therefore passes for the original.
   */
  static boolean isCopy(Path path) throws IOException {
    List<String> notes =
        new LocalDisk(path).list().stream().filter(name -> name.startsWith(CREATED)).toList();
    return !notes.isEmpty() && !notes.contains(creationNote(path));
  }

  /** The lock's file is never written or replaced. */
  private static String creationNote(Path path) throws IOException {
    var lock = Files.readAttributes(path.resolve(LOCK), BasicFileAttributes.class);
    return CREATED + lock.creationTime().toMillis();
  }

  /** Empty for a copy, since the original may still run. */
  Optional<LastStart> lastStart(NodeInfo self, String store) throws IOException {
    return claimed() && !isCopy(path) ? LastStart.load(data(), self, store) : Optional.empty();
  }

  private Disk data() throws IOException {
    return new LocalDisk(path.resolve("data"));
  }

  /** Whether a node has ever run here. */
  public boolean claimed() throws IOException {
    return owner().isPresent();
  }

  private Optional<String> owner() throws IOException {
    return top.list().stream()
        .filter(name -> name.startsWith(OWNER))
        .map(name -> name.substring(OWNER.length()))
        .findFirst();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
