/** Whether a node may stop, and the restart of a whole cluster. Start at {@link Roll}. */
@NullMarked
package io.signalbox.cli.roll;

import org.jspecify.annotations.NullMarked;
