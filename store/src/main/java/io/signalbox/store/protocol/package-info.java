/**
 * What the parts of a store agree on: the number line ({@link Rounds}), where things live ({@link
 * Layout}), what clients say ({@link Calls}), what nodes say ({@link Message}), and what a log
 * holds ({@link BatchFormat}).
 */
package io.signalbox.store.protocol;
