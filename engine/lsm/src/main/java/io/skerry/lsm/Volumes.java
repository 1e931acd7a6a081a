package io.skerry.lsm;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A region's volumes, made ready for all the reads that come while they stay the same. */
public final class Volumes {
  public static final Volumes NONE = new Volumes(List.of());

  /** A volume that describes a file, and its number for it. */
  record Place(Volume volume, int number) {}

  private final List<Volume> list;
  private final Map<String, Place> places = new HashMap<>();

  public Volumes(List<Volume> list) {
    this.list = list;
    for (Volume volume : list) {
      for (int number = 0; number < volume.files().size(); number++) {
        places.put(volume.files().get(number), new Place(volume, number));
      }
    }
  }

  /** This object, if it is of these volumes, and otherwise a new one. */
  public Volumes updatedTo(List<Volume> next) {
    return next.equals(list) ? this : new Volumes(next);
  }

  /** Null if no volume describes the file. */
  @Nullable Place placeOf(FileInfo file) {
    return places.get(file.name());
  }
}
