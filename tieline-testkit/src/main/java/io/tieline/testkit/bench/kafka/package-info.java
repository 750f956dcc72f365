/** The benchmark of the Kafka source, with its broker and producers. */
@NullMarked
package io.tieline.testkit.bench.kafka;

import org.jspecify.annotations.NullMarked;
