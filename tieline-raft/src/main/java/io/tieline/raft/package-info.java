/** Raft with pre-vote, check-quorum, learners, snapshots and the join barrier. */
package io.tieline.raft;
