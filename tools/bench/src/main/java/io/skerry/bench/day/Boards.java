package io.skerry.bench.day;

import io.skerry.bench.answers.Selection;
import io.skerry.bench.answers.Selection.Label;
import io.skerry.bench.grid.Mix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Who watches what. It follows from the plan alone, so the earlier hour can be made to match. */
final class Boards {
  static final Duration ATTENTION_SPAN = Duration.ofMinutes(5);

  /** One engineer in fifty watches the whole fleet. */
  static final int OF_THE_FLEET = 6;

  private static final int ENGINEERS = 300;

  /** Watches a site, a zone or a device, and turns to another every few minutes. */
  record Engineer(Label label, long seed, long sinceNanos) {
    Selection watches(Catalogue catalogue, long nanosIntoRun) {
      long turn = (sinceNanos + nanosIntoRun) / ATTENTION_SPAN.toNanos();
      return catalogue.pick(label, Mix.of(seed, turn));
    }
  }

  private Boards() {}

  /** Those who do not watch the whole fleet, if there are this many times the usual engineers. */
  static List<Engineer> engineers(Plan plan, double factor) {
    var random = new SplittableRandom(Mix.of(plan.seed(), Double.doubleToLongBits(factor)));
    double count = factor * (ENGINEERS - OF_THE_FLEET);
    int ofSites = plan.siteReaders(count * (1 - plan.wideShare()));
    int all = ofSites + plan.readersOfAllNodes(count * plan.wideShare());
    List<Engineer> engineers = new ArrayList<>();
    for (int number = 0; number < all; number++) {
      Label label = number < ofSites ? Label.SITE : Catalogue.wide(number);
      engineers.add(
          new Engineer(label, random.nextLong(), random.nextLong(ATTENTION_SPAN.toNanos())));
    }
    return engineers;
  }
}
