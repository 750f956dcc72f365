package io.tieline.engine.timeline;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.Explanation;

/** The actor of a request does not exist, or no reachable site has it. */
public final class ActorLookupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient ActorAddress actor;
  private final transient Explanation explanation;

  ActorLookupException(ActorAddress actor, Explanation explanation) {
    super(
        explanation.kind() == Explanation.Kind.NOT_FOUND
            ? "there is no " + actor
            : "no reachable site has " + actor + ", and some site did not answer");
    this.actor = actor;
    this.explanation = explanation;
  }

  public ActorAddress getActor() {
    return actor;
  }

  public Explanation getExplanation() {
    return explanation;
  }
}
