/** Exactly-once detection of events by (source, generation, sequence), in bounded memory. */
package io.tieline.core.sequence;
