package io.tieline.api;

/**
 * A source type or a view type. Every replica runs the same calls, so an implementation must be
 * stateless and deterministic, and must not throw for any valid event.
 */
public sealed interface ActorType permits SourceType, ViewType {
  ActorSchema getSchema();
}
