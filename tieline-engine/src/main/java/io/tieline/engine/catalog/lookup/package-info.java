/**
 * Finds and lists the actors of this node's site for any client, without a node that holds them
 * all.
 */
package io.tieline.engine.catalog.lookup;
