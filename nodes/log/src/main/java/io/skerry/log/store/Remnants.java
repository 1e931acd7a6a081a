package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.base.env.Loop;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Patchwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds each topic's {@link Remnant} at a start, and deletes it once it is of no use. */
public final class Remnants {
  private static final Logger LOG = LoggerFactory.getLogger(Remnants.class);

  /** More batches than can be lost in a row, and too few for a look-alike to guess a number. */
  static final long MAX_LOST_BATCHES = 1L << 28;

  private final Map<Integer, NavigableMap<Long, Entry>> found = new TreeMap<>();

  private final Disk disk;

  Remnants(Disk disk) {
    this.disk = disk;
  }

  /** Takes in a segment's sound records from a batch on, and returns the number after them. */
  long scan(byte[] bytes, long generation, long firstBatch) {
    return scanFrom(bytes, 0, generation, firstBatch, MAX_LOST_BATCHES);
  }

  /** The same for a last batch that begins at an offset. It may be torn, or damaged. */
  void scanLast(byte[] bytes, int from, long generation, long batch) {
    var _ = scanFrom(bytes, from, generation, batch, 0);
  }

  private long scanFrom(byte[] bytes, int from, long generation, long firstBatch, long maxLost) {
    long next = firstBatch;
    int at = from;
    int soundUntil = from;
    while (at < bytes.length) {
      BatchHeader header = BatchHeader.soundAt(bytes, at, generation, next, maxLost);
      if (header == null) {
        at++;
        continue;
      }
      ByteReader in = header.records(bytes, at);
      while (in.hasRemaining()) {
        JournalRecord record = JournalRecord.CODEC.read(in);
        if (record instanceof JournalRecord.Logged logged) {
          put(logged.topic(), logged.index(), logged.entry());
        } else if (record instanceof JournalRecord.Checksums checksums
            && (checksums.behind()
                ? at > soundUntil
                : !isSound(bytes, in.position(), generation))) {
          Entry rest = AppendChecksums.salvage(checksums, bytes, at, in.position());
          put(checksums.topic(), checksums.index(), rest);
        }
      }
      at = in.position();
      soundUntil = at;
      next = header.nextNumber();
    }
    return next;
  }

  private static boolean isSound(byte[] bytes, int at, long generation) {
    BatchHeader header = BatchHeader.at(bytes, at, generation);
    return header != null && header.recordsIntact(bytes, at);
  }

  /** An earlier entry of a later term was replaced too, by one that is lost. */
  private void put(int topic, long index, Entry entry) {
    var entries = found.computeIfAbsent(topic, _ -> new TreeMap<>());
    entries.tailMap(index).clear();
    while (!entries.isEmpty() && entries.lastEntry().getValue().term() > entry.term()) {
      entries.pollLastEntry();
    }
    entries.put(index, entry);
  }

  /**
   * Gives each log what was found, and what an earlier start has put in a file. A topic that began
   * behind the damage gets an empty log, in the term that it had reached. Blocks.
   */
  void settle(Map<Integer, TopicLog> topics, IntFunction<TopicLog> emptyLog) throws IOException {
    List<String> files = disk.list().stream().filter(it -> it.startsWith(Remnant.PREFIX)).toList();
    Map<String, TopicLog> wanting =
        topics.values().stream()
            .collect(Collectors.toMap(log -> Remnant.nameOf(log.topic()), log -> log));
    for (String file : files) {
      TopicLog log = wanting.get(file);
      if (log == null) {
        disk.delete(file);
      } else {
        log.remnant = Remnant.read(disk, log.topic());
      }
    }
    found.forEach(
        (topic, entries) -> {
          TopicLog log = topics.get(topic);
          if (log == null) {
            log = emptyLog.apply(topic);
            log.restore(entries.lastEntry().getValue().term(), false);
            topics.put(topic, log);
          }
          keep(log, entries);
        });
  }

  private void keep(TopicLog log, NavigableMap<Long, Entry> entries) {
    List<Patchwork.Piece> pieces =
        entries.entrySet().stream()
            .map(it -> new Patchwork.Piece(it.getKey(), it.getValue()))
            .toList();
    Remnant remnant =
        Remnant.of(List.of(pieces, log.remnant().map(Remnant::pieces).orElse(List.of())));
    if (log.last().isBefore(remnant.last())) {
      log.remnant = Optional.of(remnant);
      try {
        remnant.write(disk, log.topic());
      } catch (IOException failure) {
        LOG.warn(
            "topic {} has its entries from behind the damage only until this node stops: {}",
            log.topic(),
            failure.toString());
      }
    }
  }

  /** For a log that has recovered, or is dropped. A file that this fails on goes at a start. */
  public static void discard(NodeContext context, TopicLog log) {
    if (log.remnant.isEmpty()) {
      return;
    }
    log.remnant = Optional.empty();
    String name = Remnant.nameOf(log.topic());
    context
        .loop()
        .offload(
            Loop.Pool.FLUSH,
            () -> {
              context.disk().delete(name);
              context.disk().syncDirectory();
              return name;
            },
            _ -> {},
            failure -> LOG.warn("cannot delete {}: {}", name, failure.toString()));
  }
}
