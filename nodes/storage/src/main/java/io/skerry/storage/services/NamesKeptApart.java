package io.skerry.storage.services;

import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The latest name that {@link io.skerry.rows.Spellings} made on this node. For any thread. */
public final class NamesKeptApart implements Consumer<String> {
  private static final Duration TOLD_FOR = Duration.ofDays(1);

  private record Seen(String name, long nanos) {}

  private final Loop loop;
  private volatile @Nullable Seen latest;

  public NamesKeptApart(Loop loop) {
    this.loop = loop;
  }

  @Override
  public void accept(String name) {
    latest = new Seen(name, loop.nowNanos());
  }

  /** Empty if there has been none for a day. */
  public String latest() {
    Seen seen = latest;
    return seen == null || loop.nowNanos() - seen.nanos > TOLD_FOR.toNanos() ? "" : seen.name;
  }
}
