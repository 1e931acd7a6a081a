/** Readers of what earlier releases stored. */
@NullMarked
package io.skerry.logclient.migration;

import org.jspecify.annotations.NullMarked;
