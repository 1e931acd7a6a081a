package io.skerry.logclient;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An unflushed entry that every replica of its topic lacks, as the leader notes it in the object
 * store. No replay gets past it without a {@link Waiver}, and a forced recovery names it first.
 */
public record LostEntry(int region, long sequence) {
  private static final Pattern KEY = Pattern.compile("log/lost/\\d+/(\\d{1,9})-(\\d{1,18})");

  /** Blocks. */
  public static List<LostEntry> list(ObjectStore store, int topic) throws IOException {
    return store.list(prefix(topic)).stream()
        .map(KEY::matcher)
        .filter(Matcher::matches)
        .map(key -> new LostEntry(Integer.parseInt(key.group(1)), Long.parseLong(key.group(2))))
        .toList();
  }

  /** Blocks. Makes these the only ones of the topic. */
  public static List<LostEntry> replace(ObjectStore store, int topic, List<LostEntry> lost)
      throws IOException {
    for (LostEntry noted : list(store, topic)) {
      if (!lost.contains(noted)) {
        store.delete(noted.key(topic));
      }
    }
    for (LostEntry entry : lost) {
      store.put(entry.key(topic), Slice.EMPTY);
    }
    return lost;
  }

  private String key(int topic) {
    return prefix(topic) + region + "-" + sequence;
  }

  private static String prefix(int topic) {
    return "log/lost/" + topic + "/";
  }
}
