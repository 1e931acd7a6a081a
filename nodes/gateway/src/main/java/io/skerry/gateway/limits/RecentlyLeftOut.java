package io.skerry.gateway.limits;

import io.skerry.control.admin.Problem;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/** What was left out of one token's writes. Many senders never show that they were told. */
final class RecentlyLeftOut {
  private static final Duration WINDOW = Duration.ofMinutes(15);

  private record Example(String cause, long nanos) {}

  private final RecentCount count;

  /** By kind, the oldest first. */
  private final SequencedMap<String, Example> examples = new LinkedHashMap<>();

  RecentlyLeftOut(long nowNanos) {
    count = new RecentCount(WINDOW, nowNanos);
  }

  void add(LeftOut more, long nowNanos) {
    count.add(more.count(), nowNanos);
    for (String cause : more.causes()) {
      examples.putLast(LeftOut.kindOf(cause), new Example(cause, nowNanos));
      if (examples.size() > LeftOut.CAUSES_MAX) {
        examples.pollFirstEntry();
      }
    }
  }

  Optional<Problem> problem(String token, long nowNanos) {
    long sum = count.sum(nowNanos);
    if (sum == 0) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            false,
            "Data from the token %s was left out: %d lines, series, points or whole requests in the last %d minutes."
                .formatted(token, sum, WINDOW.toMinutes()),
            examples.values().stream()
                .filter(example -> nowNanos - example.nanos <= WINDOW.toNanos())
                .map(Example::cause)
                .collect(Collectors.joining(" | ", "For example: ", ".")),
            "Change what the sender sends. It was told, and will not send that data again."));
  }
}
