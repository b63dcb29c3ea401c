/**
 * The survey: every kind of operation, small and large, on the stock Java client and Curator. It
 * begins in {@link io.signalbox.bench.survey.SurveyCommand}. That client shares a jar with
 * ZooKeeper's server and does not ship with Signalbox, so only {@code bin/measure} can start it.
 */
package io.signalbox.bench.survey;
