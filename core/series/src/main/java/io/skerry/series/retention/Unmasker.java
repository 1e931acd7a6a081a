package io.skerry.series.retention;

import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.retention.AuditLine.Masked;
import io.skerry.series.retention.AuditLine.MaskedCondition;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Turns audit lines back into deletes, for data whose label values it has been shown. They select
 * exactly what the originals did among the series all of whose {@link #labels} were offered.
 * Thread-safe.
 */
public final class Unmasker {
  private final List<AuditLine> lines;
  private final Set<String> labels = new HashSet<>();
  private final Set<String> salts = new HashSet<>();
  private final Set<String> wanted = new HashSet<>();
  private final Map<String, String> valueOfDigest = new ConcurrentHashMap<>();
  private final Map<String, MaskedPattern.Search> searches = new HashMap<>();
  private final Map<MaskedPattern.Run, String> textOfRun = new ConcurrentHashMap<>();

  /** Takes the lines of deletes, oldest first. */
  public Unmasker(List<AuditLine> lines) {
    this.lines = lines;
    for (AuditLine line : lines) {
      Masked deleted = line.deleted().orElseThrow();
      salts.add(deleted.salt());
      deleted.selectors().stream()
          .flatMap(selector -> selector.conditions().stream())
          .forEach(masked -> want(masked, deleted.salt()));
    }
  }

  private void want(MaskedCondition masked, String salt) {
    String label = masked.condition().label();
    if (masked.hasPattern()) {
      for (MaskedPattern.Run run : MaskedPattern.runsOf(masked.condition().value(), salt)) {
        labels.add(label);
        searches.computeIfAbsent(label, _ -> new MaskedPattern.Search()).add(run);
      }
    } else if (!masked.digests().isEmpty()) {
      labels.add(label);
      wanted.addAll(masked.digests());
    }
  }

  /** The labels whose values it needs. */
  public Set<String> labels() {
    return Set.copyOf(labels);
  }

  public void offer(String label, String value) {
    if (labels.contains(label)) {
      for (String salt : salts) {
        note(AuditLine.digest(salt, value), value);
        if (label.equals("db")) {
          UnnotedDoubts.digestAsBucket(salt, value).ifPresent(digest -> note(digest, value));
        }
      }
      MaskedPattern.Search search = searches.get(label);
      if (search != null) {
        search.find(value, textOfRun);
      }
    }
  }

  private void note(String digest, String value) {
    if (wanted.contains(digest)) {
      valueOfDigest.put(digest, value);
    }
  }

  /** Oldest first. One that can match none of the data has no selectors. */
  public List<Deletes.Delete> deletes() {
    return lines.stream().map(this::unmask).toList();
  }

  private Deletes.Delete unmask(AuditLine line) {
    Masked deleted = line.deleted().orElseThrow();
    List<Selector> selectors =
        deleted.selectors().stream()
            .flatMap(selector -> unmask(selector, deleted.salt()).stream())
            .toList();
    return new Deletes.Delete(
        line.id(),
        0,
        line.askedAtMillis(),
        new Deletion(selectors, deleted.minNanos(), deleted.maxNanos())
            .takingWholeBuckets(deleted.takesWholeBuckets())
            .ofSpelling(deleted.spelling()),
        Deletes.Reach.EVERYWHERE);
  }

  private Optional<Selector> unmask(MaskedSelector selector, String salt) {
    List<Condition> conditions = new ArrayList<>();
    for (MaskedCondition masked : selector.conditions()) {
      Condition blank = masked.condition();
      List<String> values =
          masked.digests().stream().map(valueOfDigest::get).filter(Objects::nonNull).toList();
      boolean regex = blank.type() == Matcher.Type.REGEX || blank.type() == Matcher.Type.NOT_REGEX;
      if (masked.hasPattern()) {
        String pattern = MaskedPattern.unmask(blank.value(), salt, textOfRun);
        conditions.add(blank.withValue(pattern));
      } else if (masked.digests().isEmpty()) {
        conditions.add(blank);
      } else if (!values.isEmpty()) {
        String value =
            regex
                ? values.stream().map(Unmasker::escape).collect(Collectors.joining("|"))
                : values.getFirst();
        conditions.add(blank.withValue(value));
      } else if (blank.type() == Matcher.Type.EQUAL || blank.type() == Matcher.Type.REGEX) {
        return Optional.empty();
      }
    }
    return Optional.of(new Selector(conditions));
  }

  /** Quoting would match the same, but the pattern would no longer count as a list of values. */
  private static String escape(String value) {
    return value.replaceAll("[\\\\.+*?()|\\[\\]{}^$]", "\\\\$0");
  }
}
