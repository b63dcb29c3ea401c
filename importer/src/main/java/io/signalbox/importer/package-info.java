/**
 * {@code signalbox import}. Start at {@link ImportCommand}. It reads ZooKeeper's files with
 * ZooKeeper's own code, which is why it has a classpath to itself.
 */
package io.signalbox.importer;
