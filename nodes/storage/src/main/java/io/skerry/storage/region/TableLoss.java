package io.skerry.storage.region;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.logclient.Waiver;
import io.skerry.storage.services.Services;
import io.skerry.write.PartEntry;
import java.util.function.Consumer;

/**
 * Finds out whether a leader may go on without a table that the store has lost. It may unless an
 * inherited entry uses the table, and no forced recovery that found the table lost covers that one.
 */
final class TableLoss implements Log.ReplayListener {
  enum Verdict {
    NEEDED,
    NOT_NEEDED,
    UNKNOWN
  }

  private final Leader leader;
  private final Services services;
  private final Consumer<Verdict> onVerdict;
  private Log.Call page = () -> {};
  private long next;
  private boolean ended;

  TableLoss(Leader leader, Services services, Consumer<Verdict> onVerdict) {
    this.leader = leader;
    this.services = services;
    this.onVerdict = onVerdict;
    int region = leader.region();
    int topic = services.context().cluster().topicOf(region);
    long table = leader.data().manifest().table().orElseThrow().state().id();
    services
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> Waiver.ofTable(services.context().store(), topic, region, table),
            waived -> {
              next = Math.max(waived, leader.data().applied()) + 1;
              read();
            },
            _ -> end(Verdict.UNKNOWN));
  }

  void cancel() {
    ended = true;
    page.cancel();
  }

  private void read() {
    if (next > leader.inherited()) {
      end(Verdict.NOT_NEEDED);
    } else if (!ended) {
      int maxBytes = services.memory().pageBytes();
      page = services.log().replay(leader.region(), next, maxBytes, leader.epoch(), this);
    }
  }

  @Override
  public void onTurn() {}

  @Override
  public void onPage(Log.Page read) {
    PartEntry part = new PartEntry();
    for (Slice entry : read.entries()) {
      part.reset(entry);
      if (part.usesTable()) {
        end(part.restartsNumbers() ? Verdict.NOT_NEEDED : Verdict.NEEDED);
        return;
      }
      next++;
    }
    read();
  }

  @Override
  public void onLost(long through) {
    end(Verdict.NEEDED);
  }

  private void end(Verdict verdict) {
    if (!ended) {
      cancel();
      onVerdict.accept(verdict);
    }
  }
}
