/** OpenTelemetry's metrics, as protobuf or JSON. */
@NullMarked
package io.skerry.ingest.otlp;

import org.jspecify.annotations.NullMarked;
