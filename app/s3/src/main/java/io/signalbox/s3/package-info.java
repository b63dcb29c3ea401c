/** Keeps backups in S3, with AWS's client. Only {@code backup} and {@code restore} load it. */
@NullMarked
package io.signalbox.s3;

import org.jspecify.annotations.NullMarked;
