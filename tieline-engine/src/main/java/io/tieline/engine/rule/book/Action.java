package io.tieline.engine.rule.book;

/** What a rule asks for. Ordinals are stored. */
public enum Action {
  NONE,
  SHED,
  RESTORE
}
