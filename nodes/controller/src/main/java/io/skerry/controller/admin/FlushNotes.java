package io.skerry.controller.admin;

import io.skerry.base.env.Loop;
import io.skerry.controller.process.ControllerContext;
import io.skerry.logclient.CheckpointNote;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the notes of operators' flushes one at a time, so that a store that hangs takes only one
 * thread. They share a key, so of those that wait only the last is stored.
 */
final class FlushNotes {
  private static final Logger LOG = LoggerFactory.getLogger(FlushNotes.class);

  private final ControllerContext around;
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable CheckpointNote next;
  private boolean storing;

  FlushNotes(ControllerContext around) {
    this.around = around;
  }

  /** Calls back once this note or a later one is stored, or has failed. */
  void store(CheckpointNote note, Runnable onEnded) {
    next = note;
    waiting.add(onEnded);
    storeNext();
  }

  /** Lets go of a callback whose put has not begun. */
  void forget(Runnable onEnded) {
    waiting.remove(onEnded);
  }

  private void storeNext() {
    CheckpointNote note = next;
    if (storing || note == null) {
      return;
    }
    List<Runnable> served = List.copyOf(waiting);
    waiting.clear();
    next = null;
    storing = true;
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> note.store(around.context().store(), CheckpointNote.OF_FLUSH),
            _ -> onEnded(served),
            failure -> {
              LOG.warn("cannot note a flush's checkpoints: {}", failure.toString());
              onEnded(served);
            });
  }

  private void onEnded(List<Runnable> served) {
    storing = false;
    storeNext();
    served.forEach(Runnable::run);
  }
}
