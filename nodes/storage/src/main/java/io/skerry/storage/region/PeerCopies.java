package io.skerry.storage.region;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.lsm.cache.KeptObjects;
import io.skerry.lsm.cache.KeptObjects.Cached;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Services;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * While the store is away, fills the cache from the leaders' caches, for regions that this node is
 * to follow or take. So a dead node's regions get new followers, and outlast a second fault.
 *
 * <p>Only the cache changes: the region's next attempt to load finds the copies there. The manifest
 * comes last, so a region that opens has the files too. One piece is on its way at a time.
 */
public final class PeerCopies {
  private static final long PATIENCE_NANOS = 3_000_000_000L;
  private static final long ROUND_NANOS = 500_000_000L;

  /** One region's copying. It waits for the answer to the question of this id. */
  private static final class Transfer {
    final Region region;
    final long version;
    final Address source;
    final long sweepsBefore;
    final Deque<Cached> objects = new ArrayDeque<>();
    int offset;
    long id;

    Transfer(Region region, long sweepsBefore) {
      this.region = region;
      version = region.wantedCheckpoint().version();
      source = region.known().owner().address();
      this.sweepsBefore = sweepsBefore;
    }
  }

  private final Services services;
  private final Regions regions;
  private final KeptObjects kept;
  private final Network.Channel<CopyMessage> channel;
  private final Deque<Region> round = new ArrayDeque<>();
  private @Nullable Transfer transfer;
  private long lastId;
  private long askedNanos;

  public PeerCopies(Services services, Regions regions) {
    this.services = services;
    this.regions = regions;
    kept = services.files().kept();
    channel = services.context().network().open(CopyMessage.PROTOCOL, this::receive);
    // An earlier process at this address may still get answers.
    lastId = services.context().incarnation() / 2;
    askedNanos = services.loop().nowNanos();
  }

  /** Gives up a silent source, or begins a round of the regions that wait for the store. */
  public void tick() {
    long quietNanos = services.loop().nowNanos() - askedNanos;
    if (transfer != null && quietNanos > PATIENCE_NANOS) {
      Address silent = transfer.source;
      round.removeIf(region -> region.known().owner().address().equals(silent));
      nextRegion();
    } else if (transfer == null && quietNanos > ROUND_NANOS) {
      askedNanos = services.loop().nowNanos();
      regions.all().stream().filter(this::wantsCopies).forEach(round::add);
      nextRegion();
    }
  }

  private boolean wantsCopies(Region region) {
    return (region.role() instanceof Role.Following || region.role() instanceof Role.CatchingUp)
        && (region.awaitsStore() || region.lacksRecentFiles())
        && region.known().owned()
        && !region.known().owner().address().equals(services.context().self().address());
  }

  private void nextRegion() {
    transfer = null;
    while (transfer == null && !round.isEmpty()) {
      Region region = round.remove();
      if (wantsCopies(region)) {
        Transfer next = new Transfer(region, kept.sweeps());
        transfer = next;
        channel.send(next.source, new CopyMessage.AskList(ask(next), region.id(), next.version));
      }
    }
  }

  private long ask(Transfer asking) {
    askedNanos = services.loop().nowNanos();
    asking.id = ++lastId;
    return asking.id;
  }

  private void receive(Address from, CopyMessage message) {
    Transfer current = transfer;
    switch (message) {
      case CopyMessage.AskList question -> answer(from, question);
      case CopyMessage.AskPiece(long id, Cached object, int offset) ->
          onDisk(
              () -> Slice.of(kept.readPiece(object, offset).orElse(new byte[0])),
              bytes -> channel.send(from, new CopyMessage.Piece(id, bytes)));
      case CopyMessage.Listed(long id, List<Cached> objects)
          when current != null && id == current.id -> {
        current.id = 0;
        objects.stream().filter(object -> kept.fits(object.bytes())).forEach(current.objects::add);
        if (objects.isEmpty()) {
          nextRegion();
        } else {
          keepAndGoOn(current, Slice.EMPTY);
        }
      }
      case CopyMessage.Piece(long id, Slice bytes) when current != null && id == current.id -> {
        current.id = 0;
        if (bytes.length() == 0) {
          nextRegion();
        } else {
          keepAndGoOn(current, Slice.of(bytes.toArray()));
        }
      }
      case CopyMessage.Listed _, CopyMessage.Piece _ -> {}
    }
  }

  private void answer(Address to, CopyMessage.AskList question) {
    Region region = regions.get(question.region());
    if (region == null || region.data().checkpoint().version() != question.version()) {
      channel.send(to, new CopyMessage.Listed(question.id(), List.of()));
      return;
    }
    Manifest manifest = region.data().manifest();
    List<String> toOpen = region.data().objectsToOpen();
    onDisk(
        () -> {
          List<Cached> objects =
              new ArrayList<>(services.files().cachedRecent(manifest.files(), manifest.volumes()));
          objects.addAll(kept.describe(toOpen).reversed());
          return objects;
        },
        objects -> channel.send(to, new CopyMessage.Listed(question.id(), objects)));
  }

  /** No answer is awaited meanwhile, so the job has the transfer to itself. */
  private void keepAndGoOn(Transfer current, Slice piece) {
    onDisk(
        () -> {
          if (piece.length() > 0) {
            kept.keepPiece(current.objects.getFirst(), current.offset, piece, current.sweepsBefore);
            if (!kept.has(current.objects.getFirst(), current.offset)) {
              return false;
            }
          }
          return findMissingPiece(current);
        },
        found -> {
          if (current.equals(transfer) && found) {
            channel.send(
                current.source,
                new CopyMessage.AskPiece(ask(current), current.objects.getFirst(), current.offset));
          } else if (current.equals(transfer)) {
            if (current.objects.isEmpty()) {
              current.region.onCopied(current.version);
            }
            nextRegion();
          }
        });
  }

  private boolean findMissingPiece(Transfer current) {
    while (!current.objects.isEmpty() && kept.has(current.objects.getFirst(), current.offset)) {
      current.offset = current.objects.getFirst().pieceEnd(current.offset);
      if (current.offset == current.objects.getFirst().bytes()) {
        current.objects.removeFirst();
        current.offset = 0;
      }
    }
    return !current.objects.isEmpty();
  }

  /** Calls to a store that hangs may have every thread for short calls. */
  private <T> void onDisk(Callable<T> job, Consumer<T> onDone) {
    services.loop().offload(Loop.Pool.FLUSH, job, onDone, _ -> {});
  }
}
