package io.skerry.storage.data;

import io.skerry.storage.manifest.Manifest;
import java.util.Optional;

/**
 * Where a region stands between the split that made it and the split that ends it, as the leader of
 * one epoch knows it. Code that depends on this switches over every stage, so that none is
 * forgotten.
 */
public sealed interface Stage {
  /**
   * The epoch is won, and its manifest is not loaded yet.
   *
   * @param sealed whether an earlier epoch sealed the region
   */
  record Opening(boolean sealed) implements Stage {}

  /**
   * A child logs writes, but applies none until its parent's last manifest has become its first.
   *
   * @param first that manifest, once it is loaded
   */
  record Inheriting(Optional<Manifest> first) implements Stage {}

  /** The region holds every acknowledged write of its range, and takes more. */
  record Open() implements Stage {}

  /**
   * A parent flushes for its split, and still takes writes.
   *
   * @param dueAt the first manifest that reaches this entry is sealed, if little follows it
   */
  record Sealing(long dueAt) implements Stage {}

  /** A parent takes no more writes, and has yet to hear that its seal is committed. */
  record Stopping(long sinceNanos) implements Stage {}

  /** The children take the range's writes. The parent only flushes what it has left. */
  record Sealed() implements Stage {}

  /**
   * Whether the children may have writes by now, which this region would neither show nor delete.
   */
  default boolean handedOver() {
    return switch (this) {
      case Opening(boolean sealed) -> sealed;
      case Inheriting _, Open _, Sealing _ -> false;
      case Stopping _, Sealed _ -> true;
    };
  }

  /**
   * Whether the region's data and log hold every write that its range has acknowledged. Only then
   * may a delete begin: the children take over the parent's record of applied deletes, so one that
   * began after the seal would never reach the writes that they had taken before it.
   */
  default boolean holdsWholeRange() {
    return switch (this) {
      case Open _, Sealing _ -> true;
      case Opening _, Inheriting _, Stopping _, Sealed _ -> false;
    };
  }

  /** The table of transitions. */
  default boolean mayBecome(Stage next) {
    return switch (this) {
      case Opening(boolean sealed) ->
          sealed ? next instanceof Sealed : next instanceof Inheriting || next instanceof Open;
      case Inheriting(Optional<Manifest> first) ->
          first.isPresent()
              ? next instanceof Open
              : next instanceof Inheriting(Optional<Manifest> loaded) && loaded.isPresent();
      case Open _ -> next instanceof Sealing;
      case Sealing(long dueAt) ->
          next instanceof Sealing(long later) ? later > dueAt : next instanceof Stopping;
      case Stopping _ -> next instanceof Sealed;
      case Sealed _ -> false;
    };
  }
}
