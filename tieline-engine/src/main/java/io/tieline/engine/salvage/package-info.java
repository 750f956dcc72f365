/**
 * Sends the readings of deposed histories and of stopped nodes' directories to their present
 * owners, as backfill. See docs/salvage.md.
 */
package io.tieline.engine.salvage;
