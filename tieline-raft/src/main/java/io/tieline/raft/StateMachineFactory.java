package io.tieline.raft;

/** Creates the empty state machine of a replica that starts on this node. */
@FunctionalInterface
public interface StateMachineFactory {
  StateMachine create(Replica replica);
}
