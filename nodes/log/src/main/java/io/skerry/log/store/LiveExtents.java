package io.skerry.log.store;

import io.skerry.base.Invariant;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** A file's extents that have not been released. A set would cost an object for each. */
final class LiveExtents extends AbstractCollection<Extent> {
  private final List<Extent> listed = new ArrayList<>();
  private int live;

  @Override
  public boolean add(Extent extent) {
    Invariant.check(!extent.released(), "a released extent keeps no file");
    live++;
    return listed.add(extent);
  }

  /** One of them has just been. */
  void onReleased() {
    if (--live * 4L < listed.size() * 3L) {
      listed.removeIf(Extent::released);
      Invariant.check(listed.size() == live, "an extent is released once");
    }
  }

  /** Visits only those that were added since the last call. */
  void makeOverdue() {
    int place = listed.size() - 1;
    while (place >= 0 && listed.get(place).makeOverdue()) {
      place--;
    }
  }

  @Override
  public int size() {
    return live;
  }

  @Override
  public Stream<Extent> stream() {
    return listed.stream().filter(extent -> !extent.released());
  }

  @Override
  public Iterator<Extent> iterator() {
    return stream().iterator();
  }
}
