/**
 * What only the leader of a partition does: it proposes entries, reads remote inputs, follows
 * feeds, and serves rows with proofs. None of this state is replicated.
 */
package io.tieline.engine.partition.owner;
