/** The controller: one is active and decides placement, and the others stand by. */
@NullMarked
package io.skerry.controller;

import org.jspecify.annotations.NullMarked;
