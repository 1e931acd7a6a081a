package io.skerry.cli.node;

import io.skerry.base.env.Address;
import io.skerry.base.env.Metrics;
import io.skerry.cli.options.SecurityOptions;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Credentials;
import io.skerry.runtime.security.OwnCertificate;
import io.skerry.runtime.security.Tls;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's tokens and certificates, as they were when all their files last passed the checks. */
final class CredentialFiles implements Supplier<Credentials> {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialFiles.class);
  private static final int CALLS_MAX = 16;

  private final SecurityOptions files;
  private final Address advertised;
  private final Metrics.Gauge expiry;
  private final Metrics.Gauge failed;
  private final Semaphore calls = new Semaphore(CALLS_MAX);
  private volatile Credentials current;
  private Runnable watcher = () -> {};

  CredentialFiles(SecurityOptions files, Address advertised, Metrics metrics) throws IOException {
    this.files = files;
    this.advertised = advertised;
    expiry =
        metrics.gauge(
            "skerry_certificate_expiry_timestamp_seconds",
            "When this node's TLS certificate expires, or 0 without TLS.");
    failed =
        metrics.gauge(
            "skerry_reload_failed", "1 if the last reload of tokens and certificates failed");
    current = read();
  }

  @Override
  public Credentials get() {
    return current;
  }

  Route route() {
    return Route.postOrPutForm("/-/reload", Access.ADMIN, this::serve);
  }

  /** Runs a brief action after each reload, and now for any that it has missed. */
  synchronized void watch(Runnable action) {
    watcher = action;
    action.run();
  }

  /** Returns why nothing was changed, if that is so. */
  synchronized Optional<String> reload() {
    try {
      current = read();
    } catch (IOException | RuntimeException unusable) {
      String cause = "the old tokens and certificates stay in force: " + unusable.getMessage();
      failed.set(1);
      LOG.error("{}", cause);
      return Optional.of(cause);
    }
    failed.set(0);
    watcher.run();
    LOG.info("reloaded tokens and certificates");
    return Optional.empty();
  }

  private Credentials read() throws IOException {
    Tls tls = files.tls();
    long expiryMillis = tls == null ? 0 : OwnCertificate.check(tls, advertised).toEpochMilli();
    var credentials = new Credentials(files.tokens(), tls, expiryMillis);
    expiry.set(expiryMillis / 1e3);
    return credentials;
  }

  /** Files can be slow, and the caller's thread also reads writes. */
  private void serve(HttpExchange call) {
    if (!calls.tryAcquire()) {
      throw new HttpException(503, CALLS_MAX + " reloads are already waiting");
    }
    Thread.ofPlatform()
        .daemon()
        .name("reload")
        .start(
            () -> {
              Optional<String> failure = reload();
              calls.release();
              failure.ifPresentOrElse(
                  cause -> call.fail(500, cause),
                  () -> call.respond(200, "text/plain", "reloaded\n"));
            });
  }
}
