/** The controller's durable state: one fenced stream in the log, with snapshots in the store. */
@NullMarked
package io.skerry.controller.state;

import org.jspecify.annotations.NullMarked;
