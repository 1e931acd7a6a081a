/** How a node takes part in the control plane: one link for each role, and the route table. */
@NullMarked
package io.skerry.control;

import org.jspecify.annotations.NullMarked;
