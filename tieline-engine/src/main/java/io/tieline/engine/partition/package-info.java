/**
 * Data partitions: groups of actors with one replicated log. {@code state} holds what every replica
 * computes, and {@code owner} what only the leader does.
 */
package io.tieline.engine.partition;
