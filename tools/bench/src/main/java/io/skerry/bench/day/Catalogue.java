package io.skerry.bench.day;

import static io.skerry.bench.answers.Query.Across.AVG;
import static io.skerry.bench.answers.Query.Across.COUNT;
import static io.skerry.bench.answers.Query.Across.MAX;
import static io.skerry.bench.answers.Query.Across.MIN;
import static io.skerry.bench.answers.Query.Across.SUM;
import static io.skerry.bench.answers.Query.Over.AVG_OVER_TIME;
import static io.skerry.bench.answers.Query.Over.MAX_OVER_TIME;
import static io.skerry.bench.answers.Query.Over.MIN_OVER_TIME;
import static io.skerry.bench.answers.Query.Over.RATE;
import static io.skerry.bench.answers.Selection.Label.DEVICE;
import static io.skerry.bench.answers.Selection.Label.NONE;
import static io.skerry.bench.answers.Selection.Label.SITE;
import static io.skerry.bench.answers.Selection.Label.ZONE;

import io.skerry.bench.answers.Feed;
import io.skerry.bench.answers.Query;
import io.skerry.bench.answers.Selection;
import io.skerry.bench.answers.Selection.Label;
import io.skerry.bench.grid.Fleet;
import io.skerry.bench.grid.Mix;
import java.util.List;

/** The rules and dashboards that Tidewire has, and the sites, zones and devices that they watch. */
final class Catalogue {
  /** A panel of a dashboard. With no span it shows one current value. */
  record Panel(Query query, int spanMinutes) {}

  private record Source(Feed feed, Fleet fleet) {}

  private final List<Source> sources;
  private final Selection allSubstations;
  private final Selection allMeters;

  /** The whole fleet is all of {@code grids}, though other generators write some. */
  Catalogue(List<Feed> feeds, List<String> grids) {
    sources =
        feeds.stream()
            .flatMap(feed -> feed.grid().fleets().stream().map(fleet -> new Source(feed, fleet)))
            .toList();
    allSubstations = Selection.all(feeds, Fleet.Kind.FEEDER.measurement(), grids);
    allMeters = Selection.all(feeds, Fleet.Kind.METER.measurement(), grids);
  }

  /**
   * Picks a site, a zone or a device. One pick in twenty is of the busiest substations, and five
   * are of meters.
   */
  Selection pick(Label label, long random) {
    int draw = Mix.below(Mix.of(random, 0), 20);
    Fleet.Kind kind =
        draw == 0 ? Fleet.Kind.BUSY_FEEDER : draw <= 5 ? Fleet.Kind.METER : Fleet.Kind.FEEDER;
    List<Source> ofKind = sources.stream().filter(s -> s.fleet.kind() == kind).toList();
    List<Source> choices = ofKind.isEmpty() ? sources : ofKind;
    int device =
        Mix.below(Mix.of(random, 1), choices.stream().mapToInt(s -> s.fleet.devices()).sum());
    int index = 0;
    for (; device >= choices.get(index).fleet.devices(); index++) {
      device -= choices.get(index).fleet.devices();
    }
    Source source = choices.get(index);
    return Selection.around(label, source.feed, source.fleet, device);
  }

  /** The labels, other than a site, that readers select by. */
  static Label wide(int number) {
    return number % 2 == 0 ? ZONE : DEVICE;
  }

  /** Three are alerts, which fire for some devices, and two are recorded. */
  static Query rule(Selection selection, int number) {
    Label part = partOf(selection);
    return switch (number % 5) {
      case 0 ->
          Query.of(selection, "voltage").over(MIN_OVER_TIME, 1).across(MIN, part).below(229.5);
      case 1 ->
          Query.of(selection, "power_factor").over(AVG_OVER_TIME, 5).across(AVG, part).below(0.91);
      case 2 -> Query.of(selection, "frequency").across(MIN, part).below(49.975);
      case 3 -> Query.of(selection, "power").across(SUM, NONE);
      default -> Query.of(selection, "energy").over(RATE, 5).across(SUM, NONE);
    };
  }

  Query fleetRule(int number) {
    return switch (number % 10) {
      case 0 -> Query.of(allSubstations, "power").across(SUM, NONE);
      case 1 ->
          Query.of(allSubstations, "voltage").over(MIN_OVER_TIME, 1).across(MIN, ZONE).below(227.1);
      case 2 -> Query.of(allMeters, "status").across(COUNT, NONE);
      case 3 -> Query.of(allSubstations, "reactive_power").across(SUM, ZONE);
      case 4 -> Query.of(allSubstations, "frequency").across(MIN, ZONE).below(49.965);
      case 5 -> Query.of(allSubstations, "temperature").over(MAX_OVER_TIME, 1).across(MAX, ZONE);
      case 6 -> Query.of(allMeters, "power").across(SUM, ZONE);
      case 7 -> Query.of(allSubstations, "status").across(COUNT, ZONE);
      case 8 -> Query.of(allSubstations, "energy").over(RATE, 1).across(SUM, ZONE);
      default -> Query.of(allSubstations, "power_factor").across(AVG, NONE);
    };
  }

  static List<Panel> board(Selection selection) {
    Label part = partOf(selection);
    Query voltage = Query.of(selection, "voltage");
    Query power = Query.of(selection, "power").across(SUM, NONE);
    return List.of(
        new Panel(part == SITE ? voltage.across(AVG, SITE) : voltage, 60),
        new Panel(voltage.over(MIN_OVER_TIME, 1).across(MIN, NONE), 60),
        new Panel(power, 60),
        new Panel(Query.of(selection, "current").across(MAX, part), 60),
        new Panel(Query.of(selection, "energy").over(RATE, 1).across(SUM, NONE), 60),
        new Panel(Query.of(selection, "frequency").across(AVG, NONE), 60),
        new Panel(Query.of(selection, "temperature").over(MAX_OVER_TIME, 5).across(MAX, part), 60),
        new Panel(power, 6 * 60),
        new Panel(Query.of(selection, "status").across(COUNT, NONE), 0));
  }

  /** Engineers share three boards, which differ in their graph. */
  List<Panel> fleetBoard(int number) {
    Query graph =
        switch (number % 3) {
          case 0 -> Query.of(allSubstations, "power").across(SUM, NONE);
          case 1 -> Query.of(allSubstations, "frequency").across(AVG, NONE);
          default -> Query.of(allSubstations, "current").across(MAX, NONE);
        };
    return List.of(
        new Panel(graph, 60),
        new Panel(Query.of(allSubstations, "voltage").across(MIN, ZONE), 0),
        new Panel(Query.of(allSubstations, "status").across(COUNT, NONE), 0),
        new Panel(Query.of(allMeters, "power").across(SUM, NONE), 0));
  }

  private static Label partOf(Selection selection) {
    return selection.label() == ZONE ? SITE : DEVICE;
  }
}
