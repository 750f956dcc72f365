package io.tieline.protocol.link;

/** Gives access to any partition's rows, wherever they are owned. */
public interface RowTables {
  /**
   * Returns a table that stays valid across failover and reconnection, and whose versions never
   * decrease.
   */
  RowTable getTable(int partitionId);
}
