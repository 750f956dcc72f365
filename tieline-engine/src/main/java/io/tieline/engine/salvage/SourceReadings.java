package io.tieline.engine.salvage;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.partition.state.SourceAdditions;
import java.util.List;

/**
 * Some stored readings of one source.
 *
 * @param additionStamp see {@link SourceAdditions}
 * @param departed whether the stored history has itself removed the source, or moved it elsewhere
 * @param rows each with the {@link ReadingColumns}
 */
record SourceReadings(
    ActorAddress address, long additionStamp, boolean departed, List<long[]> rows) {}
