package io.skerry.base.format;

import java.lang.reflect.AnnotatedElement;

/** The format levels at which a release can run, both ends included. */
public record Levels(int oldest, int newest) {
  /**
   * Raise {@code newest} in a release that adds a stored format. {@code oldest} is the previous
   * release's newest. Data of earlier levels is still read, after {@code LevelStore.raiseStopped}.
   */
  public static final Levels OF_THIS_RELEASE = new Levels(6, 7);

  /** The level that brought a record, a field or a constant, by its {@link Since}. */
  public static int of(AnnotatedElement declaration) {
    Since since = declaration.getAnnotation(Since.class);
    if (since == null) {
      return 1;
    }
    int level = since.value();
    for (Feature feature : since.feature()) {
      level = Math.max(level, feature.level());
    }
    return level;
  }
}
