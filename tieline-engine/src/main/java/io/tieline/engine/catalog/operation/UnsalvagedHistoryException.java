package io.tieline.engine.catalog.operation;

import java.util.List;

/** Refuses the removal of a node whose deposed histories may have the only copy of readings. */
public final class UnsalvagedHistoryException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private final String[] historyIds;

  UnsalvagedHistoryException(String nodeName, List<String> historyIds) {
    super(
        "node %s is drained but not removed, since it keeps %d deposed histories; run 'tieline cluster salvage', and repeat the command"
            .formatted(nodeName, historyIds.size()));
    this.historyIds = historyIds.toArray(String[]::new);
  }

  public List<String> listHistoryIds() {
    return List.of(historyIds);
  }
}
