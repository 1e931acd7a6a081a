package io.skerry.cli.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Disk;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.store.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A directory that one process holds. Whose it is stands in the name of an empty file, which no
 * crash can leave half written.
 */
public final class NodeFolder implements Closeable {
  private static final String OWNER = "owner.";

  private final Path path;
  private final Disk top;
  private final FileChannel lock;

  /** Creates the directory if needed, and locks it until this is closed or the process ends. */
  public NodeFolder(Path path) throws IOException {
    this.path = path;
    this.top = new LocalDisk(path);
    this.lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new StartupException(path + " is in use by another Skerry process");
    }
  }

  /** Marks the directory as this node's, unless it is another's, and returns its data's part. */
  Disk claim(String clusterId, Role role, String id) throws IOException {
    String node = role.label() + "." + id;
    String found = owner().orElse(null);
    if (found == null) {
      top.open(OWNER + clusterId + "." + node).close();
      top.syncDirectory();
    } else if (!found.startsWith(clusterId + ".")) {
      throw new StartupException(path + " belongs to another cluster than the one in --store");
    } else if (!found.equals(clusterId + "." + node)) {
      String other = found.substring(clusterId.length() + 1).replaceFirst("\\.", " node ");
      throw new StartupException(path + " belongs to " + other);
    }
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
