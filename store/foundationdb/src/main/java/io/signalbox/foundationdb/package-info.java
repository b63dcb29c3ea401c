/**
 * The store contract over FoundationDB. {@link FoundationDb} gives each loop its handle, which has
 * a class for each kind of call. {@link VersionstampMapping} fits FoundationDB's versions into a
 * zxid. {@link StatusMonitor} knows whether the cluster is full.
 */
@NullMarked
package io.signalbox.foundationdb;

import org.jspecify.annotations.NullMarked;
