/**
 * What a node warms up with: a network, disks and clients for a scratch cluster inside its own
 * process. {@link io.signalbox.cli.node.WarmUp} puts them together.
 */
@NullMarked
package io.signalbox.cli.warm;

import org.jspecify.annotations.NullMarked;
