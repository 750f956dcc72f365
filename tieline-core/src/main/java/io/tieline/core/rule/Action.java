package io.tieline.core.rule;

/** What a rule asks for. Ordinals are stored. */
public enum Action {
  NONE,
  SHED,
  RESTORE
}
