package io.tieline.testkit.simulation.oracle;

import java.util.BitSet;

/**
 * What was known of a meter when a site that has owned it was destroyed at {@code timeNs}.
 *
 * @param savedNumbers the readings that had got the result {@code SAVED}
 */
record LostReadings(long timeNs, long[] acknowledgementTimesNs, BitSet savedNumbers) {}
