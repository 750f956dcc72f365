/**
 * What the leader of a site's catalog does by itself: it replaces the replicas of dead and draining
 * nodes, and evens out the measured load.
 */
package io.tieline.engine.catalog.balance;
