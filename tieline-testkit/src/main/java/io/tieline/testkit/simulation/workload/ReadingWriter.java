package io.tieline.testkit.simulation.workload;

/** Sends readings until they are acknowledged. */
interface ReadingWriter {
  void addReading(Reading reading);
}
