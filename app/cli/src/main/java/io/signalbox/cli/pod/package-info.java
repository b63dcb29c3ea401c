/** What the Helm chart's pods run besides their nodes. Start at {@link PodCommand}. */
@NullMarked
package io.signalbox.cli.pod;

import org.jspecify.annotations.NullMarked;
