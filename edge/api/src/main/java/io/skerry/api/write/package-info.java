/** The write endpoints: InfluxDB line protocol and Prometheus remote write. */
@NullMarked
package io.skerry.api.write;

import org.jspecify.annotations.NullMarked;
