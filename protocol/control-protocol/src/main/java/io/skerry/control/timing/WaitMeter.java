package io.skerry.control.timing;

import io.skerry.base.env.Address;
import io.skerry.control.timing.TimingMessage.NodeWait;
import io.skerry.control.timing.TimingMessage.TopicWait;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How long a gateway's writes have waited for each storage node and topic since the last report.
 */
public final class WaitMeter {
  private static final class Mean {
    long sumNanos;
    long count;

    void add(long nanos) {
      sumNanos += nanos;
      count++;
    }

    long micros() {
      return sumNanos / count / 1_000;
    }
  }

  private final Map<Address, Mean> nodes = new LinkedHashMap<>();
  private final List<Mean> topics = new ArrayList<>();
  private Mean requests = new Mean();

  /** Notes how long a whole request of live points waited for its answer. */
  public void recordRequest(long nanos) {
    requests.add(nanos);
  }

  /** Returns the mean of those, or 0, and starts afresh. */
  public long takeRequestMicros() {
    Mean taken = requests;
    requests = new Mean();
    return taken.count == 0 ? 0 : taken.micros();
  }

  /**
   * Notes that rows for this storage node and topic were acknowledged so long after they were first
   * sent. One call for each node, topic and tick is enough.
   */
  public void record(Address node, int topic, long nanos) {
    nodes.computeIfAbsent(node, _ -> new Mean()).add(nanos);
    while (topics.size() <= topic) {
      topics.add(new Mean());
    }
    topics.get(topic).add(nanos);
  }

  /** Returns what has been recorded, if anything, and starts afresh. */
  public Optional<TimingMessage.Waits> take() {
    if (nodes.isEmpty()) {
      return Optional.empty();
    }
    var waits = new TimingMessage.Waits(new ArrayList<>(), new ArrayList<>());
    nodes.forEach((node, mean) -> waits.nodes().add(new NodeWait(node, mean.micros())));
    for (int topic = 0; topic < topics.size(); topic++) {
      if (topics.get(topic).count > 0) {
        waits.topics().add(new TopicWait(topic, topics.get(topic).micros()));
      }
    }
    nodes.clear();
    topics.clear();
    return Optional.of(waits);
  }
}
