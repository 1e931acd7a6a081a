package io.skerry.log.store;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Voids the entries that a replica fetched ahead of its log, when a forced recovery may give their
 * sequences to others. They share files with live entries, so the name of an empty file says where
 * each is cut off. Used on the loop.
 */
public final class Cuts {
  private static final Logger LOG = LoggerFactory.getLogger(Cuts.class);

  /** A file holds nothing of a region from a sequence on. */
  record Cut(String file, int region, long sequence) {
    private static final Pattern NAME = Pattern.compile("cut-(\\d{1,9})-(\\d{1,18})\\.(.+)");

    static Optional<Cut> parse(String name) {
      return Optional.of(NAME.matcher(name))
          .filter(Matcher::matches)
          .map(
              it ->
                  new Cut(it.group(3), Integer.parseInt(it.group(1)), Long.parseLong(it.group(2))));
    }

    String name() {
      return "cut-" + region + "-" + sequence + "." + file;
    }

    void applyTo(TopicLog log) {
      Optional.ofNullable(log.region(region)).ifPresent(index -> index.cut(file, sequence));
    }
  }

  private final NodeContext context;
  private boolean busy;

  Cuts(NodeContext context) {
    this.context = context;
  }

  /** Takes a step, and says whether the log's files hold nothing beyond what it has applied. */
  public boolean proceed(TopicLog log) {
    List<Cut> cuts = new ArrayList<>();
    for (RegionIndex region : log.regions()) {
      long next = log.state().region(region.region()).nextSequence();
      region.filesReaching(next).forEach(file -> cuts.add(new Cut(file, region.region(), next)));
    }
    if (!cuts.isEmpty() && !busy) {
      busy = true;
      context
          .loop()
          .offload(
              Loop.Pool.FLUSH,
              () -> {
                for (Cut cut : cuts) {
                  context.disk().open(cut.name()).close();
                }
                context.disk().syncDirectory();
                return cuts;
              },
              durable -> {
                busy = false;
                durable.forEach(cut -> cut.applyTo(log));
              },
              failure -> {
                busy = false;
                LOG.warn("cannot cut off topic {}: {}", log.topic(), failure.toString());
              });
    }
    return cuts.isEmpty();
  }
}
