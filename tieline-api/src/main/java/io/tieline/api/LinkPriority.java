package io.tieline.api;

/** The order in which actor types use a congested link. Each class keeps a minimum share. */
public enum LinkPriority {
  HIGH,
  NORMAL,
  LOW
}
