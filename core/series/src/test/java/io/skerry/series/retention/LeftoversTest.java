package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Matcher;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeftoversTest {
  private static final long DAY = 86_400_000;
  private static final long NOW = 1_800_000_000_000L;
  private static final List<String> VALUES = List.of("a", "b", "c");
  private static final List<Long> PERIODS = List.of(DAY, 2 * DAY, 3 * DAY, Policy.FOREVER);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theDeletesEndAtTheOldCutoffOfEachSeriesThatIsKeptLonger() {
    for (int round = 0; round < 1_000; round++) {
      Retention old = running(anyPolicy());
      old = random.nextBoolean() ? old : old.withPolicy(anyPolicy());
      Retention next = old.withPolicy(anyPolicy());
      List<Deletion> deletions = Leftovers.between(old, next).orElseThrow();
      for (String metric : VALUES) {
        for (String site : VALUES) {
          SeriesKey key = key(metric, site);
          long before = old.purgeable().of(key);
          long deletedBefore =
              deletions.stream()
                  .filter(each -> each.compile().stream().anyMatch(some -> some.matches(key)))
                  .mapToLong(each -> each.maxNanos() + 1)
                  .max()
                  .orElse(Cutoffs.NEVER);
          assertThat(deletedBefore)
              .as("%s, from %s to %s", key, old, next)
              .isEqualTo(next.purgeable().of(key) < before ? before : Cutoffs.NEVER);
        }
      }
    }
  }

  @Test
  void undoingAMistakeWithinItsGraceNeedsNoDelete() {
    Policy policy = new Policy(30 * DAY, List.of()).withRule(tenant(0), 90 * DAY);
    Retention mistaken = running(policy).withPolicy(policy.withPeriod(DAY));
    assertThat(Leftovers.between(mistaken, mistaken.withPolicy(policy))).contains(List.of());
  }

  @Test
  void aRuleForEachOfManyTenantsIsNotTooTangled() {
    Policy policy =
        new Policy(
            DAY,
            IntStream.range(0, 64)
                .mapToObj(id -> new Policy.Rule(tenant(id), (10 + id % 3) * DAY))
                .toList());
    Retention old = running(policy);
    assertThat(Leftovers.between(old, old.withPolicy(policy.withPeriod(5 * DAY)))).isPresent();
  }

  private static SeriesKey key(String metric, String site) {
    byte[] labels = ("\4site\1" + site).getBytes(UTF_8);
    return new SeriesKey().set(metric, labels, 0, labels.length);
  }

  private static Selector tenant(int id) {
    return Selector.of(List.of(Matcher.equal("db", "t" + id), Matcher.equal("rp", "long")));
  }

  private static Retention running(Policy policy) {
    return new Retention(policy, DAY, RetentionClock.startedAt(NOW), List.of());
  }

  private Policy anyPolicy() {
    Policy policy = new Policy(any(PERIODS), List.of());
    for (int rules = random.nextInt(4); rules > 0; rules--) {
      List<Matcher> matchers = new ArrayList<>();
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        matchers.add(
            new Matcher(
                any(List.of(Matcher.Type.values())),
                any(List.of("__name__", "site", "absent")),
                any(VALUES)));
      }
      policy = policy.withRule(Selector.of(matchers), any(PERIODS));
    }
    return policy;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
