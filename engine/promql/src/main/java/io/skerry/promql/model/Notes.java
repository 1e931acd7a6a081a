package io.skerry.promql.model;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Warnings and hints that accompany an answer. */
public final class Notes {
  private static final int COUNT_MAX = 10;

  private final Set<String> warnings = new LinkedHashSet<>();
  private final Set<String> infos = new LinkedHashSet<>();

  public void warn(String text) {
    if (warnings.size() < COUNT_MAX) {
      warnings.add("PromQL warning: " + text);
    }
  }

  public void inform(String text) {
    if (infos.size() < COUNT_MAX) {
      infos.add("PromQL info: " + text);
    }
  }

  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  public List<String> infos() {
    return List.copyOf(infos);
  }
}
