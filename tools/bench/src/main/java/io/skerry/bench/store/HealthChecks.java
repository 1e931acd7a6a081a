package io.skerry.bench.store;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Asks each gateway for {@code /ready}, as a load balancer does. Without that, a sender whose
 * gateway's machine falls silent waits out its own timeout, which says nothing about the store.
 */
public final class HealthChecks implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ScheduledExecutorService threads;

  /** Tells {@code outcome}, after each check, whether that URL was ready. */
  public HealthChecks(List<URI> urls, BiConsumer<URI, Boolean> outcome) {
    threads = Executors.newScheduledThreadPool(urls.size(), Thread.ofPlatform().daemon().factory());
    for (URI url : urls) {
      var _ =
          threads.scheduleWithFixedDelay(
              () -> outcome.accept(url, isReady(url)),
              0,
              INTERVAL.toMillis(),
              TimeUnit.MILLISECONDS);
    }
  }

  private static boolean isReady(URI url) {
    try {
      var check = (HttpURLConnection) url.resolve("/ready").toURL().openConnection(Proxy.NO_PROXY);
      check.setConnectTimeout((int) TIMEOUT.toMillis());
      check.setReadTimeout((int) TIMEOUT.toMillis());
      check.getInputStream().close();
      return true;
    } catch (IOException notReady) {
      return false;
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
