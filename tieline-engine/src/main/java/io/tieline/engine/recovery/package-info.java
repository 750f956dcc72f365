/**
 * Decides whether a site that has restarted may serve, and which history of each group is current.
 * See docs/recovery.md.
 */
package io.tieline.engine.recovery;
