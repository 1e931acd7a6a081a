package io.skerry.query.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesCursor;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the series that lines of another measurement may have made. */
final class SpellingCollector implements Collector {
  private final String measurement;
  private final LabelTexts texts;
  private @Nullable BegunRegion entered;

  SpellingCollector(String measurement, LabelTexts texts) {
    this.measurement = measurement;
    this.texts = texts;
  }

  @Override
  public void enterRegion(BegunRegion region) {
    entered = region;
  }

  @Override
  public void accept(int filter, SeriesCursor series) {
    BegunRegion region = Objects.requireNonNull(entered);
    Labels shown = series.key().toLabels();
    // A replica's copy shows with a label that its series does not have.
    Stream<Labels> unmarked =
        region.selections.get(filter).matchers().stream()
            .filter(Matcher::onReplica)
            .map(matcher -> shown.without(matcher.name()));
    if (Stream.concat(Stream.of(shown), unmarked)
        .anyMatch(each -> region.pinned.snapshot().mayBeOfAnother(measurement, each))) {
      texts.accept(Slice.of(shown.toString().getBytes(UTF_8)));
    }
  }

  @Override
  public void finish() {
    texts.finish();
  }
}
