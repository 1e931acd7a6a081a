package io.skerry.lsm.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Metrics;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ranges of objects as local files, the least recently used going first. A file's name says what it
 * holds, so the cache outlives the process. Nothing is synced or trusted: readers check what they
 * get, and a disk that fails or hangs is only a miss.
 */
public final class DiskCache {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
  private static final String PREFIX = "cache-";
  private static final Pattern FILE_NAME =
      Pattern.compile(PREFIX + "([\\w-]*)\\.(\\d{1,10})\\.(\\d{1,9})");

  /** Each range is charged at least this much, which bounds their number and so the heap. */
  private static final int CHARGE_MIN = 32 * 1024;

  /** What is unused for so long may make way for bytes that nobody has asked for. */
  private static final long IDLE_NANOS = Duration.ofHours(1).toNanos();

  /** A longer call could be taken for a disk that hangs. */
  private static final int CALL_BYTES_MAX = 1 << 20;

  /** With less free than this, or than a sixteenth of its capacity, the cache stops growing. */
  private static final long MARGIN_MAX = 64 << 20;

  /** No cached range of an object lies within another, so their ends ascend with their offsets. */
  private record Range(String object, long offset, int length) {
    long end() {
      return offset + length;
    }

    String fileName() {
      String coded = Base64.getUrlEncoder().withoutPadding().encodeToString(object.getBytes(UTF_8));
      return PREFIX + coded + "." + offset + "." + length;
    }

    static Optional<Range> named(String fileName) {
      var parts = FILE_NAME.matcher(fileName);
      if (!parts.matches() || parts.group(1).length() % 4 == 1) {
        return Optional.empty();
      }
      String object = new String(Base64.getUrlDecoder().decode(parts.group(1)), UTF_8);
      return Optional.of(
          new Range(object, Long.parseLong(parts.group(2)), Integer.parseInt(parts.group(3))));
    }
  }

  private final Disk disk;
  private final Disk.Impatient calls;
  private final long capacityBytes;
  private final Metrics.Gauge gauge;
  private final LongSupplier clockNanos;

  /** With the time of each one's last use. */
  private final SequencedMap<Range, Long> byUse = new LinkedHashMap<>();

  private final Map<String, NavigableMap<Long, Range>> byObject = new HashMap<>();

  /** The files of {@link LocalFiles}, which are neither charged nor evicted. */
  private final Set<String> apart = ConcurrentHashMap.newKeySet();

  private long usedBytes;
  private boolean loaded;
  private volatile boolean writable = true;

  /** How often a file may have stayed on the disk unlisted, and how many of those are cleared. */
  private final AtomicLong strays = new AtomicLong();

  private volatile long straysCleared;

  /** The objects that the last {@link #sweep} did not want. */
  private Set<String> unwanted = Set.of();

  public DiskCache(Disk disk, long capacityBytes, Metrics.Gauge gauge, LongSupplier clockNanos) {
    this.disk = disk;
    this.clockNanos = clockNanos;
    calls = disk.newImpatient();
    this.capacityBytes = capacityBytes;
    this.gauge = gauge;
  }

  /** An object's bytes from an offset on. A read that is given up may yet fill its array. */
  public Optional<byte[]> read(String object, int offset, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      Range range = use(object, offset + done);
      if (range == null) {
        return Optional.empty();
      }
      Slice part =
          new Slice(bytes, done, (int) Math.min(length - done, range.end() - offset - done));
      long position = offset + done - range.offset;
      try {
        if (!readPart(range.fileName(), position, part)) {
          withdraw(range);
          delete(range); // Opening made it again if it had just been evicted.
          return Optional.empty();
        }
      } catch (IOException stall) {
        LOG.debug("cannot read {} from the disk cache", range, stall);
        return Optional.empty();
      }
      done += part.length();
    }
    return Optional.of(bytes);
  }

  /** Keeps the bytes that an object has at an offset. */
  public void put(String object, int offset, Slice content) {
    Range range = new Range(object, offset, content.length());
    if (charge(range) > capacityBytes || isCovered(range)) {
      return;
    }
    reserve(range).forEach(this::delete);
    long freeBytes;
    try {
      freeBytes =
          calls.call(
              () -> {
                int _ = writeFile(range.fileName(), 0, content);
                return disk.freeBytes();
              });
    } catch (IOException e) {
      LOG.debug("cannot write {} to the disk cache", range, e);
      writable = false;
      delete(range);
      account(-charge(range));
      return;
    }
    writable = true;
    if (freeBytes < Math.min(MARGIN_MAX, capacityBytes / 16)) {
      evict(charge(range)).forEach(this::delete);
    }
    publish(range).forEach(this::delete);
  }

  /** Whether all of these bytes of an object are here. */
  public synchronized boolean has(String object, long from, long to) {
    for (long at = from; at < to; ) {
      Range range = holder(object, at);
      if (range == null) {
        return false;
      }
      at = range.end();
    }
    return true;
  }

  /** Whether the last write to the disk succeeded. */
  boolean isWritable() {
    return writable;
  }

  /** Whether so many bytes would push out nothing that was written or read in the last hour. */
  synchronized boolean hasIdleRoomFor(long bytes) {
    loadOnce();
    long room = capacityBytes - usedBytes;
    long nowNanos = clockNanos.getAsLong();
    for (Map.Entry<Range, Long> used : byUse.entrySet()) {
      if (room >= bytes || nowNanos - used.getValue() < IDLE_NANOS) {
        break;
      }
      room += charge(used.getKey());
    }
    return room >= bytes;
  }

  /** Blocks. */
  long freeBytes() throws IOException {
    return calls.call(disk::freeBytes);
  }

  long capacityBytes() {
    return capacityBytes;
  }

  public void forget(String object) {
    withdrawAll(object).forEach(this::delete);
  }

  /**
   * Forgets the objects that neither this call nor the one before it wants.
   *
   * @throws UncheckedIOException if any forgotten file may still be on the disk
   */
  public void sweep(Set<String> wanted) {
    unwantedTwice(wanted).forEach(this::forget);
    long known = strays.get();
    if (known > straysCleared) {
      try {
        for (String name : calls.call(disk::list)) {
          if (name.startsWith(PREFIX) && !isListed(name)) {
            calls.call(() -> deleteFile(name));
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      straysCleared = known;
    }
  }

  private synchronized boolean isListed(String fileName) {
    return apart.contains(fileName) || Range.named(fileName).filter(byUse::containsKey).isPresent();
  }

  /**
   * Writes a file that is no part of the cache. It is named like one that is out of order, so that
   * the next process deletes it, whatever its release.
   */
  void writeApart(String name, Slice content, long spareBytes) throws IOException {
    loadOnce();
    if (freeBytes() < spareBytes + content.length()) {
      throw new IOException("the disk is nearly full");
    }
    apart.add(PREFIX + name);
    try {
      for (int done = 0; done < content.length(); done += CALL_BYTES_MAX) {
        int position = done;
        Slice part = content.slice(done, Math.min(CALL_BYTES_MAX, content.length() - done));
        calls.call(() -> writeFile(PREFIX + name, position, part));
      }
    } catch (IOException e) {
      deleteApart(name);
      throw e;
    }
  }

  /** Throws {@link EOFException} if the disk has answered and cannot give the bytes. */
  byte[] readApart(String name, int offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; done += CALL_BYTES_MAX) {
      int position = offset + done;
      Slice part = new Slice(bytes, done, Math.min(CALL_BYTES_MAX, length - done));
      if (!readPart(PREFIX + name, position, part)) {
        if (!apart.contains(PREFIX + name)) {
          delete(PREFIX + name); // Opening made it again.
        }
        throw new EOFException("it is gone, cut short or unreadable");
      }
    }
    return bytes;
  }

  void deleteApart(String name) {
    apart.remove(PREFIX + name);
    delete(PREFIX + name);
  }

  /** False if the disk has answered and cannot give the bytes. Throws if it has not answered. */
  private boolean readPart(String fileName, long position, Slice into) throws IOException {
    return calls.readFromMemory(fileName, position, into)
        || calls.call(() -> readIfThere(fileName, position, into));
  }

  private boolean readIfThere(String fileName, long position, Slice into) {
    try {
      return readFile(fileName, position, into) >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  private int readFile(String fileName, long position, Slice into) throws IOException {
    try (DiskFile file = disk.open(fileName)) {
      file.read(position, into.array(), into.offset(), into.length());
    }
    return into.length();
  }

  private int writeFile(String fileName, long position, Slice content) throws IOException {
    try (DiskFile file = disk.open(fileName)) {
      file.write(position, content.array(), content.offset(), content.length());
    }
    return content.length();
  }

  private String deleteFile(String name) throws IOException {
    disk.delete(name);
    return name;
  }

  private synchronized List<String> unwantedTwice(Set<String> wanted) {
    loadOnce();
    Set<String> before = unwanted;
    unwanted = new TreeSet<>(byObject.keySet());
    unwanted.removeAll(wanted);
    return unwanted.stream().filter(before::contains).toList();
  }

  private long charge(Range range) {
    return Math.max(range.length, Math.min(CHARGE_MIN, capacityBytes / 16));
  }

  private synchronized NavigableMap<Long, Range> rangesOf(String object) {
    loadOnce();
    return byObject.getOrDefault(object, Collections.emptyNavigableMap());
  }

  /** The range that reaches furthest of those that hold a byte. */
  private synchronized @Nullable Range holder(String object, long offset) {
    Map.Entry<Long, Range> before = rangesOf(object).floorEntry(offset);
    return before != null && before.getValue().end() > offset ? before.getValue() : null;
  }

  private synchronized @Nullable Range use(String object, long offset) {
    Range range = holder(object, offset);
    if (range != null) {
      byUse.putLast(range, clockNanos.getAsLong());
    }
    return range;
  }

  private boolean isCovered(Range range) {
    Range holder = holder(range.object, range.offset);
    return holder != null && holder.end() >= range.end();
  }

  /** Charges for a range, and returns those that make way for it. */
  private synchronized List<Range> reserve(Range range) {
    account(charge(range));
    return evict(usedBytes - capacityBytes);
  }

  /** Withdraws the least recently used ranges that are charged so much. */
  private synchronized List<Range> evict(long bytes) {
    long keptBytes = usedBytes - bytes;
    List<Range> evicted = new ArrayList<>();
    while (usedBytes > keptBytes && !byUse.isEmpty()) {
      evicted.add(byUse.firstEntry().getKey());
      withdraw(evicted.getLast());
    }
    return evicted;
  }

  /** Lists a range that was reserved, and returns those whose files are no longer needed. */
  private synchronized List<Range> publish(Range range) {
    if (isCovered(range)) {
      account(-charge(range));
      return byUse.containsKey(range) ? List.of() : List.of(range);
    }
    List<Range> within =
        rangesOf(range.object).subMap(range.offset, range.end()).values().stream()
            .filter(other -> other.end() <= range.end())
            .toList();
    within.forEach(this::withdraw);
    byObject.computeIfAbsent(range.object, _ -> new TreeMap<>()).put(range.offset, range);
    byUse.putLast(range, clockNanos.getAsLong());
    return within;
  }

  private synchronized void withdraw(Range range) {
    if (byUse.remove(range) != null) {
      NavigableMap<Long, Range> ranges = rangesOf(range.object);
      ranges.remove(range.offset);
      if (ranges.isEmpty()) {
        byObject.remove(range.object);
      }
      account(-charge(range));
    }
  }

  private synchronized List<Range> withdrawAll(String object) {
    List<Range> all = List.copyOf(rangesOf(object).values());
    all.forEach(this::withdraw);
    return all;
  }

  private synchronized void account(long bytes) {
    usedBytes += bytes;
    gauge.set((double) usedBytes);
  }

  private void delete(Range range) {
    delete(range.fileName());
  }

  private void delete(String fileName) {
    try {
      calls.call(() -> deleteFile(fileName));
    } catch (IOException e) {
      strays.incrementAndGet();
      LOG.debug("cannot delete {}", fileName, e);
    }
  }

  /** Takes over what an earlier process left. Its order of use is lost, so it counts as idle. */
  private synchronized void loadOnce() {
    if (loaded) {
      return;
    }
    loaded = true;
    try {
      for (String name : calls.call(disk::list)) {
        Optional<Range> range = Range.named(name).filter(named -> charge(named) <= capacityBytes);
        if (range.isPresent()) {
          reserve(range.get()).forEach(this::delete);
          publish(range.get()).forEach(this::delete);
        } else if (name.startsWith(PREFIX)) {
          delete(name);
        }
      }
      byUse.replaceAll((_, nanos) -> nanos - IDLE_NANOS);
    } catch (IOException e) {
      strays.incrementAndGet();
      LOG.warn("cannot list the disk cache: {}", e.toString());
    }
  }
}
