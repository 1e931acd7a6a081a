/** Stores and spreads the cluster's settings, with the retention and deletes among them. */
@NullMarked
package io.skerry.controller.settings;

import org.jspecify.annotations.NullMarked;
