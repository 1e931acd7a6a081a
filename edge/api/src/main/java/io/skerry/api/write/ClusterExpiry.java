package io.skerry.api.write;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.ControlLink;
import io.skerry.ingest.Expiry;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Retention;

/** Keeps the cluster's cutoffs ready for the threads that parse writes. */
final class ClusterExpiry {
  private record Current(Cutoffs cutoffs) implements Expiry {
    @Override
    public long latestCutoff() {
      return cutoffs.latestNanos();
    }

    @Override
    public long cutoff(String metric, byte[] key, int offset, int length) {
      return cutoffs.of(new SeriesKey().set(metric, key, offset, length));
    }
  }

  private volatile Expiry current = Expiry.NONE;

  /** Called on the loop. */
  ClusterExpiry(ControlLink link) {
    update(link.settings());
    link.watchSettings(this::update);
  }

  Expiry current() {
    return current;
  }

  private void update(ClusterSettings settings) {
    current = new Current(settings.get(Retention.SETTING).visible());
  }
}
