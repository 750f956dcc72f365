package io.tieline.api;

/** A source type or a view type. Implementations are stateless and deterministic. */
public interface ActorType {
  ActorSchema getSchema();
}
