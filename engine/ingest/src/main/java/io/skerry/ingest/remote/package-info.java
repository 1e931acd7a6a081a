/** Prometheus' remote write, 1.0 and 2.0. */
@NullMarked
package io.skerry.ingest.remote;

import org.jspecify.annotations.NullMarked;
