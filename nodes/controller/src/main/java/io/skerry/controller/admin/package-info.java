/** Carries out operators' requests, and shows them the cluster. */
@NullMarked
package io.skerry.controller.admin;

import org.jspecify.annotations.NullMarked;
