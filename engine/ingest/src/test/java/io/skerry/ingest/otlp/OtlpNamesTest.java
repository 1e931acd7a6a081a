package io.skerry.ingest.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OtlpNamesTest {
  @ParameterizedTest
  @CsvSource({
    "http.server.duration, s, OTHER, http_server_duration_seconds",
    "net.sent, By, COUNTER, net_sent_bytes_total",
    "requests.total, {request}, COUNTER, requests_total",
    "cpu.utilization, 1, GAUGE, cpu_utilization_ratio",
    "wind, m/s, GAUGE, wind_meters_per_second",
    "arrivals, {packet}/s, GAUGE, arrivals_per_second",
    "sent.bytes, By, COUNTER, sent_bytes_total",
    "3phase--load, kW.h, GAUGE, _3phase_load_kW_h",
    "sensor.температура, Cel, GAUGE, sensor_температура_celsius",
    "größe.CO₂, '', GAUGE, größe_CO₂",
    "मीटर.𠮷, '', GAUGE, मीटर_𠮷"
  })
  void namesMetricsAsPrometheusDoes(
      String name, String unit, OtlpNames.Kind kind, String expected) {
    assertThat(OtlpNames.metric(name, unit, kind)).isEqualTo(expected);
  }
}
