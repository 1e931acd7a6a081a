package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Disk;
import io.skerry.base.env.Loop;
import io.skerry.log.state.Entry;
import io.skerry.log.state.Position;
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
  private static final long MAX_LOST_BATCHES = 1L << 28;

  private final Map<Integer, NavigableMap<Long, Entry>> found = new TreeMap<>();

  Remnants() {}

  /** Takes in a segment's sound batches from a number on, and returns the number after them. */
  long scan(byte[] bytes, long generation, long firstBatch) {
    long next = firstBatch;
    int at = 0;
    while (at < bytes.length) {
      BatchHeader header = BatchHeader.at(bytes, at, generation);
      if (header == null
          || header.number() < next
          || header.number() > next + MAX_LOST_BATCHES
          || !header.recordsIntact(bytes, at)) {
        at++;
        continue;
      }
      ByteReader in = new ByteReader(new Slice(bytes, at + BatchHeader.BYTES, header.length()));
      while (in.hasRemaining()) {
        if (JournalRecord.CODEC.read(in) instanceof JournalRecord.Logged logged) {
          var entries = found.computeIfAbsent(logged.topic(), _ -> new TreeMap<>());
          entries.tailMap(logged.index()).clear();
          entries.put(logged.index(), logged.entry());
        }
      }
      at = in.position();
      next = header.number() + 1;
    }
    return next;
  }

  /**
   * Gives each log that is not whole the later of what was found and what a file has. A topic that
   * began behind the damage gets an empty log, in the term that it had reached. Blocks.
   */
  void settle(Disk disk, Map<Integer, TopicLog> topics, IntFunction<TopicLog> emptyLog)
      throws IOException {
    List<String> files = disk.list().stream().filter(it -> it.startsWith(Remnant.PREFIX)).toList();
    Map<String, TopicLog> wanting =
        topics.values().stream()
            .filter(log -> !log.whole())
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
          keep(disk, log, entries);
        });
  }

  private static void keep(Disk disk, TopicLog log, NavigableMap<Long, Entry> entries) {
    Position last = new Position(entries.lastEntry().getValue().term(), entries.lastKey());
    if (log.remnant.map(Remnant::last).orElse(log.last()).isBefore(last)) {
      Remnant remnant = new Remnant(last, List.copyOf(entries.values()));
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
