/** The commands that hold clients back or throw them out: limits, bans and evictions. */
@NullMarked
package io.signalbox.cli.control;

import org.jspecify.annotations.NullMarked;
