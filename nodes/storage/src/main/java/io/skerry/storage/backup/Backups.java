package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.AuditLog;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;

/** Looks into a store of backups, and changes nothing. */
public final class Backups {
  /**
   * What reading a backup whole has shown.
   *
   * @param problems what is missing or damaged
   * @param unread the files that the store lists and failed to give, which may well be sound
   */
  public record Verdict(
      long number, long files, long bytes, List<String> problems, List<String> unread) {}

  private final ObjectStore store;
  private final FileMemory memory = new FileMemory();
  private final AtomicLong bytesRead = new AtomicLong();

  public Backups(ObjectStore store) {
    this.store = store;
  }

  /** Ascending. */
  public List<Long> numbers() throws IOException {
    return Catalog.numbers(store);
  }

  /** Empty if it is damaged. */
  public Optional<Catalog> catalog(long number) throws IOException {
    return Catalog.loadIfSound(store, number);
  }

  /** The newest whose catalog can be read. */
  public Optional<Catalog> latest() throws IOException {
    // A run that ends meanwhile may prune what was listed, or leave a listing empty.
    for (List<Long> listed = numbers(); ; ) {
      Optional<Catalog> found = firstSound(listed.reversed());
      List<Long> again = found.isPresent() ? listed : numbers();
      if (again.equals(listed)) {
        return found;
      }
      listed = again;
    }
  }

  private Optional<Catalog> firstSound(List<Long> numbers) throws IOException {
    for (long number : numbers) {
      Optional<Catalog> catalog = catalog(number);
      if (catalog.isPresent()) {
        return catalog;
      }
    }
    return Optional.empty();
  }

  /** The number that was asked for, or the latest. Throws if there is no such backup. */
  public long choose(OptionalLong wanted) throws IOException {
    List<Long> numbers = numbers();
    if (wanted.isPresent() && !numbers.contains(wanted.getAsLong())) {
      throw new IOException("the source has no backup " + wanted.getAsLong() + ", only " + numbers);
    } else if (numbers.isEmpty()) {
      throw new IOException("the store holds no finished backup");
    }
    return wanted.orElse(numbers.getLast());
  }

  /** Any thread may ask. */
  public long bytesRead() {
    return bytesRead.get();
  }

  /** Reads all that a restore would, and goes on past damage so as to name all of it. */
  public Verdict verify(long number, Workforce workforce) throws IOException {
    Catalog catalog;
    try {
      catalog = Catalog.load(store, number);
    } catch (MalformedException damage) {
      return new Verdict(number, 0, 0, List.of("its catalog: " + damage.getMessage()), List.of());
    }
    List<String> problems = new ArrayList<>();
    Claim.damageToFirst(store).ifPresent(problems::add);
    Set<String> pages = new TreeSet<>(AuditLog.pages(store));
    latest().ifPresent(latest -> pages.addAll(latest.auditPages()));
    for (String page : pages) {
      if (store.get(page).filter(AuditLog::isSound).isEmpty()) {
        problems.add(page + " is missing or damaged");
      }
    }
    Set<FileInfo> read = ConcurrentHashMap.newKeySet();
    Set<String> unread = new ConcurrentSkipListSet<>();
    workforce
        .map(catalog.manifests(), key -> problemsOf(key, read, unread))
        .forEach(problems::addAll);
    return new Verdict(
        number,
        read.size(),
        read.stream().mapToLong(FileInfo::bytes).sum(),
        problems,
        List.copyOf(unread));
  }

  private List<String> problemsOf(ManifestKey key, Set<FileInfo> read, Set<String> unread)
      throws IOException {
    StoredManifest manifest;
    try {
      manifest = StoredManifest.load(store, key);
    } catch (NoSuchFileException | MalformedException _) {
      return List.of(key.key() + " is missing or damaged");
    }
    List<String> problems = new ArrayList<>();
    for (FileInfo file : manifest.files()) {
      if (read.add(file.unplaced())) {
        try {
          memory.damageIn(store, file).ifPresent(problems::add);
        } catch (IOException failure) {
          unread.add(file.name() + " cannot be read: " + failure.getMessage());
        }
        bytesRead.addAndGet(file.bytes());
      }
    }
    return problems;
  }
}
