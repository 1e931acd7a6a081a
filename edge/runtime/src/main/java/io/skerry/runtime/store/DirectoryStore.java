package io.skerry.runtime.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An object store in a directory that several processes share. An object is written and synced
 * under a temporary name, takes its key in one step, and then its directory is synced.
 *
 * <p>Every call checks that the directory still shows the identity that it first showed. So an
 * unmounted volume is an outage, and passes neither for an empty store nor for whatever is made in
 * its mount point. A change checks before it begins, and all calls check before they report.
 */
public final class DirectoryStore implements ObjectStore {
  private static final String STAGING = ".staging";
  private static final Duration ABANDONED_AFTER = Duration.ofHours(1);
  private static final Duration UPLOAD_GRACE = Duration.ofSeconds(3);
  private static final Duration UPLOAD_POLL = Duration.ofMillis(20);

  /** A cluster's store has the first and a store of backups the second. Neither ever changes. */
  private static final List<String> IDENTITY_KEYS = List.of("cluster/spec", "backup/cluster-id");

  private record Identity(Path file, ByteBuffer content) {}

  private final Path root;
  private final Path staging;

  /** Another process may have made a directory and not yet synced it, so each checks for itself. */
  private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Identity identity;

  /** Whether this process has written here, and so made {@link #STAGING}. */
  private volatile boolean staged;

  /** Opens an existing directory, and changes nothing in it. */
  public DirectoryStore(Path root) throws IOException {
    this.root = root.toRealPath();
    this.staging = this.root.resolve(STAGING);
    durableDirectories.add(this.root);
    checkPresent();
  }

  /** Makes the folder for uploads, and clears away those that a crash left behind. */
  private void stage() throws IOException {
    ensureDirectory(staging);
    if (staged) {
      return;
    }
    staged = true;
    long cutoffMillis = Instant.now().minus(ABANDONED_AFTER).toEpochMilli();
    try (Stream<Path> uploads = Files.list(staging)) {
      for (Path upload : uploads.toList()) {
        // What cannot be deleted, such as a file that an NFS client holds open, does no harm.
        if (upload.toFile().lastModified() < cutoffMillis) {
          var _ = upload.toFile().delete();
        }
      }
    }
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    store(key, content, true);
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    return store(key, content, false);
  }

  private boolean store(String key, Slice content, boolean replace) throws IOException {
    Path target = resolve(key);
    Path upload = staging.resolve(UUID.randomUUID().toString());
    boolean stored = true;
    boolean begun = false;
    checkPresent();
    try {
      stage();
      try (LocalFile file = new LocalFile(upload, CREATE_NEW, WRITE)) {
        begun = true;
        file.write(0, content.array(), content.offset(), content.length());
        file.sync();
      }
      ensureDirectory(parent(target));
      if (replace) {
        Files.move(upload, target, StandardCopyOption.ATOMIC_MOVE);
      } else {
        stored = link(upload, target);
      }
    } catch (IOException failure) {
      // Someone may have removed a directory, so the next call looks again.
      durableDirectories.removeIf(directory -> !directory.equals(root));
      throw begun && Files.notExists(upload) ? new UploadClearedException(key, failure) : failure;
    } finally {
      Files.deleteIfExists(upload);
    }
    LocalFile.syncDirectory(parent(target));
    checkPresent();
    return stored;
  }

  private static boolean link(Path upload, Path target) throws IOException {
    try {
      Files.createLink(target, upload);
      return true;
    } catch (FileAlreadyExistsException taken) {
      return false;
    }
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    Optional<byte[]> content = read(resolve(key));
    checkPresent();
    return content;
  }

  private static Optional<byte[]> read(Path path) throws IOException {
    try (LocalFile file = new LocalFile(path, READ)) {
      byte[] content = new byte[Math.toIntExact(file.size())];
      file.read(0, content, 0, content.length);
      return Optional.of(content);
    } catch (NoSuchFileException missing) {
      return Optional.empty();
    }
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    try (LocalFile file = new LocalFile(resolve(key), READ)) {
      byte[] content = new byte[length];
      file.read(offset, content, 0, length);
      return content;
    } finally {
      checkPresent();
    }
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return describe(prefix).stream().map(Listed::key).toList();
  }

  @Override
  public List<Listed> describe(String prefix) throws IOException {
    List<Listed> objects = new ArrayList<>();
    Path folder = resolve(prefix.replaceFirst("/$", ""));
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return isForeign(directory) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (!isForeign(file)) {
              objects.add(new Listed(root.relativize(file).toString(), attributes.size()));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException cause) throws IOException {
            if (!(cause instanceof NoSuchFileException) && !isForeign(file)) {
              throw cause;
            } else if (!file.equals(folder) && !isForeign(file)) {
              // It was deleted after its folder was read. Leaving it out would hide both it and
              // the object that replaced it, and a cluster would seem to have no settings.
              objects.add(new Listed(root.relativize(file).toString(), 0));
            }
            return FileVisitResult.CONTINUE;
          }
        });
    checkPresent();
    objects.sort(Comparator.comparing(Listed::key));
    return objects;
  }

  @Override
  public void delete(String key) throws IOException {
    Path target = resolve(key);
    checkPresent();
    if (Files.deleteIfExists(target)) {
      LocalFile.syncDirectory(parent(target));
    }
    checkPresent();
  }

  @Override
  public void clearUploads() throws IOException {
    checkPresent();
    stage();
    List<Path> begun;
    try (Stream<Path> uploads = Files.list(staging)) {
      // File servers keep folders and hidden files of their own here, which may not be deletable.
      begun =
          uploads
              .filter(Files::isRegularFile)
              .filter(file -> !file.getFileName().toString().startsWith("."))
              .toList();
    }
    long startNanos = System.nanoTime();
    while (begun.stream().anyMatch(Files::exists)
        && System.nanoTime() - startNanos < UPLOAD_GRACE.toNanos()) {
      LockSupport.parkNanos(UPLOAD_POLL.toNanos());
    }
    for (Path upload : begun) {
      Files.deleteIfExists(upload);
    }
    LocalFile.syncDirectory(staging);
    checkPresent();
  }

  private boolean isForeign(Path path) {
    return !StoreKeys.isValid(root.relativize(path).toString());
  }

  private void checkPresent() throws IOException {
    Identity known = identity;
    boolean present =
        known == null
            ? Files.isDirectory(staged ? staging : root)
            : read(known.file).map(ByteBuffer::wrap).equals(Optional.of(known.content));
    if (!present) {
      throw new IOException("the object store at " + root + " is gone; is its volume mounted?");
    } else if (known == null) {
      learnIdentity();
    }
  }

  private void learnIdentity() throws IOException {
    for (String key : IDENTITY_KEYS) {
      Optional<byte[]> content = read(resolve(key));
      if (content.isPresent()) {
        identity = new Identity(resolve(key), ByteBuffer.wrap(content.get()));
        return;
      }
    }
  }

  private void ensureDirectory(Path directory) throws IOException {
    if (durableDirectories.contains(directory)) {
      return;
    }
    ensureDirectory(parent(directory));
    try {
      Files.createDirectory(directory);
    } catch (FileAlreadyExistsException made) {
      if (!Files.isDirectory(directory)) {
        throw made;
      }
    }
    LocalFile.syncDirectory(parent(directory));
    durableDirectories.add(directory);
  }

  private Path resolve(String key) {
    if (!StoreKeys.isValid(key)) {
      throw new IllegalArgumentException("not an object key: " + key);
    }
    return root.resolve(key);
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
