package io.skerry.promql.plan;

import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.TypeLabels;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.Stage;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.vector.Join;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Decides where a binary operator between two vectors runs. */
final class JoinPlanner {
  /**
   * One side of a join.
   *
   * @param placed the series that their partition labels place
   * @param rest the others, which may be in any region. Null if there can be none
   */
  private record Side(Fragment placed, @Nullable VectorPlan rest) {
    VectorPlan restOrNothing() {
      return rest != null ? rest : new VectorPlan.Local(_ -> new ArrayList<>());
    }
  }

  private final Planner planner;
  private final PushDown pushDown;

  JoinPlanner(Planner planner, PushDown pushDown) {
    this.planner = planner;
    this.pushDown = pushDown;
  }

  VectorPlan plan(Expr.Binary written, VectorPlan left, VectorPlan right) {
    var binary =
        new Expr.Binary(
            written.operator(),
            written.returnBool(),
            TypeLabels.ignoredIn(written.matching()),
            written.left(),
            written.right());
    if (!pushDown.enabled() || binary.operator() == Operator.OR) {
      return onGateway(binary, left, right);
    }
    if (written.matching().equals(Matching.DEFAULT)
        && pushDown.joinsByKey()
        && left instanceof VectorPlan.Pushed(Fragment main)
        && main.hasOneMetric()
        && right instanceof VectorPlan.Pushed(Fragment partner)
        && partner.hasOneMetric()) {
      return new VectorPlan.Pushed(
          main.then(
              new Stage.WithPartner(binary.operator(), binary.returnBool(), keep(partner), true)));
    }
    if (partnersShareARegion(binary.matching())) {
      Side leftSide = sideOf(left);
      Side rightSide = sideOf(right);
      if (leftSide != null && rightSide != null) {
        return inRegions(binary, leftSide, rightSide);
      }
    }
    return onGateway(binary, left, right);
  }

  private VectorPlan onGateway(Expr.Binary binary, VectorPlan leftPlan, VectorPlan rightPlan) {
    var left = planner.rows(leftPlan);
    var right = planner.rows(rightPlan);
    return new VectorPlan.Local(
        run -> Join.evaluate(binary, left.apply(run), right.apply(run), run.budget()));
  }

  private VectorPlan inRegions(Expr.Binary binary, Side left, Side right) {
    Side main = binary.matching().isSwapped() ? right : left;
    Side partner = binary.matching().isSwapped() ? left : right;
    var placed =
        new VectorPlan.Pushed(
            main.placed.then(
                new Stage.Joined(
                    binary.operator(),
                    binary.returnBool(),
                    binary.matching(),
                    keep(partner.placed))));
    return main.rest == null
        ? placed
        : new VectorPlan.Divided(
            placed, onGateway(binary, left.restOrNothing(), right.restOrNothing()));
  }

  private int keep(Fragment partner) {
    return planner.fetch(partner.yielding(new Pipeline.KeptAsPartner()));
  }

  private boolean partnersShareARegion(Matching matching) {
    Grouping grouping = matching.grouping();
    return !pushDown.partitionBy().isEmpty()
        && pushDown.partitionBy().stream().allMatch(grouping::keeps)
        && !grouping.keeps(Labels.METRIC_NAME)
        && !matching.included().contains(Labels.METRIC_NAME);
  }

  /** Null unless the storage nodes yield the series, which are of one metric. */
  private @Nullable Side sideOf(VectorPlan plan) {
    if (plan instanceof VectorPlan.Divided(VectorPlan.Pushed(Fragment placed), VectorPlan rest)) {
      return new Side(placed, rest);
    }
    if (!(plan instanceof VectorPlan.Pushed(Fragment all)) || !all.hasOneMetric()) {
      return null;
    }
    String label = pushDown.partitionBy().getFirst();
    if (all.matchers().stream().anyMatch(it -> it.name().equals(label) && !it.matchesEmpty())) {
      return new Side(all, null);
    }
    return new Side(
        all.narrowed(new Matcher(Matcher.Type.NOT_EQUAL, label, "")),
        new VectorPlan.Pushed(all.narrowed(new Matcher(Matcher.Type.EQUAL, label, ""))));
  }
}
