package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadLimitsTest {
  @ParameterizedTest
  @CsvSource({
    "/api/v1/query,       vmalert,        ,     true",
    "/api/v1/query,       ,               ,     true",
    "/api/v1/query_range, vmalert,        ,     false",
    "/api/v1/read,        Prometheus/3.5, ,     true",
    "/api/v1/read,        vmctl,          ,     false",
    "/api/v1/series,      vmalert,        ,     false",
    "/api/v1/query,       Grafana/11.2.0, ,     false",
    "/api/v1/query,       Grafana/11.2.0, true, true",
    "/api/v1/query_range, Grafana/11.2.0, true, true"
  })
  void rulesAreToldFromDashboards(String path, String userAgent, String fromAlert, boolean rule) {
    assertThat(ReadLimits.isRule(path, userAgent, fromAlert)).isEqualTo(rule);
  }
}
