/**
 * How a session's writes get done exactly once, and without fighting each other.
 *
 * <p>Optimistic commits give a hot node one write in each round trip. So a node on which writers
 * conflict is <i>marked</i>, all who see the mark send their orders to its <i>home</i>, and the one
 * loop that owns that home folds them into one transaction. All of this is only a hint: two owners
 * conflict, and nothing breaks.
 */
package io.signalbox.layer.job;
