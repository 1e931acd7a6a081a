package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * The {@link LabelHashes} that a series must have if some matchers are to accept it. Data that
 * lacks them need not be read. A matcher that accepts a missing label requires nothing, and one
 * whose values cannot be listed requires only its label's name.
 */
public record RequiredLabels(List<AnyOf> all) {
  /** Among more values than this, nearly any filter would take one for present. */
  private static final int VALUES_MAX = 256;

  /** A series must have one of these. */
  @SuppressWarnings("ArrayRecordComponent")
  public record AnyOf(long[] hashes) {
    private boolean mayBeIn(LongPredicate present) {
      for (long hash : hashes) {
        if (present.test(hash)) {
          return true;
        }
      }
      return false;
    }

    private long whereMayBe(LongUnaryOperator present) {
      long places = 0;
      for (long hash : hashes) {
        places |= present.applyAsLong(hash);
      }
      return places;
    }
  }

  public static RequiredLabels of(List<Matcher> matchers) {
    List<AnyOf> all = new ArrayList<>();
    for (Matcher matcher : matchers) {
      byte[] name = matcher.nameBytes();
      List<String> values = matcher.requiredValues();
      if (values != null && values.size() <= VALUES_MAX) {
        // Most data has the metric, so that is tested last.
        all.add(
            matcher.onMetricName() ? all.size() : 0,
            new AnyOf(
                values.stream()
                    .mapToLong(value -> LabelHashes.ofLabel(name, value.getBytes(UTF_8)))
                    .toArray()));
      } else if (!matcher.onMetricName() && !matcher.onReplica() && !matcher.matchesEmpty()) {
        all.add(new AnyOf(new long[] {LabelHashes.ofName(name)}));
      }
    }
    return new RequiredLabels(all);
  }

  /** False only if no series whose hashes are all {@code present} can match. */
  public boolean mayBeIn(LongPredicate present) {
    for (int i = 0; i < all.size(); i++) {
      if (!all.get(i).mayBeIn(present)) {
        return false;
      }
    }
    return true;
  }

  /** The same for up to 64 sets at once, with a bit for each. */
  public long whereMayBe(LongUnaryOperator present) {
    long places = -1;
    for (int i = 0; i < all.size() && places != 0; i++) {
      places &= all.get(i).whereMayBe(present);
    }
    return places;
  }

  public int hashCount() {
    return all.stream().mapToInt(anyOf -> anyOf.hashes.length).sum();
  }
}
