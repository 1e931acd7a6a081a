package io.skerry.promql.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.QueryBudget;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Grouper;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.List;

/** Numbers the groups that stored series fall into, working on their key bytes alone. */
final class GroupFinder implements Grouper {
  private final boolean without;
  private final boolean keepsMetric;
  private final byte[][] names;
  private final QueryBudget budget;

  /** Each entry is the metric name with its length, empty unless kept, then the kept labels. */
  private final ByteKeyTable table = new ByteKeyTable();

  private final ByteWriter scratch = new ByteWriter();
  private String scratchMetric = "";
  private int scratchMetricEnd;

  GroupFinder(Grouping grouping, QueryBudget budget) {
    this.budget = budget;
    without = grouping.without();
    keepsMetric = grouping.keeps(Labels.METRIC_NAME);
    names = new byte[grouping.names().size()][];
    for (int index = 0; index < names.length; index++) {
      names[index] = grouping.names().get(index).getBytes(UTF_8);
    }
    startWith("");
  }

  int size() {
    return table.size();
  }

  /** Whether all series fall into one group, which it has found. */
  boolean hasItsOnlyGroup() {
    return names.length == 0 && !without && table.size() == 1;
  }

  @Override
  public List<byte[]> labelNames() {
    Invariant.check(!without && !keepsMetric, "only the named labels decide a group");
    return List.of(names);
  }

  @Override
  public int groupOf(SeriesKey key) {
    if (hasItsOnlyGroup()) {
      return 0;
    }
    encode(key);
    int known = table.size();
    int group = table.intern(scratch.array(), 0, scratch.size());
    if (group == known) {
      budget.reserve(128 + 3L * scratch.size());
    }
    return group;
  }

  /** The number of a group that was found before, or -1. */
  int lookUp(SeriesKey key) {
    encode(key);
    return table.find(scratch.array(), 0, scratch.size());
  }

  private void encode(SeriesKey key) {
    if (keepsMetric && !key.metric().equals(scratchMetric)) {
      startWith(key.metric());
    }
    scratch.setSize(scratchMetricEnd);
    byte[] bytes = key.bytes();
    int position = key.offset();
    int unseen = without ? Integer.MAX_VALUE : names.length;
    while (unseen > 0 && position < key.offset() + key.length()) {
      long name = LabelKeys.spanAt(bytes, position);
      int end = LabelKeys.end(LabelKeys.spanAt(bytes, LabelKeys.end(name)));
      if (isNamed(bytes, name) != without) {
        scratch.write(bytes, position, end - position);
        unseen--;
      }
      position = end;
    }
  }

  Labels labels(int group) {
    long metric = LabelKeys.spanAt(table.arena(), table.start(group));
    byte[] key = Arrays.copyOfRange(table.arena(), LabelKeys.end(metric), table.end(group));
    return Labels.wrap(LabelKeys.text(table.arena(), metric), key);
  }

  private boolean isNamed(byte[] bytes, long name) {
    for (byte[] candidate : names) {
      if (LabelKeys.spanEquals(bytes, name, candidate)) {
        return true;
      }
    }
    return false;
  }

  private void startWith(String metric) {
    scratch.reset();
    scratch.writeString(metric);
    scratchMetric = metric;
    scratchMetricEnd = scratch.size();
  }
}
