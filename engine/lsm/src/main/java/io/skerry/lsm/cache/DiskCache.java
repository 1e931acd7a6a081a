package io.skerry.lsm.cache;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Metrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Segments of objects as local files, the least recently used going first. Nothing is synced or
 * trusted: readers check what they get, a failing disk is only a miss, and a start begins empty.
 */
public final class DiskCache {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
  private static final String PREFIX = "cache-";

  /** Each segment is charged at least this much, which bounds their number and so the heap. */
  private static final int CHARGE_MIN = 64 * 1024;

  /** A numbered part of an object. */
  public record Segment(String object, int number) {}

  private record Entry(String fileName, int charge) {}

  private final Disk disk;
  private final long capacityBytes;
  private final Metrics.Gauge gauge;
  private final LinkedHashMap<Segment, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;
  private long nextFile;
  private int segmentsEnd;
  private boolean cleaned;

  public DiskCache(Disk disk, long capacityBytes, Metrics.Gauge gauge) {
    this.disk = disk;
    this.capacityBytes = capacityBytes;
    this.gauge = gauge;
  }

  /** Fills a range from a segment, or returns false. */
  public boolean read(Segment segment, int position, byte[] into, int offset, int length) {
    Entry entry = find(segment);
    if (entry == null) {
      return false;
    }
    try (DiskFile file = disk.open(entry.fileName)) {
      file.read(position, into, offset, length);
      return true;
    } catch (IOException e) {
      LOG.debug("cannot read {} from the disk cache", segment, e);
      remove(segment);
      delete(entry); // Opening made it again if it had just been evicted.
      return false;
    }
  }

  public void put(Segment segment, Slice content) {
    int charge = (int) Math.max(content.length(), Math.min(CHARGE_MIN, capacityBytes / 16));
    if (charge > capacityBytes) {
      return;
    }
    List<Entry> evicted = new ArrayList<>();
    Entry entry = reserve(charge, evicted);
    evicted.forEach(this::delete);
    try (DiskFile file = disk.open(entry.fileName)) {
      file.write(0, content.array(), content.offset(), content.length());
    } catch (IOException e) {
      LOG.debug("cannot write {} to the disk cache", segment, e);
      discard(entry);
      return;
    }
    discard(publish(segment, entry));
  }

  public void remove(Segment segment) {
    discard(withdraw(segment));
  }

  /** A number above that of every segment here. */
  public synchronized int segmentsEnd() {
    return segmentsEnd;
  }

  private synchronized @Nullable Entry find(Segment segment) {
    return entries.get(segment);
  }

  private synchronized @Nullable Entry publish(Segment segment, Entry entry) {
    segmentsEnd = Math.max(segmentsEnd, segment.number + 1);
    return entries.put(segment, entry);
  }

  private synchronized @Nullable Entry withdraw(Segment segment) {
    return entries.remove(segment);
  }

  private synchronized Entry reserve(int charge, List<Entry> evicted) {
    if (!cleaned) {
      cleaned = true;
      deleteLeftovers();
    }
    account(charge);
    while (usedBytes > capacityBytes && !entries.isEmpty()) {
      Entry oldest = entries.pollFirstEntry().getValue();
      account(-oldest.charge);
      evicted.add(oldest);
    }
    return new Entry(PREFIX + nextFile++, charge);
  }

  private synchronized void account(long bytes) {
    usedBytes += bytes;
    gauge.set((double) usedBytes);
  }

  private void discard(@Nullable Entry entry) {
    if (entry != null) {
      delete(entry);
      account(-entry.charge);
    }
  }

  private void delete(Entry entry) {
    try {
      disk.delete(entry.fileName);
    } catch (IOException e) {
      LOG.debug("cannot delete {}", entry.fileName, e);
    }
  }

  private void deleteLeftovers() {
    try {
      for (String name : disk.list()) {
        if (name.startsWith(PREFIX)) {
          disk.delete(name);
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot empty the disk cache: {}", e.toString());
    }
  }
}
