/** The {@code /admin} endpoints, which pass operators' requests to the controller. */
@NullMarked
package io.skerry.api.admin;

import org.jspecify.annotations.NullMarked;
