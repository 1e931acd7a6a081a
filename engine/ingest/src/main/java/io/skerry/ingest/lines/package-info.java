/** InfluxDB's line protocol. */
@NullMarked
package io.skerry.ingest.lines;

import org.jspecify.annotations.NullMarked;
