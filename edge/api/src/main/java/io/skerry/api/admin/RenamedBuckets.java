package io.skerry.api.admin;

import io.skerry.api.params.Database;
import io.skerry.api.read.ReadApi;
import io.skerry.base.cluster.NodeContext;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a bucket's retention through an upgrade from 0.4.0, which stored {@code grid/raw} as {@code
 * db="grid/raw"}. It is now {@code db="grid",rp="raw"}, which other rules may match.
 */
public final class RenamedBuckets {
  private static final Logger LOG = LoggerFactory.getLogger(RenamedBuckets.class);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final int LEVEL_OF_OLD_NAMES = 1;
  private static final List<String> LABELS = List.of("db", "rp");

  private final NodeContext context;
  private final GatewayLink link;
  private final ReadApi reads;

  private RenamedBuckets(NodeContext context, GatewayLink link, ReadApi reads) {
    this.context = context;
    this.link = link;
    this.reads = reads;
  }

  /** Call it on the loop of a gateway that starts. It ends once every such bucket has its rules. */
  public static void keepRetention(NodeContext context, GatewayLink link, ReadApi reads) {
    if (context.formats().level() <= LEVEL_OF_OLD_NAMES) {
      new RenamedBuckets(context, link, reads).look();
    }
  }

  private void look() {
    if (!link.lease().held() || !link.routes().complete()) {
      retry();
    } else if (policy().rules().stream()
        .flatMap(rule -> rule.selector().conditions().stream())
        .anyMatch(condition -> LABELS.contains(condition.label()))) {
      Selection slashed = Selection.of(new Matcher(Matcher.Type.REGEX, "db", "[^/]+/.*"));
      reads.listValues(slashed, "db", this::addRules, this::retry);
    }
  }

  private void retry() {
    context.loop().after(RETRY, this::look);
  }

  private Policy policy() {
    return link.settings().get(Retention.SETTING).policy();
  }

  private void addRules(Collection<String> buckets) {
    add(rulesFor(buckets, policy()));
  }

  private void add(List<Policy.Rule> rules) {
    if (rules.isEmpty()) {
      return;
    }
    Policy.Rule rule = rules.getFirst();
    var change =
        new RetentionChange(
            Optional.of(rule.selector()),
            Optional.of(rule.periodMillis()),
            false,
            Optional.empty(),
            false);
    link.call(
        new AdminRequest.ChangeRetention(change, true, false),
        reply -> {
          if (!(reply instanceof AdminReply.Failed failed)) {
            LOG.warn(
                "added a rule, so that a renamed bucket keeps its period; see 'skerry retention'");
            add(rules.subList(1, rules.size()));
          } else if (failed.kind() == AdminReply.Failed.Kind.CONFLICT) {
            LOG.error("a renamed bucket now has a shorter period: {}", failed);
          } else {
            retry();
          }
        });
  }

  /**
   * The rules that keep the new names' series for as long as the old names'. None shortens. Exact
   * rules must leave room for the broad ones, which another gateway may be adding.
   */
  static List<Policy.Rule> rulesFor(Collection<String> buckets, Policy policy) {
    List<Needs> needs = buckets.stream().map(bucket -> needsOf(bucket, policy)).toList();
    List<Policy.Rule> exact = needs.stream().flatMap(each -> each.exact().stream()).toList();
    List<Policy.Rule> broad = needs.stream().flatMap(each -> each.broad().stream()).toList();
    return policy.rules().size() + exact.size() + broad.size() <= Policy.RULES_MAX ? exact : broad;
  }

  /** Either will do for a bucket. The broad rules are fewer, and keep more than is needed. */
  private record Needs(List<Policy.Rule> exact, List<Policy.Rule> broad) {}

  private static Needs needsOf(String bucket, Policy policy) {
    int slash = bucket.indexOf('/');
    var renamed = new Database(bucket.substring(0, slash), bucket.substring(slash + 1));
    List<Policy.Rule> before = within(policy, Map.of("db", bucket, "rp", ""));
    List<Policy.Rule> after =
        within(policy, Map.of("db", renamed.name(), "rp", renamed.policyLabel()));
    long ordinary = ofWhole(after).orElse(policy.periodMillis());
    long shortest = ofWhole(after).orElse(new Policy(ordinary, after).shortestMillis());
    Stream<Policy.Rule> general =
        ofWhole(before).isPresent()
            ? Stream.empty()
            : copiesOfDefault(policy.periodMillis(), before, after);
    Stream<Policy.Rule> wanted =
        Stream.concat(general, before.stream())
            .filter(rule -> rule.periodMillis() > shortest && !covers(after, rule))
            .flatMap(
                rule -> rule.periodMillis() >= ordinary ? Stream.of(rule) : overlaps(rule, after));
    List<Policy.Rule> exact =
        beyond(after, wanted).stream()
            .map(rule -> new Policy.Rule(narrowed(rule.selector(), renamed), rule.periodMillis()))
            .filter(rule -> policy.periodOf(rule.selector()).isEmpty())
            .toList();
    Selector whole = narrowed(new Selector(List.of()), renamed);
    if (exact.size() <= 1 || policy.periodOf(whole).isPresent()) {
      return new Needs(exact, exact);
    }
    long longest = exact.stream().mapToLong(Policy.Rule::periodMillis).reduce(ordinary, Math::max);
    return new Needs(exact, List.of(new Policy.Rule(whole, longest)));
  }

  /**
   * A rule that is shorter than the default, for the series that a still shorter one takes. A copy
   * for any other would shorten its period.
   */
  private static Stream<Policy.Rule> overlaps(Policy.Rule rule, List<Policy.Rule> after) {
    return after.stream()
        .filter(other -> other.periodMillis() < rule.periodMillis())
        .map(other -> both(rule.selector(), other.selector()))
        .filter(RenamedBuckets::canMatch)
        .map(selector -> new Policy.Rule(selector, rule.periodMillis()));
  }

  private static boolean canMatch(Selector selector) {
    return selector.conditions().stream()
        .filter(each -> each.type() == Matcher.Type.EQUAL)
        .allMatch(each -> selector.isConfinedTo(each.label(), each.value()));
  }

  /** The wanted rules that neither one in force nor another of them makes needless. */
  private static List<Policy.Rule> beyond(List<Policy.Rule> inForce, Stream<Policy.Rule> wanted) {
    List<Policy.Rule> needed = new ArrayList<>();
    for (Policy.Rule rule : wanted.toList()) {
      if (!covers(inForce, rule) && !covers(needed, rule)) {
        needed.removeIf(earlier -> covers(List.of(rule), earlier));
        needed.add(rule);
      }
    }
    return needed;
  }

  private static boolean covers(List<Policy.Rule> rules, Policy.Rule rule) {
    return rules.stream()
        .anyMatch(
            other ->
                other.periodMillis() >= rule.periodMillis()
                    && rule.selector().conditions().containsAll(other.selector().conditions()));
  }

  /**
   * Only for the series that a shorter rule takes under the new name. A copy for any other would
   * keep it from following the default.
   */
  private static Stream<Policy.Rule> copiesOfDefault(
      long periodMillis, List<Policy.Rule> before, List<Policy.Rule> after) {
    boolean whole = ofWhole(after).isPresent();
    return after.stream()
        .filter(rule -> isWhole(rule) == whole)
        .filter(rule -> rule.periodMillis() < periodMillis && !before.contains(rule))
        .map(rule -> new Policy.Rule(rule.selector(), periodMillis))
        .distinct();
  }

  /** The rules that can match series with these labels, less their conditions on them. */
  private static List<Policy.Rule> within(Policy policy, Map<String, String> labels) {
    return policy.rules().stream()
        .filter(
            rule ->
                rule.selector().conditions().stream()
                    .allMatch(
                        each -> {
                          String value = labels.get(each.label());
                          return value == null || each.compile().matches(value);
                        }))
        .map(
            rule ->
                new Policy.Rule(
                    new Selector(
                        rule.selector().conditions().stream()
                            .filter(each -> !labels.containsKey(each.label()))
                            .toList()),
                    rule.periodMillis()))
        .toList();
  }

  private static boolean isWhole(Policy.Rule rule) {
    return rule.selector().conditions().isEmpty();
  }

  private static Optional<Long> ofWhole(List<Policy.Rule> rules) {
    return rules.stream()
        .filter(RenamedBuckets::isWhole)
        .map(Policy.Rule::periodMillis)
        .max(Long::compare);
  }

  private static Selector narrowed(Selector rest, Database name) {
    return both(
        rest,
        Selector.of(
            List.of(Matcher.equal("db", name.name()), Matcher.equal("rp", name.policyLabel()))));
  }

  private static Selector both(Selector one, Selector other) {
    return Selector.of(
        Stream.concat(one.conditions().stream(), other.conditions().stream())
            .map(Condition::compile)
            .toList());
  }
}
