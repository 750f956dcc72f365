package io.tieline.engine.catalog.operation;

/** Refuses the removal of a node whose deposed histories may have the only copy of readings. */
public final class UnsalvagedHistoryException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  UnsalvagedHistoryException(String nodeName, int historyCount) {
    super(
        "node %s is drained but not removed, since it keeps %d deposed histories; run 'tieline cluster salvage', and repeat the command"
            .formatted(nodeName, historyCount));
  }
}
