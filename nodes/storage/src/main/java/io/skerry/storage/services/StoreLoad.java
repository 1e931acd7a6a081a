package io.skerry.storage.services;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.env.Loop;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.StoreNeed;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to load a manifest or a table: from the store, or from the node's own copies if the
 * store fails, keeps it waiting, or has a crowd of regions to open. An object that the store says
 * it has lost stays lost.
 */
public final class StoreLoad<T> {
  /** Blocks, and may run twice at once. */
  @FunctionalInterface
  public interface Job<T> {
    T run(ObjectStore source) throws IOException;
  }

  private static final Duration COPIES_AGAIN = Duration.ofSeconds(1);
  private static final Duration DISK_PATIENCE = Duration.ofSeconds(3);

  private final Services services;
  private final Job<T> job;
  private final Consumer<T> onDone;
  private final Consumer<String> onStalled;
  private final Consumer<Exception> onFailure;
  private Loop.Timer patience = () -> {};
  private @Nullable Exception failure;
  private boolean asked;
  private boolean readsCopies;

  private volatile boolean ended;

  /**
   * An attempt that ends with one call of {@code onDone} or {@code onFailure}.
   *
   * @param onStalled told why, before that, if only the store's return can end the wait
   */
  public StoreLoad(
      Services services,
      Job<T> job,
      Consumer<T> onDone,
      Consumer<String> onStalled,
      Consumer<Exception> onFailure) {
    this.services = services;
    this.job = job;
    this.onDone = onDone;
    this.onStalled = onStalled;
    this.onFailure = onFailure;
  }

  /**
   * The copies are tried once the store has had {@code storeFirst}. With {@code copiesFirst} they
   * are also tried before, and it is then for the region's sweep to notice what the store has lost.
   */
  public void start(StoreNeed need, Duration storeFirst, boolean copiesFirst) {
    if (copiesFirst) {
      patience = services.loop().after(DISK_PATIENCE, () -> askStore(need, storeFirst));
      loadCopies(_ -> askStore(need, storeFirst));
    } else {
      askStore(need, storeFirst);
    }
  }

  private void askStore(StoreNeed need, Duration storeFirst) {
    if (asked || ended) {
      return;
    }
    asked = true;
    patience.cancel();
    patience = services.loop().after(storeFirst, this::tryCopies);
    ObjectStore store = services.files().kept().keeping();
    services
        .loop()
        .offload(
            Loop.Pool.OPEN,
            need.of(() -> ended ? Optional.<T>empty() : Optional.of(job.run(store))),
            loaded -> loaded.ifPresent(this::succeed),
            this::onStoreFailed);
  }

  /** Whether the store has answered that an object is missing, or has given a damaged one. */
  public static boolean isLoss(Exception failure) {
    return failure instanceof NoSuchFileException || failure instanceof MalformedException;
  }

  private void onStoreFailed(Exception cause) {
    failure = cause;
    if (isLoss(cause)) {
      fail(cause);
    } else {
      tryCopies();
    }
  }

  private void tryCopies() {
    if (!readsCopies && !ended) {
      readsCopies = true;
      loadCopies(_ -> onNoCopy());
    }
  }

  private void loadCopies(Consumer<Exception> onNone) {
    ObjectStore copies = services.files().kept().copies();
    // Calls to a store that hangs may have every thread for loads.
    services.loop().offload(Loop.Pool.FLUSH, () -> job.run(copies), this::succeed, onNone);
  }

  private void onNoCopy() {

    if (!ended) {
      onStalled.accept(failure == null ? "the object store does not answer" : failure.toString());
    }
    if (failure != null) {
      fail(failure);
    } else if (!ended) {
      // The store may hang for minutes, and another node may have sent the copies by then.
      readsCopies = false;

      patience = services.loop().after(COPIES_AGAIN, this::tryCopies);
    }
  }

  private void succeed(T loaded) {
    if (end()) {
      onDone.accept(loaded);
    }
  }

  private void fail(Exception cause) {
    if (end()) {
      onFailure.accept(cause);
    }
  }

  private boolean end() {
    boolean first = !ended;
    ended = true;
    patience.cancel();
    return first;
  }
}
