package io.skerry.api.admin;

import io.skerry.api.read.Lookback;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeContext;
import io.skerry.control.GatewayLink;
import io.skerry.control.SettingsLease;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.Selector;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Shows and switches how OTLP's names are stored. A rule that keeps {@code jobs_total} for ever
 * does not keep {@code jobs.total}, so each answer lists the settings that spell such a name. No
 * stored series says which protocol it came by, so the list goes by the names alone.
 */
public final class OtlpApi {
  private static final String PATH = "/admin/otlp";

  /** With what may select OTLP's series under one naming and not under the other. */
  record State(String names, List<String> bearsOn) {}

  private final NodeContext context;
  private final GatewayLink link;

  public OtlpApi(NodeContext context, GatewayLink link) {
    this.context = context;
    this.link = link;
  }

  public List<Route> routes() {
    return List.of(
        Route.get(PATH, Access.ADMIN, this::show), Route.postForm(PATH, Access.ADMIN, this::set));
  }

  private void show(HttpExchange exchange) {
    if (!link.lease().held()) {
      throw new HttpException(503, link.explain(SettingsLease.NOT_HELD));
    }
    respond(exchange, OtlpNaming.of(link.settings()));
  }

  private void set(HttpExchange exchange) {
    // Such as dry_run, which must not be taken for a switch.
    if (!exchange.parameterNames().stream().allMatch("names"::equals)) {
      throw new HttpException(400, "the only parameter is names; GET shows what a switch bears on");
    }
    OtlpNaming naming =
        OtlpNaming.named(Objects.requireNonNullElse(exchange.parameter("names"), ""))
            .orElseThrow(() -> new HttpException(400, "names must be exact or prometheus"));
    context.loop().post(() -> configure(naming, exchange));
  }

  private void configure(OtlpNaming naming, HttpExchange exchange) {
    link.call(
        AdminRequest.Configure.of(OtlpNaming.SETTING, naming.toString()),
        AdminApi.requesterOf(exchange),
        reply -> {
          if (reply instanceof AdminReply.Failed failed) {
            exchange.fail(503, "the switch may not be made, so ask again: " + failed.cause());
          } else {
            respond(exchange, naming);
          }
        });
  }

  private void respond(HttpExchange exchange, OtlpNaming naming) {
    List<String> bearsOn = bearsOn(link.settings(), context.cluster().partitionBy());
    AdminApi.respond(exchange, new State(naming.toString(), bearsOn));
  }

  static List<String> bearsOn(ClusterSettings settings, List<String> partitionBy) {
    Stream<Selector> rules =
        settings.get(Retention.SETTING).policy().rules().stream().map(Policy.Rule::selector);
    return Stream.of(
            selecting("the retention rule ", rules),
            selecting(
                "the lookback of ",
                Lookback.rulesIn(settings).stream().map(Lookback.Rule::selector)),
            naming("the partition label ", partitionBy.stream()),
            naming("the replica label ", Stream.of(settings.get(Replicas.LABEL))))
        .flatMap(each -> each)
        .toList();
  }

  /** Any metric's name may gain a unit, and {@code __name__} is not alike in both namings. */
  private static Stream<String> selecting(String what, Stream<Selector> selectors) {
    return selectors
        .filter(
            selector ->
                !selector.conditions().stream()
                    .allMatch(each -> OtlpNaming.isAlikeInBoth(each.label())))
        .map(selector -> what + selector);
  }

  private static Stream<String> naming(String what, Stream<String> labels) {
    return labels.filter(label -> !OtlpNaming.isAlikeInBoth(label)).map(label -> what + label);
  }
}
