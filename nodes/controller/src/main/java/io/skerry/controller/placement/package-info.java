/** Gives each region a leader and followers: at first, after failures, and for drains. */
@NullMarked
package io.skerry.controller.placement;

import org.jspecify.annotations.NullMarked;
