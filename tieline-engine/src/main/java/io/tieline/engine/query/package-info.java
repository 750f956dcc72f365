/**
 * Answers the application's queries, and finds the parents of actors, at the partitions' owners.
 */
package io.tieline.engine.query;
