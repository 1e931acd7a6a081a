package io.skerry.log.state;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The commits that a witness has seen and a leader's log lacked, as empty objects in the store.
 * Each is true, so a log that has it is never held up by it. Calls block.
 */
public final class WitnessedCommits {
  private static final Pattern KEY = Pattern.compile("log/witnessed/\\d+/(\\d{1,18})-(\\d{1,18})");

  private WitnessedCommits() {}

  public static void store(ObjectStore store, int topic, List<Position> commits)
      throws IOException {
    for (Position commit : commits) {
      store.put(prefix(topic) + commit.term() + "-" + commit.index(), Slice.EMPTY);
    }
  }

  public static List<Position> load(ObjectStore store, int topic) throws IOException {
    return store.list(prefix(topic)).stream()
        .map(KEY::matcher)
        .filter(Matcher::matches)
        .map(key -> new Position(Long.parseLong(key.group(1)), Long.parseLong(key.group(2))))
        .toList();
  }

  private static String prefix(int topic) {
    return "log/witnessed/" + topic + "/";
  }
}
